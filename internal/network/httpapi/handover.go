package httpapi

import "github.com/ciderlane/fedledger/protocol"

// HandoverReportDuration is the block time after a removal for which a store reports a complete handover.
const HandoverReportDuration protocol.Milliseconds = 30 * 24 * 60 * 60 * 1000

// Handover tells whether a store still needs the stores that its depot has removed or replaced, or those of an
// earlier committee.
type Handover struct {
	// Roster is the hash of the roster to which the statement applies.
	Roster protocol.Hash `json:"roster"`
	// IsComplete is true once the round of the last removal has ended, and the store holds all
	// retained content that Roster assigns to it up to that round.
	IsComplete bool `json:"complete"`
	// LostDepots holds the depots whose blobs Roster assigns to other depots in that statement.
	LostDepots protocol.DepotSet `json:"lost_depots,omitzero"`
}
