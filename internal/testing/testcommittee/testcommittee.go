// Package testcommittee states the thresholds of protocol.DefaultCommittee as constants, for tests of seven
// depots. They are literals, so those tests do not depend on the formulas that they check.
package testcommittee

import "github.com/ciderlane/fedledger/protocol"

// The size and the thresholds of the committee.
const (
	DepotCount                          = 7
	MaxFaultyDepots                     = 2
	Quorum                              = 5
	WeakQuorum                          = 3
	SwapWaitingRounds                   = 3
	AllDepots         protocol.DepotSet = 0b1111111
)
