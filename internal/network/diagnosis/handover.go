package diagnosis

import "github.com/ciderlane/fedledger/protocol"

// ListAwaitedDepots returns the members that may still lack content of earlier committees. If it is empty, 2f + 1
// members have attested each retained blob under roster, so no removed depot is needed. A depot without that
// attestation is not awaited if all attesters have taken over its blobs.
func ListAwaitedDepots(roster *protocol.Roster, reports []StoreReport) protocol.DepotSet {
	committee, rosterHash := roster.GetCommittee(), protocol.HashValue(roster)
	var attesters protocol.DepotSet
	substituted := committee.GetMembers()
	for depotIndex, depot := range roster.All() {
		completeCount, lostDepots := 0, substituted
		for _, report := range reports {
			if report.DepotIndex != depotIndex || report.Status == nil || report.Health == HealthWrongName {
				continue
			}
			// Later changes may have restored the roster of a store that is behind.
			handover := report.Status.Handover
			if handover != nil && handover.IsComplete && handover.Roster == rosterHash && !report.IsBehind {
				completeCount, lostDepots = completeCount+1, lostDepots&handover.LostDepots
			}
		}
		if completeCount == len(depot.Endpoints.Stores) {
			attesters, substituted = attesters.Add(depotIndex), lostDepots
		}
	}
	if attesters.Len() < committee.GetWriteQuorum() {
		substituted = 0
	}
	return committee.GetMembers() &^ attesters &^ substituted
}
