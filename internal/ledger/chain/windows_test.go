package chain_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOutageExpiresNothingAndKeepsTheReplayWindow(t *testing.T) {
	ledger := openLedger(8, func(p *protocol.Parameters) { p.ReplayWindow = 2 })
	ledger.AppendNext(signRetention(ledger, 2))
	updates := ledger.CertifyUpdates(3)
	ledger.AppendRound(3)
	state := ledger.Append(getRound(ledger).Deadline + 1_000_000).Snapshot.State
	testutil.RequireEqual(t, "round and first retained rounds", []uint64{state.Round.Number, state.BlobsRetainedFrom, state.ModelsRetainedFrom}, []uint64{103, 0, 0})
	replayed := ledger.CertifyUpdate(ledger.ListSampledKeys()[0], updates[0].Update.Envelope.Envelope.Blob, updates[0].Update.SquaredNorms, testchain.FirstQuorum)
	if ledger.AppendNext(replayed).Updates[0].Exclusion == nil {
		t.Fatal("the blob of round 1 is included again, expected an exclusion")
	}
}

// While the stores of three depots are down, the validators close rounds without updates.
func TestRoundsWithoutUpdatesExpireNothing(t *testing.T) {
	ledger := openLedger(8, nil)
	ledger.AppendNext(signRetention(ledger, 2))
	ledger.AppendNext(ledger.CertifyUpdates(1)...)
	interrupted := &ledger.AppendCutoff().Summaries[0]
	for range 20 {
		ledger.AppendCutoff()
	}
	for _, expected := range []bool{false, true} {
		ledger.AppendNext(ledger.CertifyUpdates(1)...)
		testutil.RequireEqual(t, "expiry", ledger.AppendCutoff().Snapshot.State.HasExpiredBlobs(interrupted), expected)
	}
}

func TestWindowsMatchTheOutcomesAcrossPagesAndRestores(t *testing.T) {
	t.Run("version 2", func(t *testing.T) { checkWindows(t, protocol.Version2, []int{3, 1, 2}) })
	t.Run("version 3", func(t *testing.T) { checkWindows(t, protocol.Version3, []int{3, 1, 1}) })
}

func checkWindows(t *testing.T, version uint64, expectedPageCounts []int) {
	const replayWindow = 4
	random, config := rand.New(rand.NewPCG(1, 2)), testchain.NewConfig(4)
	config.Parameters.ReplayWindow = replayWindow
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version, UnitCount: 4, Config: config}))
	ledger.AppendNext()
	var aggregatedRounds, openedRounds, voidRounds []uint64
	var retention, expectedStart, expectedVoidStart uint64
	findStart := func(rounds []uint64, length uint64) uint64 {
		if length == protocol.RetainForever || uint64(len(rounds)) < length {
			return 0
		}
		return rounds[uint64(len(rounds))-length]
	}
	advanceStarts := func() {
		expectedStart = max(expectedStart, findStart(aggregatedRounds, retention))
		if start := findStart(voidRounds, retention); start > expectedStart {
			expectedVoidStart = max(expectedVoidStart, start)
		}
	}
	pageCounts := map[int]int{}
	for index := range 700 {
		if length, isChanged := map[int]uint64{560: 150, 600: 3, 620: 20}[index]; isChanged {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: length, ModelRounds: length}}))
			retention = length
			advanceStarts()
		}
		current := getRound(ledger)
		openedRounds = append(openedRounds, current.Number)
		hasUpdate := index%3 > 0
		if hasUpdate {
			ledger.AppendNext(ledger.CertifyUpdates(1)...)
		}
		switch cutoffTime := current.Deadline + protocol.Timestamp(random.IntN(3)*20_000); random.IntN(3) {
		case 0:
			ledger.Append(cutoffTime)
		case 1:
			ledger.Append(cutoffTime, ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: current.Number}}))
		default:
			ledger.AppendNext(ledger.CertifyUpdates(3)[1:]...)
			ledger.Append(cutoffTime)
			ledger.AppendNext(ledger.CertifyModel(testchain.DeriveModel(current.Number)))
			aggregatedRounds = append(aggregatedRounds, current.Number)
		}
		snapshot := ledger.Chain.GetSnapshot()
		if findStart(aggregatedRounds, 1) != current.Number && (hasUpdate || version == protocol.Version2) {
			voidRounds = append(voidRounds, current.Number)
		}
		advanceStarts()
		testutil.RequireEqual(t, "first retained void round", snapshot.State.VoidBlobsRetainedFrom, expectedVoidStart)
		testutil.RequireEqual(t, "starts of the windows",
			[]uint64{snapshot.State.BlobsRetainedFrom, snapshot.State.ModelsRetainedFrom, snapshot.State.Round.ReplayStart},
			[]uint64{expectedStart, expectedStart, findStart(openedRounds, replayWindow)})
		ledger.Chain = testutil.RequireValue(chain.Restore(ledger.Network, &snapshot.Header, func(hash protocol.Hash) ([]byte, error) {
			if _, err := protocol.Decode[protocol.VoidRangePage](ledger.Objects[hash]); err == nil {
				pageCounts[index]++
			}
			return ledger.GetObject(hash)
		}))
	}
	testutil.RequireEqual(t, "pages loaded with a retention of forever, 3 and 20", []int{pageCounts[559], pageCounts[619], pageCounts[699]}, expectedPageCounts)
	testutil.RequireEqual(t, "retained aggregated rounds", ledger.Chain.GetSnapshot().CountAggregatedRounds(expectedStart), retention)
}

