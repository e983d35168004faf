package protocol

import "slices"

// RemoveDepot removes the depot with Name from the roster, or cancels its pending addition.
type RemoveDepot struct {
	_    struct{} `cbor:",toarray"`
	Name string   `json:"name"`
	// MayLowerFaultTolerance must be true if the remaining depots tolerate fewer Byzantine ones.
	MayLowerFaultTolerance bool `json:"lower_fault_tolerance"`
}

// DepotChange is a committed addition or removal of a depot. It takes effect when a round opens without an overdue
// task, once a quorum of the resulting committee supports it, including a joining depot. A validator gives its support
// only while it is able to vote, and anew in each round, so the new committee starts with a quorum.
type DepotChange struct {
	_          struct{} `cbor:",toarray"`
	DepotIndex uint8    `json:"depot_index"`
	// JoiningDepot is nil for a removal.
	JoiningDepot *Depot `json:"joining_depot"`
	// Sequence is the sequence number of the proposal.
	Sequence   uint64   `json:"sequence"`
	Supporters DepotSet `json:"supporters"`
}

// ApplyToRoster returns the roster after c, or roster itself if c is nil.
func (c *DepotChange) ApplyToRoster(roster *Roster) *Roster {
	if c == nil {
		return roster
	}
	changed := *roster
	if changed[c.DepotIndex] = (Depot{}); c.JoiningDepot != nil {
		changed[c.DepotIndex] = *c.JoiningDepot
	}
	return &changed
}

// IncludeJoiningDepot returns roster with the depot that c adds, if there is one. c may be nil.
func (c *DepotChange) IncludeJoiningDepot(roster *Roster) *Roster {
	if c == nil || c.JoiningDepot == nil {
		return roster
	}
	return c.ApplyToRoster(roster)
}

// HasSupport reports whether the supporters of c suffice to change roster.
func (c *DepotChange) HasSupport(roster *Roster) bool {
	committee := c.ApplyToRoster(roster).GetCommittee()
	return (c.Supporters&committee.GetMembers()).Len() >= committee.GetQuorum() &&
		(c.JoiningDepot == nil || c.Supporters.Contains(int(c.DepotIndex)))
}

// FindName returns the index of the depot with name.
func (r *Roster) FindName(name string) (depotIndex int, isFound bool) {
	depotIndex = slices.IndexFunc(r[:], func(depot Depot) bool { return depot.Name == name })
	return depotIndex, depotIndex >= 0 && name != ""
}
