package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExplanationGivesTheWallTimeOfTheCutoff(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		const offset = 48 * time.Hour
		commitUpdate(t, network, network.UnitKeys[0], 1)
		network.FinishRounds(1)
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: protocol.NewMilliseconds(offset)}}))
		})
		network.FinishRounds(1)
		commitUpdate(t, network, network.UnitKeys[0], 1)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		for round, expectedOffset := range map[uint64]time.Duration{1: 0, 3: offset} {
			expected := testutil.RequireValue(c.GetManifest(t.Context(), round)).CutoffTime.ToTime().Add(-expectedOffset).Format(time.DateTime)
			if actual := testutil.RequireValue(c.ExplainUpdate(t.Context(), round, network.UnitKeys[1].GetPublicKey())).Reason; !strings.Contains(actual, expected) {
				t.Errorf("reason for round %d is %q, expected the time %s", round, actual, expected)
			}
		}
	})
}
