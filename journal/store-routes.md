# Review of the routes of a store

Earlier fixes bounded one route at a time, and each check found another. This review, by reading, asks of every route: is authority
checked before costly work, is decoding proportional to the bytes received, is every retained buffer counted, and does every slot have a
share per key or address? `TestEveryRouteIsReviewed` fails for a route that is missing here.
The [messages of validators](bugs/g1-unrequested-blocks.md) have their own table.

All public routes are within the listener's limits per address on connections, [their rate](bugs/kx4-plain-connections.md), request bytes and response bytes. `protocol.Decode` allocates
in proportion to its input. "Tracked" means that the buffer counts toward the listener's 128 MiB, which evicts by address. A "small" body is
below 32 KiB, and is covered by the memory of its connection.

| Routes | Checked first | Work and slots | Retained by a response |
| --- | --- | --- | --- |
| `GET /checkpoint`, `GET /v1/genesis`, `GET /{$}`, `GET /assets/{name...}` | - | None | One shared body |
| `GET /v1/status`, `GET /healthz`, `GET /readyz`, `GET /v1/fleet`, `GET /v1/tasks/{task}/fleet`, `GET /v1/fleet/architectures/{architecture}`, `GET /v1/fleet/traffic/{size}` | - | Cached counts | Small |
| `GET /v1/head` | Sample, before a signature | A cached proof; one entry in the admission per unit | Small; a poll is parked |
| `GET /v1/notice` | At most nine sizes | One signature, or a cached notice; a new one costs logarithmic reads and one compression. 2,048 are cached. | Small |
| `GET /v1/headers/{height}/{size}`, `GET /v1/consistency/{old_size}/{new_size}`, `GET /v1/rounds/{round}`, `GET /v1/tasks/{task}/rounds/{round}`, `GET /v1/transitions/{epoch}` | Range | Logarithmic reads; transitions are cached | Small |
| `GET /v1/receipts/{round}/{unit}` | - | An old one is charged as 256 KB | Small |
| `GET /v1/summaries/{start}/{end}`, `GET /v1/tasks/{task}/summaries/{start}/{end}`, `GET /tile/`, `GET /v1/objects/{hash}`, `GET /v1/blocks/{start}/{end}`, `GET /v1/commits/{start}` | Range | Charged by size, also for a partial read | Tracked; one block at a time |
| `GET /v1/blobs/{round}/{unit}` | Manifest | Manifests load on one core, in turn for each address. The relay's memory covers only the fetch. | A file, or tracked |
| `GET /v1/models/{hash}`, `GET /v1/models/{hash}/patches/{base}/{segment}` | Sample, before a signature | Three admitted downloads per unit, charged as sent, and [last beyond its share](bugs/g9-whole-downloads-on-thin-links.md); a patch budget per address | A file, or tracked from its eviction |
| `PUT /v1/uploads/{round}/{unit}/{blob}` | Signature, sample | One request and four blobs per unit; credit for one round trip | Segments, within 96 MiB |
| `POST /v1/proposals`, `PUT /v1/models/{hash}` | Shape, then signatures | One decoder per route, in turn for each address; a staging slot only for the complete, right file; a frozen base is read only up to its first wrong piece | The request is tracked |
| `POST /v1/tasks/{task}/fleet`, `POST /v1/fleet/architectures/{architecture}`, `POST /v1/fleet/traffic/{size}` | 1 MiB | One list at a time, in turn for each address; two lookups in memory per key | The request is tracked |
| `POST /v1/unit-reports` | 336 bytes; enrollment, before the signature | One report per unit and round | Small |
| `POST /v1/evaluations` | 4 KiB | One signature; at most two pending verdicts per evaluator and candidate | Small |
| `GET /v1/explorer/overview`, `GET /v1/explorer/health`, `GET /v1/explorer/depots` | - | One status request per store and second | Small, or tracked |
| `GET /v1/explorer/faults`, `GET /v1/explorer/events`, `GET /v1/explorer/proposal-heights`, `GET /v1/explorer/series`, `GET /v1/explorer/search`, `GET /v1/explorer/rounds`, `GET /v1/explorer/rounds/{round}`, `GET /v1/explorer/rounds/{round}/events`, `GET /v1/explorer/blocks/{height}`, `GET /v1/explorer/units/{unit}`, `GET /v1/explorer/units/{unit}/rounds`, `GET /v1/explorer/rounds.csv`, `GET /v1/explorer/faults.csv` | - | One core for all, in turn for each address, with a wait of at most 5 s | Tracked |
| `GET /v1/peer/probe` | Store key | One `statfs` | None |
| `GET /v1/peer/replicas` | Store key, then envelope | Streams, offers and messages per depot | Reports, up to 256 KiB |
| `PUT /v1/peer/replicas` | Store key, protocol version 1 or 2, then envelope | Counts as an offer and a message of that depot | One attestation |
| `GET /v1/peer/blobs/{round}/{name}`, `GET /v1/peer/models/{hash}` | Store key | The depot's share of the link; 64 model transfers per depot | A file, or tracked from its eviction |
| `GET /v1/peer/aggregations/{manifest}/attestations`, `GET /v1/peer/aggregations/{manifest}/sums/{name}` | Store key | 64 sums per depot | Shared, and tracked from its withdrawal |
| `GET /v1/peer/aggregations/{manifest}/{resource}/{name}`, `GET /v1/peer/handovers/{roster}/{round}/{name}`, `GET /v1/peer/inventories/{round}`, `GET /v1/peer/intact-below/{layout}` | The depot's own store key | Trusted | Not counted |
| `GET /v1/peer/stored-round`, `GET /v1/peer/stored-round/{task}`, `GET /v1/peer/unit-reports/{cursor}` | Store key | One page | Small, or tracked |
