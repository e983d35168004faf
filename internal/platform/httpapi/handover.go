package httpapi

import "github.com/ciderlane/fedledger/protocol"

// Handover tells whether a store still needs the stores that its depot has removed or replaced.
type Handover struct {
	// Roster is the hash of the roster to which the statement applies.
	Roster protocol.Hash `json:"roster"`
	// IsComplete is true once the round of the last removal has ended, and the store holds all
	// retained content that Roster assigns to it up to that round.
	IsComplete bool `json:"complete"`
}
