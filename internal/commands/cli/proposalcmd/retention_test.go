package proposalcmd

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestShorterPeriodNamesItsEffectOnTheRetention(t *testing.T) {
	for version, expected := range map[uint64]string{
		protocol.Version1: "to (retain blobs: 1.4d, retain models: forever); to prevent that, first commit: retain blobs: 10080 rounds",
		protocol.Version2: "needs more disk space: retain blobs: 10080 rounds",
	} {
		var output strings.Builder
		printRetentionEffect(&output, &protocol.State{Version: version, Retention: protocol.Retention{BlobRounds: 2016}}, 300_000,
			&protocol.Action{ChangeParameters: &protocol.Parameters{RoundPeriod: 60_000}})
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output in version %d is %q, expected it to contain %q", version, output.String(), expected)
		}
	}
}

func TestTwoDepotsCannotChooseTheTimeOffset(t *testing.T) {
	view := &client.View{Roster: testchain.NewFixture(testchain.Options{}).Network.Genesis.Depots}
	view.Head.Last.Header.Time = 5000
	for _, falseTime := range []protocol.Timestamp{0, protocol.MaxTime} {
		var stores []storestatus.Output
		for _, depotIndex := range []int{0, 0, 0, 1, 1, 1, 2, 3, 4} {
			_, isKnown := measureLedgerLead(view, stores)
			testutil.RequireEqual(t, "result with fewer than five depots", isKnown, false)
			status := &httpapi.Status{Time: 1000}
			if depotIndex < testcommittee.MaxFaultyDepots {
				status.Time = falseTime
			}
			stores = append(stores, storestatus.Output{DepotIndex: depotIndex, Status: status})
		}
		lead, _ := measureLedgerLead(view, stores)
		testutil.RequireEqual(t, "lead", lead, protocol.Milliseconds(4000))
	}
}
