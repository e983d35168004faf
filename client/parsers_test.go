package client

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

func newTestLedger() *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendNext(ledger.CertifyUpdates(1)...)
	return ledger
}

func FuzzStateFile(f *testing.F) {
	ledger := newTestLedger()
	head := ledger.GetHead(3)
	f.Add(protocol.Encode(&stateFile{Version: stateFileVersion, View: View{Head: *head, Checkpoint: head.Checkpoint, Roster: ledger.Network.Genesis.Depots}}))
	f.Add([]byte{0x82, 2, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if view, _, err := parseStateFile(ledger.Network, data); err == nil && view.Head.Last.Header.ComputeHash() != head.Last.Header.ComputeHash() {
			t.Fatalf("accepted a view at height %d that no validator signed", view.GetHeight())
		}
	})
}

func FuzzBlockRange(f *testing.F) {
	ledger := newTestLedger()
	expected := protocol.AppendFrame(protocol.AppendFrame(nil, protocol.Encode(ledger.Blocks[1])), protocol.Encode(ledger.Blocks[2]))
	f.Add(expected)
	f.Add(expected[:len(expected)-1])
	c := &Client{network: ledger.Network}
	c.view.Store(&View{})
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := c.readBlocks(bytes.NewReader(data), 1, 3, ledger.Results[2].Snapshot.BlockHash)
		if isExpected := bytes.Equal(data, expected); isExpected != (err == nil) {
			t.Fatalf("error is %v for a range whose equality to the committed one is %t", err, isExpected)
		}
	})
}

func FuzzReceiptFile(f *testing.F) {
	ledger := newTestLedger()
	expected := ledger.GetReceipt(2, 0, 3)
	data, err := json.Marshal(expected)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		receipt, err := ParseReceipt(data)
		if err == nil && VerifyReceipt(ledger.Network, receipt) == nil && receipt.Certificate.Envelope != expected.Certificate.Envelope {
			t.Fatalf("accepted a receipt of %+v, which is not committed", receipt.Certificate.Envelope)
		}
	})
}

func TestDelayedHeadDoesNotLowerTheClock(t *testing.T) {
	var clock networkClock
	start := time.Unix(0, 0)
	clock.observeBlock(1_000_000, start, false)
	clock.observeBlock(1_001_000, start.Add(time.Minute), false)
	if estimate, _ := clock.estimateTime(start.Add(time.Minute)); estimate < 1_059_900 || estimate > 1_060_000 {
		t.Fatalf("estimate after a delayed head is %d, expected about 1060000", estimate)
	}
	clock.observeBlock(1_002_000, start.Add(time.Minute), true)
	if estimate, _ := clock.estimateTime(start.Add(time.Minute)); estimate != 1_002_000 {
		t.Fatalf("estimate after a comparison is %d, expected 1002000", estimate)
	}
}

func TestDepotWithManyStoresIsAskedOnceBeforeTheOthers(t *testing.T) {
	roster := newTestLedger().Network.Genesis.Depots
	roster[0].Endpoints.Stores = []protocol.Store{{Name: "a", Address: "a.invalid:1"}, {Name: "b", Address: "b.invalid:1"}}
	sources, err := newSourceSet(&roster, &Options{PreferredDepots: []int{0}})
	if err != nil {
		t.Fatal(err)
	}
	first := sources.listForUpload(1, protocol.PublicKey{})
	sources.penalizeSource(first[0], false, time.Hour)
	second := sources.listForUpload(1, protocol.PublicKey{})
	if last := second[len(second)-1]; countGroups(first) != testcommittee.DepotCount || last.depotIndex != 0 || last == first[0] {
		t.Fatalf("order is %v and then %v, expected the sibling of the failed store last", first, second)
	}
}

func TestLargestRosterFitsItsLimit(t *testing.T) {
	name, address := strings.Repeat("n", protocol.MaxNameSize), strings.Repeat("a", protocol.MaxAddressSize)
	stores := slices.Repeat([]protocol.Store{{Name: name, Address: address}}, protocol.MaxStoresPerDepot)
	var roster protocol.Roster
	for depotIndex := range roster {
		roster[depotIndex] = protocol.Depot{Name: name, Endpoints: protocol.Endpoints{ValidatorAddress: address, Stores: stores}}
	}
	if size := len(protocol.Encode(&roster)); size > maxRosterSize {
		t.Errorf("roster has %d bytes, expected at most %d", size, maxRosterSize)
	}
}
