package repair

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzDecodeProgress(f *testing.F) {
	state := newProgress()
	state.queueRounds(9)
	state.recordCheck(3, shortfall{HeldBlobs: 2}, false, time.UnixMilli(5))
	state.Suspects = []suspect{{DepotIndex: 1, StoreName: "store-0", Evidence: &blobfiles.Key{Round: 3}}}
	f.Add(encodeProgress(&state))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeProgress(data); err == nil && !bytes.Equal(encodeProgress(decoded), data) {
			t.Fatalf("%x does not survive decoding and encoding", data)
		}
	})
}

func TestProgressRejectsCorruptionAndUnknownVersions(t *testing.T) {
	state := newProgress()
	data := encodeProgress(&state)
	_, err := decodeProgress(data)
	testutil.RequireNoError(t, err)
	for index := range data {
		corrupt := slices.Clone(data)
		corrupt[index] ^= 2
		if _, err := decodeProgress(corrupt); err == nil {
			t.Errorf("change of byte %d was accepted", index)
		}
	}
	_, err = decodeProgress(protocol.Encode(&progressFile{Version: 2}))
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
}

func drainChecks(state *progress, ledger *protocol.State, placementHash protocol.Hash) (checked []uint64) {
	for {
		rounds, _ := state.selectRounds(max(ledger.BlobsRetainedFrom, 1), ledger.Round.Number, placementHash, time.Time{})
		if len(rounds) == 0 {
			return checked
		}
		state.removeUnchecked(rounds[0], rounds[0]+1)
		checked = append(checked, rounds[0])
	}
}

func TestEachRetainedRoundIsCheckedOnceNewestFirst(t *testing.T) {
	state := newProgress()
	for _, step := range []struct {
		openRound, retainedFrom uint64
		placementHash           protocol.Hash
		expected                []uint64
	}{
		{1_000_000, 999_997, protocol.Hash{1}, []uint64{999_999, 999_998, 999_997}},
		{1_000_002, 999_997, protocol.Hash{1}, []uint64{1_000_001, 1_000_000}},
		{5, 0, protocol.Hash{1}, nil}, // The ledger is being fetched again.
		{1_000_002, 999_999, protocol.Hash{2}, []uint64{1_000_001, 1_000_000, 999_999}},
	} {
		ledger := &protocol.State{Round: protocol.Round{Number: step.openRound}, BlobsRetainedFrom: step.retainedFrom, ModelsRetainedFrom: step.retainedFrom}
		if actual := drainChecks(&state, ledger, step.placementHash); !slices.Equal(actual, step.expected) {
			t.Fatalf("checked rounds are %v, expected %v", actual, step.expected)
		}
		restarted, err := decodeProgress(encodeProgress(&state))
		testutil.RequireNoError(t, err)
		state = *restarted
	}
}

func TestDamageInTheOpenRoundDoesNotBlockARetry(t *testing.T) {
	state, ledger, now := newProgress(), &protocol.State{Round: protocol.Round{Number: 5}}, time.UnixMilli(1000)
	drainChecks(&state, ledger, protocol.Hash{})
	state.scheduleCheck(5)
	state.recordCheck(2, shortfall{HeldBlobs: 1}, false, now)
	if rounds, delay := state.selectRounds(1, ledger.Round.Number, protocol.Hash{}, now); len(rounds) != 0 || delay != minRetryInterval {
		t.Fatalf("rounds are %v with delay %s, expected none with delay %s", rounds, delay, minRetryInterval)
	}
	if rounds, _ := state.selectRounds(1, ledger.Round.Number, protocol.Hash{}, now.Add(minRetryInterval)); !slices.Equal(rounds, []uint64{2}) {
		t.Fatalf("rounds are %v, expected round 2", rounds)
	}
}

func TestOneSubstituteReplacesEachLostHolder(t *testing.T) {
	roster := &testchain.NewFixture(testchain.Options{}).Network.Genesis.Depots
	for lostDepots := range testcommittee.AllDepots {
		lostStores := map[storeID]bool{}
		for depotIndex := range lostDepots.All() {
			lostStores[storeID{depotIndex, "store-0"}] = true
		}
		for _, holders := range []protocol.DepotSet{testchain.FirstQuorum, 0b1010100} {
			candidates, actual := testcommittee.AllDepots&^holders&^lostDepots, 0
			for depotIndex := range candidates.All() {
				layout := &placement{roster: roster, self: storeID{depotIndex, "store-0"}, lostStores: lostStores}
				if layout.isSubstitute(blobfiles.Key{Round: uint64(lostDepots)}, holders) {
					actual++
				}
			}
			if expected := min((holders & lostDepots).Len(), candidates.Len()); actual != expected {
				t.Errorf("holders %07b with lost depots %07b have %d substitutes, expected %d", holders, lostDepots, actual, expected)
			}
		}
	}
}

func TestCountRoundsUntilFull(t *testing.T) {
	forever := math.Inf(1)
	for _, test := range []struct {
		freeBytes     float64
		blobs, models growth
		expected      float64
	}{
		{1100, growth{100, forever}, growth{10, forever}, 10},
		{1100, growth{100, 5}, growth{10, forever}, 60},
		{1100, growth{100, 5}, growth{10, 20}, forever},
		{220, growth{100, 5}, growth{10, 20}, 2},
		{0, growth{0, 1}, growth{10, 1}, 0},
	} {
		if actual := countRoundsUntilFull(test.freeBytes, test.blobs, test.models); actual != test.expected {
			t.Errorf("result for %+v is %v", test, actual)
		}
	}
}

func TestRoundThatWasNeverCheckedContradictsNoSavedResult(t *testing.T) {
	state := newProgress()
	state.queueRounds(10)
	state.removeUnchecked(1, 8)
	state.resumeChecks()
	missing := shortfall{ModelFiles: 3}
	testutil.RequireEqual(t, "contradictions in rounds 7 and 8", []bool{state.contradictsSavedResult(7, missing), state.contradictsSavedResult(8, missing)}, []bool{true, false})
}

func TestOnlyAFullStoreBesideASiblingIgnoresTheOverflowOfIncompleteRounds(t *testing.T) {
	state := newProgress()
	state.QueuedBelow = 2 * maxIncompleteRounds
	for round := range state.QueuedBelow {
		state.scheduleCheck(round).Shortfall.HeldBlobs = 1
	}
	testutil.RequireEqual(t, "checked", []bool{state.isCheckedThrough(100, false), state.isCheckedThrough(100, true)}, []bool{false, true})
	testutil.RequireEqual(t, "shortfall", []bool{state.hasShortfallThrough(100, false), state.hasShortfallThrough(100, true)}, []bool{true, false})
}

func TestRestartTrustsNoConfirmationAndNoSnapshotFromBeforeAChangeOfStores(t *testing.T) {
	state, layout := newProgress(), &placement{roster: &protocol.Roster{}}
	cursor := state.getSiblingProgress(layout)
	cursor.ConfirmedBelow, cursor.IntactBelow, cursor.HasCaughtUp = 9, 9, true
	cursor.resumeAfterRestart()
	testutil.RequireEqual(t, "cursors of the handover and of readiness", []uint64{cursor.ConfirmedBelow, *cursor.getCursor()}, []uint64{0, 9})
	layout.roster[0].Endpoints.Stores, layout.removalHeight = []protocol.Store{{Name: "store-1"}}, 20
	cursor = state.getSiblingProgress(layout)
	testutil.RequireEqual(t, "all rounds are awaited", cursor.isAwaited() && *cursor.getCursor() == 0, true)
}
