// Package httpapi defines the paths, bodies, limits and error statuses of the HTTP
// interfaces of stores and validators. It performs no I/O.
//
// Unless a comment says otherwise, a body is the canonical encoding of the named
// type, and a successful response is immutable; QueryNetwork says how long it is cacheable.
// A failed request has a protocol.Error as its JSON body and the code in HeaderErrorCode.
package httpapi

import (
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// Public paths of a store that have no parameters.
const (
	// PathCheckpoint serves the latest signed checkpoint as a C2SP signed note. It is
	// cacheable for one second.
	PathCheckpoint = "/checkpoint"
	// PathTilePrefix is the prefix of the C2SP tiles and entry bundles.
	PathTilePrefix = "/tile/"
	// PathGenesis serves the genesis file.
	PathGenesis = "/v1/genesis"
	// PathHead serves the latest protocol.Head. It is cacheable for one second.
	PathHead = "/v1/head"
	// PathNotice answers the request in HeaderNoticeRequest; see package notice. It is not cacheable.
	PathNotice = "/v1/notice"
	// PathStatus serves a Status as JSON. It is unverified and not cacheable.
	PathStatus = "/v1/status"
	// PathExplorerPrefix is the prefix of the JSON that the ledger explorer shows. It is
	// unverified and cacheable for one second.
	PathExplorerPrefix = "/v1/explorer/"
	// PathProposalHeights serves, as a JSON array, the heights at which proposals may have committed.
	PathProposalHeights = PathExplorerPrefix + "proposal-heights"
	// PathProposals accepts a protocol.SignedProposal by POST. The store checks it against
	// its chain, forwards it to the validators and answers 202.
	PathProposals = "/v1/proposals"
	// PathEvaluations is PathProposals for a protocol.SignedEvaluation.
	PathEvaluations = "/v1/evaluations"
)

// PlainPaths holds the paths, and with a final slash the prefixes, that the TLS port of a store also serves without
// TLS. They let a unit follow the ledger without a handshake.
var PlainPaths = []string{PathHead, PathNotice, "/v1/summaries/", "/v1/tasks/"}

// Paths of a validator. They require mutual TLS with a validator or store key.
const (
	// PathEntries accepts, by POST, frames that each hold one protocol.Entry. It answers 202
	// and ignores the entries that are invalid or known; a sender repeats an entry until
	// it sees the entry committed or its round closed.
	PathEntries = "/v1/entries"
	// PathFeed streams frames that each hold one FeedItem, starting at QueryFromHeight.
	PathFeed = "/v1/feed"
	// PathValidatorReadiness has an empty response if the validator votes and exchanges messages with a
	// quorum, and otherwise fails with protocol.CodeNotYetAvailable and the reason.
	PathValidatorReadiness = "/v1/readiness"
	// ValidatorModePrefix begins that reason if the mode of the validator follows.
	ValidatorModePrefix = "validator is not ready: mode "
	// PathValidatorEndpoints returns the protocol.Endpoints of the validator's own depot.
	PathValidatorEndpoints = "/v1/endpoints"
)

// PathPeerPrefix is the prefix of the paths that stores use between each other. They
// require mutual TLS with a store key.
const PathPeerPrefix = "/v1/peer/"

// Query parameters.
const (
	// QueryAfterRound makes PathHead wait, for at most MaxLongPollDuration, until the head
	// has a greater round number.
	QueryAfterRound = "after_round"
	// QueryWaitSeconds shortens a long poll. Zero answers at once.
	QueryWaitSeconds = "wait_seconds"
	// QueryKnownSize is the size of the client's checkpoint in a receipt or head request.
	QueryKnownSize = "known_size"
	// QueryFromHeight is the first height of a feed.
	QueryFromHeight = "from_height"
	// QueryNetwork holds FormatNetworkTag of the reader's network. An immutable response is cacheable forever
	// if its path has a content hash or this tag matches, and otherwise for one second.
	QueryNetwork = "network"
)

// FormatNetworkTag returns the first 16 hexadecimal digits of networkID. The tag only separates cache entries.
func FormatNetworkTag(networkID protocol.Hash) string { return networkID.String()[:16] }

// FormatFeedPath returns PathFeed for the blocks from fromHeight.
func FormatFeedPath(fromHeight uint64) string {
	return fmt.Sprintf("%s?%s=%d", PathFeed, QueryFromHeight, fromHeight)
}

// FormatHeaderProofPath returns the path of the protocol.HeaderProof of height in the
// log of size.
func FormatHeaderProofPath(height, size uint64) string {
	return fmt.Sprintf("/v1/headers/%d/%d", height, size)
}

// FormatConsistencyPath returns the path of the consistency proof, a []protocol.Hash.
func FormatConsistencyPath(oldSize, newSize uint64) string {
	return fmt.Sprintf("/v1/consistency/%d/%d", oldSize, newSize)
}

// FormatTransitionPath returns the path of the protocol.Transition that starts epoch.
func FormatTransitionPath(epoch uint64) string { return fmt.Sprintf("/v1/transitions/%d", epoch) }

// QueryNewestFirst reverses the summaries of FormatSummariesPath, so that each is authenticated by
// the one before. Mirrors may ignore it.
const QueryNewestFirst = "newest_first"

// FormatSummariesPath returns the path of the []protocol.Summary with indexes start to
// end-1, at most MaxSummariesPerRequest.
func FormatSummariesPath(start, end uint64) string {
	return fmt.Sprintf("/v1/summaries/%d/%d", start, end)
}

// FormatRoundPath returns the path of the protocol.Summary that covers round. A client
// verifies it through the header at the summary's height.
func FormatRoundPath(round uint64) string { return fmt.Sprintf("/v1/rounds/%d", round) }

// FormatObjectPath returns the path of the ledger object with hash: a State, Config,
// Roster, UnitRegistry, Governance, ValidatorSet, Manifest or Summary.
func FormatObjectPath(hash protocol.Hash) string { return "/v1/objects/" + hash.String() }

// FormatBlocksPath returns the path of the blocks at heights start to end-1, at most
// MaxBlocksPerRequest. The body has one frame per protocol.CommittedBlock.
func FormatBlocksPath(start, end uint64) string { return fmt.Sprintf("/v1/blocks/%d/%d", start, end) }

// FormatCommitsPath is FormatBlocksPath for the blocks from start that a store has, with or without a checkpoint.
func FormatCommitsPath(start uint64) string { return fmt.Sprintf("/v1/commits/%d", start) }

// FormatModelPath returns the path of the model, 8-bit copy or optimizer state with hash.
// GET supports Range. PUT stages the model that a proposal installs; its body is one frame with
// the protocol.SignedProposal, then the model file if needed. It returns a protocol.Signature.
func FormatModelPath(hash protocol.Hash) string { return "/v1/models/" + hash.String() }

// FormatBlobPath returns the path of the committed blob of unit in a closed round. GET
// supports Range.
func FormatBlobPath(round uint64, unit protocol.PublicKey) string {
	return fmt.Sprintf("/v1/blobs/%d/%s", round, unit)
}

// FormatUploadPath returns the path to which the blob of envelope is sent in segments, with
// HeaderAuthorization. A request that finds the blob complete makes the store act as an entry store for it.
func FormatUploadPath(envelope *protocol.Envelope) string {
	return fmt.Sprintf("/v1/uploads/%d/%s/%s", envelope.Round, envelope.Unit, envelope.Blob)
}

// FormatReceiptPath returns the path of the ReceiptResponse of unit in round. The store
// waits, for at most MaxLongPollDuration, until the update is committed or the round is
// closed, and otherwise fails with protocol.CodeNotYetAvailable. It is not cacheable.
func FormatReceiptPath(round uint64, unit protocol.PublicKey) string {
	return fmt.Sprintf("/v1/receipts/%d/%s", round, unit)
}
