package client_test

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitsAreReadWithAndWithoutPages(t *testing.T) {
	for _, extraUnitCount := range []int{100, protocol.MaxUnpagedUnitCount} {
		history := testhistory.New(testchain.Options{UnitCount: 2, ExtraUnitCount: extraUnitCount, Config: testchain.NewConfig(2)})
		reader := testutil.RequireValue(client.Open(history.Network, client.Options{Mirrors: []string{history.StartServer(t, nil)}}))
		snapshot := history.Chain.GetSnapshot()
		unit := testutil.RequireValue(reader.FindUnit(t.Context(), snapshot.State.Units, history.UnitKeys[1].GetPublicKey()))
		testutil.RequireEqual(t, "name", unit.Name, "stop-1")
		_, err := reader.FindUnit(t.Context(), snapshot.State.Units, protocol.PublicKey{255})
		testchain.RequireCode(t, err, protocol.CodeUnknownUnit)
		if size := reader.GetTraffic().ReceivedBytes; size > 100_000 {
			t.Errorf("two searches downloaded %d bytes, expected one page each", size)
		}
		units := testutil.RequireValue(reader.GetUnits(t.Context(), snapshot.State.Units))
		testutil.RequireEqual(t, "hash of the units", protocol.HashValue(units), protocol.HashValue(snapshot.Units))
		testutil.RequireNoError(t, reader.Close())
	}
}