func TestOnlyAPeriodShorterThanAllBeforeScalesTheRetention(t *testing.T) {
	ledger := openLedger(8, nil)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 10}}))
	for _, step := range []struct {
		period   time.Duration
		expected uint64
	}{{time.Hour, 10}, {10 * time.Second, 10}, {3 * time.Second, 34}, {10 * time.Second, 34}, {3 * time.Second, 34}, {time.Second, 102}} {
		parameters, defaults := ledger.Chain.GetSnapshot().Config.Parameters, protocol.NewParameters(step.period, nil)
		parameters.RoundPeriod, parameters.MinRoundDuration = defaults.RoundPeriod, defaults.MinRoundDuration
		parameters.MinBlockInterval, parameters.MaxClockSkew = defaults.MinBlockInterval, defaults.MaxClockSkew
		ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		testutil.RequireEqual(t, "retention", ledger.AppendCutoff().Snapshot.State.Retention, protocol.Retention{BlobRounds: step.expected})
	}
}

func TestTimeOffsetNeedsFiveOperatorsAndOnlyGrows(t *testing.T) {
	signOffset := func(ledger *testchain.Ledger, offset protocol.Milliseconds) protocol.Entry {
		return ledger.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: offset}})
	}
	ledger, version1Ledger := openLedger(8, nil), openVersion1Ledger()
	requireEntryCode(t, version1Ledger, signOffset(version1Ledger, 5000), protocol.CodeUnsupportedVersion)
	minority := signOffset(ledger, 5000)
	minority.Proposal.Signatures = minority.Proposal.Signatures[:testcommittee.Quorum-1]
	requireEntryCode(t, ledger, minority, protocol.CodeNoQuorum)
	before := getRound(ledger)
	ledger.AppendNext(signOffset(ledger, 5000))
	testutil.RequireEqual(t, "round", getRound(ledger), before)
	for _, offset := range []protocol.Milliseconds{-1, 0, 5000, protocol.Milliseconds(before.Deadline)} {
		requireEntryCode(t, ledger, signOffset(ledger, offset), protocol.CodeInvalidValue)
	}
	testutil.RequireEqual(t, "wall time of the summary", ledger.AppendCutoff().Summaries[0].GetWallTime(), before.Deadline-5000)
}
