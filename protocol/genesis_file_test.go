package protocol_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func buildSignedNetwork(t *testing.T, version uint64, unitCount int) *protocol.Network {
	fixture := testchain.NewFixture(testchain.Options{Version: version})
	genesis := fixture.Network.Genesis
	genesis.Units = slices.Repeat([]protocol.Unit{{Name: "listed-stop"}}, unitCount)
	for index := range genesis.Units {
		binary.BigEndian.PutUint32(genesis.Units[index].Key[:], uint32(index+1))
	}
	network := testutil.RequireValue(protocol.NewNetwork(genesis))
	for _, key := range fixture.OperatorKeys {
		testutil.RequireNoError(t, network.AddSignature(key))
	}
	return network
}

func TestNetworkIDIsTheGenesisHashUnlessTheRegistryIsPaged(t *testing.T) {
	for version, unitCount := range map[uint64]int{protocol.Version2: protocol.MaxUnpagedUnitCount + 1, protocol.Version3: protocol.MaxUnpagedUnitCount} {
		network := buildSignedNetwork(t, version, unitCount)
		testutil.RequireEqual(t, "network ID", network.ID, protocol.HashValue(&network.Genesis))
		testutil.RequireEqual(t, "unit list hash", network.UnitListHash, protocol.Hash{})
	}
}

func TestGenesisFileVerifiesWithoutAPagedUnitList(t *testing.T) {
	parseFile := func(network protocol.Network) (*protocol.Network, error) {
		return protocol.ParseNetwork(testutil.RequireValue(network.FormatFile()))
	}
	complete := testutil.RequireValue(parseFile(*buildSignedNetwork(t, protocol.Version3, protocol.MaxUnpagedUnitCount+1)))
	testutil.RequireNoError(t, complete.CheckUnitList())
	testutil.RequireEqual(t, "unit list hash", complete.UnitListHash, protocol.HashValue(complete.Genesis.Units))
	_, err := protocol.ParseNetwork(bytes.Replace(testutil.RequireValue(complete.FormatFile()), []byte("listed-stop"), []byte("forged-stop"), 1))
	testutil.RequireEqual(t, "code of a modified list", protocol.GetErrorCode(err), protocol.CodeHashMismatch)

	withoutUnits := *complete
	withoutUnits.Genesis.Units = nil
	parsed := testutil.RequireValue(parseFile(withoutUnits))
	testutil.RequireEqual(t, "network ID", parsed.ID, complete.ID)
	testutil.RequireEqual(t, "code of a missing list", protocol.GetErrorCode(parsed.CheckUnitList()), protocol.CodeInvalidValue)
	for name, modify := range map[string]func(*protocol.Network){
		"unit list hash":    func(n *protocol.Network) { n.UnitListHash[0]++ },
		"no unit list hash": func(n *protocol.Network) { n.UnitListHash = protocol.Hash{} },
		"short list":        func(n *protocol.Network) { n.Genesis.Units = complete.Genesis.Units[:1] },
		"validator key":     func(n *protocol.Network) { n.Genesis.Depots[0].ValidatorKey[0]++ },
		"signatures":        func(n *protocol.Network) { n.Signatures = protocol.MultiSignature{} },
	} {
		modified := withoutUnits
		modify(&modified)
		if _, err := parseFile(modified); err == nil {
			t.Errorf("modification %q was accepted", name)
		}
	}
}
