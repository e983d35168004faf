openapi: 3.1.0
info:
  title: fedledger store
  version: "0.5.0"
  license: {name: Apache License 2.0, identifier: Apache-2.0}
  description: |
    The public API of every store. protocol.md defines the named CBOR types and frames, and how
    to verify them against the genesis file. A successful response is immutable unless its
    summary says otherwise. If its path has no content hash, it is cacheable beyond 1 s only with
    the query network=TAG, the first 16 hexadecimal digits of the network ID. The JSON under /v1/explorer/ is unverified, cacheable for 1 s, and
    may change with the explorer.
servers:
  - url: https://{host}:7701
    variables:
      host: {default: localhost}
security: []
paths:
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: The genesis file; compare its fingerprint with a trusted one
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/head:
    get:
      operationId: getHead
      summary: The latest Head; cacheable for 1 s
      description: A long poll that times out returns the current head. If known_size is smaller than the head, the header Fedledger-Extension holds a HeadExtension in unpadded base64url.
      parameters:
        - $ref: "#/components/parameters/after_round"
        - $ref: "#/components/parameters/known_size"
        - $ref: "#/components/parameters/wait_seconds"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/notice:
    get:
      operationId: getNotice
      summary: A compressed Notice in one Part, or an Attestation; not cacheable
      description: The fallback of a unit whose datagrams have no response.
      parameters:
        - {name: Fedledger-Notice, in: header, required: true, description: A NoticeRequest in unpadded base64url, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/transitions/{epoch}:
    get:
      operationId: getTransition
      summary: The Transition that starts an epoch
      parameters:
        - $ref: "#/components/parameters/epoch"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/headers/{height}/{size}:
    get:
      operationId: getHeaderProof
      summary: The HeaderProof of a block in a log
      parameters:
        - $ref: "#/components/parameters/height"
        - $ref: "#/components/parameters/size"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/consistency/{old_size}/{new_size}:
    get:
      operationId: getConsistencyProof
      summary: An RFC 6962 consistency proof, as an array of hashes
      parameters:
        - $ref: "#/components/parameters/old_size"
        - $ref: "#/components/parameters/new_size"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/blocks/{start}/{end}:
    get:
      operationId: listBlocks
      summary: One frame with a CommittedBlock for each of at most 256 heights
      parameters:
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/commits/{start}:
    get:
      operationId: listCommits
      summary: The same frames for up to 256 blocks from start, including those without a checkpoint; not cacheable
      parameters:
        - $ref: "#/components/parameters/start"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/summaries/{start}/{end}:
    get:
      operationId: listSummaries
      summary: An array of at most 1,024 Summary values, by summary index
      parameters:
        - {name: newest_first, in: query, description: Reverses the array and makes the response uncacheable if present, schema: {type: string}}
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tasks/{task}/summaries/{start}/{end}:
    get:
      operationId: listTaskSummaries
      summary: The same, for the summaries of a task
      parameters:
        - $ref: "#/components/parameters/task"
        - {name: newest_first, in: query, description: Reverses the array and makes the response uncacheable if present, schema: {type: string}}
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/rounds/{round}:
    get:
      operationId: getSummary
      summary: The Summary that covers a round number
      parameters:
        - $ref: "#/components/parameters/round"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tasks/{task}/rounds/{round}:
    get:
      operationId: getTaskSummary
      summary: The Summary of a task that covers a round number
      parameters:
        - $ref: "#/components/parameters/task"
        - $ref: "#/components/parameters/round"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/objects/{hash}:
    get:
      operationId: getObject
      summary: A State, Config, Roster, UnitRegistry, UnitPageIndex, Governance, ValidatorSet, VoidRangePage, Manifest or Summary
      parameters:
        - $ref: "#/components/parameters/hash"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/blobs/{round}/{unit}:
    get:
      operationId: getBlob
      summary: A committed update of a closed round
      parameters:
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/unit"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{hash}:
    get:
      operationId: getModelFile
      summary: A model, its 8-bit or dithered copy, or an optimizer state; not cacheable with the query segment or base
      parameters:
        - {name: segment, in: query, description: Serves the frames from this index instead of the plain file, schema: {type: integer}}
        - {name: segment_count, in: query, description: Limits the number of those frames, schema: {type: integer}}
        - {name: base, in: query, description: Hash of an 8-bit copy from which the store may send those frames as patches. For a dithered copy they start from the same variant of it, schema: {type: string}}
        - $ref: "#/components/parameters/hash"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: stageModel
      summary: Stage the model of a proposal
      description: The body is one frame with a SignedProposal that installs the model and has three signatures, then the model file unless the store has it.
      parameters:
        - $ref: "#/components/parameters/hash"
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: The signature that attests the model, content: {application/cbor: {}}}
        "204": {description: Stored for a model that is already committed}
        default: {$ref: "#/components/responses/Error"}
  /v1/models/{hash}/patches/{base}/{segment}:
    get:
      operationId: getPatch
      summary: The cacheable form of a model path with the queries base and segment; a patch is immutable, and plain frames are cacheable for a minute
      parameters:
        - $ref: "#/components/parameters/hash"
        - {name: base, in: path, required: true, description: Hash of an 8-bit copy that the reader has, schema: {type: string}}
        - {name: segment, in: path, required: true, description: Index of the first frame, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/receipts/{round}/{unit}:
    get:
      operationId: getReceipt
      summary: A ReceiptResponse; not cacheable
      description: Waits until the update is committed or the round is closed.
      parameters:
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/unit"
        - $ref: "#/components/parameters/wait_seconds"
        - $ref: "#/components/parameters/known_size"
      responses:
        "200": {$ref: "#/components/responses/CBOR"}
        default: {$ref: "#/components/responses/Error"}
  /v1/uploads/{round}/{unit}/{blob}:
    put:
      operationId: uploadSegments
      summary: Upload an update in verified segments, as described in protocol.md
      description: Interim responses with status 102 give the admission and the proofs of progress. Only a receipt proves that the update is saved.
      security: [{upload: []}]
      parameters:
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/unit"
        - $ref: "#/components/parameters/blob"
        - name: Fedledger-Durations
          in: header
          schema: {type: string, pattern: "^[0-9]+,[0-9]+,[0-9]+$"}
          description: Milliseconds of the download, of the training, and of the upload before this request. A malformed value is ignored.
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "204": {description: The store has the whole blob}
        default: {$ref: "#/components/responses/Error"}
  /v1/proposals:
    post:
      operationId: submitProposal
      summary: Forward a SignedProposal of at most 1 MiB to the validators
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "202": {description: "Forwarded, but not yet committed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/evaluations:
    post:
      operationId: submitEvaluation
      summary: Forward a SignedEvaluation of at most 4 KiB to the validators
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "202": {description: "Forwarded, but not yet committed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/unit-reports:
    post:
      operationId: submitUnitReport
      summary: Keep the SignedUnitReport of an active unit, at most one per round
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "202": {description: Accepted}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet:
    get:
      operationId: countFleet
      summary: The recently seen units, and those that support the next protocol version; unsigned and not cacheable
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tasks/{task}/fleet:
    get:
      operationId: countFleetWithTask
      summary: The recently seen units, and those with a trainer for a task, which need not exist; unsigned and not cacheable
      parameters:
        - $ref: "#/components/parameters/task"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: countListedUnitsWithTask
      summary: The same counts for the units of a CBOR array of keys, of at most 1 MiB
      parameters:
        - $ref: "#/components/parameters/task"
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/architectures/{architecture}:
    get:
      operationId: countFleetWithArchitecture
      summary: The recently seen units, and those whose trainers declare an architecture; unsigned and not cacheable
      parameters:
        - {name: architecture, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}, example: 3f2a9c0d1b7e4a56}
        - {name: task, in: query, schema: {type: string, default: default}, description: "Task whose trainers count"}
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: countListedUnitsWithArchitecture
      summary: The same counts for the units of a CBOR array of keys, of at most 1 MiB
      parameters:
        - {name: architecture, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}, example: 3f2a9c0d1b7e4a56}
        - {name: task, in: query, schema: {type: string, default: default}, description: "Task whose trainers count"}
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/traffic/{size}:
    get:
      operationId: countFleetWithTraffic
      summary: The recently seen units, and those without a monthly limit below a number of bytes; unsigned and not cacheable
      parameters:
        - {name: size, in: path, required: true, schema: {type: integer, minimum: 0}, example: 4000000000}
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: countListedUnitsWithTraffic
      summary: The same counts for the units of a CBOR array of keys, of at most 1 MiB
      parameters:
        - {name: size, in: path, required: true, schema: {type: integer, minimum: 0}, example: 4000000000}
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /checkpoint:
    get:
      operationId: getCheckpoint
      summary: The latest C2SP checkpoint, a signed note; cacheable for 1 s
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /tile/{tile}:
    get:
      operationId: getTile
      summary: A C2SP tile or entry bundle
      parameters:
        - $ref: "#/components/parameters/tile"
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The store's unsigned description of itself; not cacheable
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkHealth
      summary: Succeeds while the store runs
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Succeeds unless the store is catching up
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/overview:
    get:
      operationId: getExplorerOverview
      summary: The head, the current round and the tasks
      parameters:
        - $ref: "#/components/parameters/explorer_task"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/depots:
    get:
      operationId: listExplorerDepots
      summary: The health of every store, by depot, with the `index` and `name` of each
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/series:
    get:
      operationId: getExplorerSeries
      summary: Sampled loss and participation over time
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/length"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/rounds:
    get:
      operationId: listExplorerRounds
      summary: Round outcomes, newest first
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - {name: end, in: query, description: Counts the offset from this position instead of the newest, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/offset"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/rounds/{round}:
    get:
      operationId: getExplorerRound
      summary: A round and its units
      description: >-
        A finished round has `phases`. Its `download`, `training`, `upload` and `commit` each have `count`, `p50_ms` and `p90_ms`, and
        `commit` also `last_ms`. The first three are durations that units claim. `commit`, `cutoff_ms` and `publication_ms` count from the
        opening. A phase without a value is absent.
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/filter"
        - $ref: "#/components/parameters/offset"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/blocks/{height}:
    get:
      operationId: getExplorerBlock
      summary: A block and its entries
      parameters:
        - $ref: "#/components/parameters/height"
        - $ref: "#/components/parameters/offset"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/units/{unit}:
    get:
      operationId: getExplorerUnit
      summary: A unit and its recent rounds
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/unit"
        - $ref: "#/components/parameters/before_round"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/health:
    get:
      operationId: getNetworkHealth
      summary: The verdict on the network, with cause and remedy
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/events:
    get:
      operationId: listExplorerEvents
      summary: Proposals, releases, returns and rollbacks, newest first
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - {name: filter, in: query, description: Selects some kinds of events, schema: {enum: [proposals, releases, rollbacks]}}
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/page_end"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/rounds/{round}/events:
    get:
      operationId: listExplorerRoundEvents
      summary: The events of a round, and the one that discarded it
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/round"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/proposal-heights:
    get:
      operationId: listProposalHeights
      summary: Heights at which proposals may have committed
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/units/{unit}/rounds:
    get:
      operationId: listExplorerUnitRounds
      summary: The condition of a unit, and its part in every round
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/unit"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/page_end"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/faults:
    get:
      operationId: listFaultyUnits
      summary: Silent and failing units, by name
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/min_missed"
        - $ref: "#/components/parameters/offset"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/faults.csv:
    get:
      operationId: exportFaultyUnits
      summary: All silent and failing units
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/min_missed"
      responses:
        "200": {$ref: "#/components/responses/CSV"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/rounds.csv:
    get:
      operationId: exportRounds
      summary: Loss, participation, held-out score and release of each round
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/length"
      responses:
        "200": {$ref: "#/components/responses/CSV"}
        default: {$ref: "#/components/responses/Error"}
  /v1/explorer/search:
    get:
      operationId: searchExplorer
      summary: Rounds, blocks and units that match a text
      parameters:
        - $ref: "#/components/parameters/explorer_task"
        - $ref: "#/components/parameters/text"
        - $ref: "#/components/parameters/last_round"
        - $ref: "#/components/parameters/offset"
      responses:
        "200": {$ref: "#/components/responses/JSON"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    upload:
      type: http
      scheme: Fedledger
      description: Unpadded base64url of an UploadAuthorization, signed by the unit for this depot's store key.
  parameters:
    task: {name: task, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,31}$"}, example: default, description: "Name of the task"}
    explorer_task: {name: task, in: query, schema: {type: string, default: default}, description: "Task whose rounds and models the result describes"}
    height: {name: height, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Block height"}
    size: {name: size, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Log size, which is the last height plus 1"}
    old_size: {name: old_size, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Size of the older log"}
    new_size: {name: new_size, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Size of the newer log"}
    epoch: {name: epoch, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Number of the validator change, from 1"}
    start: {name: start, in: path, required: true, schema: {type: integer, minimum: 0}, description: "First index"}
    end: {name: end, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Index after the last"}
    round: {name: round, in: path, required: true, schema: {type: integer, minimum: 0}, description: "Round number"}
    hash: {name: hash, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{64}$"}, description: "SHA-256 of the content"}
    blob: {name: blob, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{64}$"}, description: "SHA-256 of the update"}
    unit: {name: unit, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{64}$"}, description: "Public key of the unit"}
    tile: {name: tile, in: path, required: true, schema: {type: string}, description: "{level}/{index}[.p/{width}] or entries/{index}[.p/{width}], with unescaped slashes"}
    after_round: {name: after_round, in: query, schema: {type: integer, minimum: 0}, description: "Wait until the round number is greater"}
    wait_seconds: {name: wait_seconds, in: query, schema: {type: integer, minimum: 0}, description: "Longest wait; the default and limit is 330"}
    known_size: {name: known_size, in: query, schema: {type: integer, minimum: 0}, description: "Log size from which to prove consistency"}
    offset: {name: offset, in: query, schema: {type: integer, minimum: 0}, description: "Rows to skip"}
    length: {name: length, in: query, schema: {type: integer, minimum: 0}, description: "Number of latest round outcomes to cover"}
    filter: {name: filter, in: query, schema: {enum: [all, included, excluded, missing]}, description: "Units to list"}
    before_round: {name: before_round, in: query, schema: {type: integer, minimum: 0}, description: "List earlier rounds only"}
    page_end: {name: end, in: query, schema: {type: integer, minimum: 0}, description: "List only so many of the oldest rows"}
    last_round: {name: last_round, in: query, schema: {type: integer, minimum: 0}, description: "Search the updates backward from this round"}
    min_missed: {name: min_missed, in: query, schema: {type: integer, minimum: 1, default: 5}, description: "Missed sampled rounds that make a unit silent"}
    text: {name: text, in: query, schema: {type: string}, description: "Number, hash, key or stop name"}
    Range: {name: Range, in: header, schema: {type: string}, description: "One byte range"}
  responses:
    CBOR: {description: The canonical encoding of the named type, content: {application/cbor: {}}}
    Bytes: {description: The content or the requested range, content: {application/octet-stream: {}}}
    Text: {description: Plain text, content: {text/plain: {}}}
    CSV: {description: A table with a header row, content: {text/csv: {}}}
    JSON: {description: A JSON document, content: {application/json: {}}}
    Status:
      description: The status
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Error:
      description: An unsigned error. protocol.md lists the codes, their statuses and which are retryable.
      headers:
        Fedledger-Error: {description: The code, schema: {type: string}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Error:
      type: object
      properties:
        code: {type: string}
        message: {type: string}
    Status:
      type: object
      properties:
        network_id: {type: string}
        version: {type: string}
        depot_index: {type: integer, description: "-1 while the roster lacks the store's key"}
        store_name: {type: string}
        latest_protocol_version: {type: integer, description: The newest that the store supports}
        validator: {type: object, description: "`release` and `latest_protocol_version` of the depot's validator, while it is reachable"}
        time_ms: {type: integer}
        height: {type: integer}
        block_time_ms: {type: integer}
        checkpoint_size: {type: integer}
        round: {type: object, description: The current Round}
        update_count: {type: integer}
        catching_up: {type: boolean}
        disk_full: {type: boolean}
        validator_reachable: {type: boolean}
        missing_blob_count: {type: integer, description: "Saved updates that the store must hold and lacks, also of the open round"}
        missing_model_file_count: {type: integer, description: Excludes lost files}
        unchecked_round_count: {type: integer, description: Retained rounds that the store has not compared with its disk since it started}
        lost_blob_count: {type: integer, description: Missing blobs that no store of the roster has}
        lost_model_file_count: {type: integer, description: The same for model files}
        instance_id: {type: string, description: Random for each start of the store}
        listed_store_name: {type: string, description: Absent unless the roster lists this store under another name}
        awaited_store_name: {type: string, description: Absent unless the store is catching up and needs another store of its depot that is unreachable}
        replication_delay_ms: {type: integer}
        saturated_resources: {type: array, items: {enum: [cpu, disk, link, memory, descriptors]}, description: Resources for which work waited during most of the last round period}
        disk_free_bytes: {type: integer}
        disk_reserve_bytes: {type: integer}
        disk_total_bytes: {type: integer}
        disk_days_left: {type: number, description: Absent if the store has no estimate}
        missing_block_count: {type: integer, description: Older blocks that are still to be fetched after a snapshot}
        damaged_database_count: {type: integer, description: "Damaged ledger databases on the disk, in use or set aside"}
        validator_damaged_database_count: {type: integer, description: The same for the validator of the depot}
        validator_fault: {type: string, description: "Absent unless the depot's validator reports that it is not ready, and then its reason"}
        live_depots: {type: array, items: {type: integer}, description: Depots of which this store reaches a store}
        active_depots: {type: array, items: {type: integer}, description: "Those, and the depots whose requests or attestations show that they run"}
        ignored_clock_step_ms: {type: integer, description: "Absent unless the clock has stepped forward by that much, and the last block is recent without it"}
        unstored: {type: object, description: "`round`, `sequence`, `round_period_ms` and changed `depots` of the last verified block, if the disk had no space for it"}
        handover:
          type: object
          description: Absent unless the depot has removed or replaced a store
          properties:
            roster: {type: string, description: Hash of the roster to which the statement applies}
            complete: {type: boolean, description: This store needs nothing more from the former stores}
