package statuscmd

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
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
		stores := []storestatus.Output{{DepotIndex: 0, Status: &httpapi.Status{}}, {DepotIndex: 3, Status: complete}, {DepotIndex: 3, Status: sibling}}
		testutil.RequireEqual(t, name, listHandovers(stores, rosterHash), []handoverOutput{{DepotIndex: 3, IsComplete: sibling == complete}})
	}
}

// A store of release 0.3.0 reports a complete handover under any name.
func TestStoreWithAnotherNameThanItsListedOneCompletesNoHandover(t *testing.T) {
	listed, view := protocol.Store{Name: "store-1", Address: "depot.invalid:7701"}, &client.View{}
	view.Roster[3].Endpoints.Stores = []protocol.Store{{Name: "store-0", Address: "depot.invalid:7700"}, listed}
	for name, expected := range map[string]diagnosis.Health{"store-1": diagnosis.HealthOK, "store1": diagnosis.HealthWrongName, "store-0": diagnosis.HealthWrongName} {
		body := testutil.RequireValue(json.Marshal(httpapi.Status{StoreName: name, IsValidatorReachable: true, Handover: &httpapi.Handover{IsComplete: true}}))
		store := storestatus.AssessStore(client.StoreStatus{DepotIndex: 3, URL: transport.NewPinnedTarget(listed.Address, protocol.PublicKey{}).URL, Body: body}, protocol.Hash{}, view)
		testutil.RequireEqual(t, "health of "+name, store.Health, expected)
		testutil.RequireEqual(t, "handover to "+name, listHandovers([]storestatus.Output{store}, protocol.Hash{}), []handoverOutput{{DepotIndex: 3, IsComplete: name == listed.Name}})
	}
}

func TestWaitRequiresThatEveryStoreHasTheVerifiedRoster(t *testing.T) {
	var roster rosterObservation
	for _, step := range []struct {
		rosterHash          protocol.Hash
		height, storeHeight uint64
		isComplete          bool
	}{{protocol.Hash{1}, 10, 9, false}, {protocol.Hash{1}, 12, 10, true}, {protocol.Hash{2}, 14, 13, false}, {protocol.Hash{2}, 16, 14, true}} {
		output := &statusOutput{
			HeadOutput: &readcmd.HeadOutput{Height: step.height}, rosterHash: step.rosterHash, Stores: []storestatus.Output{{Status: &httpapi.Status{Height: step.storeHeight}}},
		}
		testutil.RequireEqual(t, fmt.Sprintf("success of %+v", step), roster.checkStores(output) == nil, step.isComplete)
	}
}

func TestStoreThatIsBehindCompletesNoHandover(t *testing.T) {
	view := &client.View{}
	view.Head.Last.Header.Time = 100_000
	for blockTime, isComplete := range map[protocol.Timestamp]bool{95_000: true, 80_000: false} {
		body := testutil.RequireValue(json.Marshal(httpapi.Status{BlockTime: blockTime, Handover: &httpapi.Handover{IsComplete: true}}))
		store := storestatus.AssessStore(client.StoreStatus{DepotIndex: 3, Body: body}, protocol.Hash{}, view)
		testutil.RequireEqual(t, "handovers", listHandovers([]storestatus.Output{store}, protocol.Hash{}), []handoverOutput{{DepotIndex: 3, IsComplete: isComplete}})
	}
}
