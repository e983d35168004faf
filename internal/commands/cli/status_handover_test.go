package cli

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestHandoverIsCompleteOnlyIfEveryStoreConfirmsTheVerifiedRoster(t *testing.T) {
	rosterHash := protocol.Hash{1}
	complete := &httpapi.Status{Handover: &httpapi.Handover{Roster: rosterHash, IsComplete: true}}
	for name, sibling := range map[string]*httpapi.Status{
		"complete":       complete,
		"unreachable":    nil,
		"before removal": {},
		"earlier roster": {Handover: &httpapi.Handover{IsComplete: true}},
		"fetching":       {Handover: &httpapi.Handover{Roster: rosterHash}},
	} {
		stores := []storeOutput{{DepotIndex: 0, Status: &httpapi.Status{}}, {DepotIndex: 3, Status: complete}, {DepotIndex: 3, Status: sibling}}
		testutil.RequireEqual(t, name, listHandovers(stores, rosterHash), []handoverOutput{{DepotIndex: 3, IsComplete: sibling == complete}})
	}
}
