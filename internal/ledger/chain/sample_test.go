package chain_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const announcedCount = 10

func openSampledLedger() *testchain.Ledger {
	return openLedger(100, func(p *protocol.Parameters) { p.SampleSize = announcedCount })
}

func listAnnouncedUnits(ledger *testchain.Ledger) (keys []protocol.PublicKey) {
	snapshot := ledger.Chain.GetSnapshot()
	for _, unit := range snapshot.Units.Active {
		if snapshot.State.IsSampledNext(unit.Key) {
			keys = append(keys, unit.Key)
		}
	}
	return keys
}

// requireSample checks the sample of the round that has just opened, also after a restart.
func requireSample(t *testing.T, ledger *testchain.Ledger, expected []protocol.PublicKey) {
	t.Helper()
	snapshot := ledger.Chain.GetSnapshot()
	testutil.RequireEqual(t, "sample", snapshot.Sample, expected)
	restored, err := chain.Restore(ledger.Network, &snapshot.Header, ledger.GetObject)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "restored sample", restored.GetSnapshot().Sample, expected)
}

func TestAnnouncedSampleSurvivesEveryOutcome(t *testing.T) {
	for name, finishRound := range map[string]func(*testchain.Ledger){
		"aggregated": func(ledger *testchain.Ledger) { ledger.AppendRound(announcedCount) },
		"void":       func(ledger *testchain.Ledger) { ledger.AppendCutoff() },
		"skipped":    func(ledger *testchain.Ledger) { ledger.Append(getRound(ledger).Deadline + 3_600_000) },
		"abandoned": func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: getRound(ledger).Number}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := openSampledLedger()
			for range 3 {
				announced := listAnnouncedUnits(ledger)
				testutil.RequireEqual(t, "announced count", len(announced), announcedCount)
				testutil.RequireEqual(t, "announcement repeats the sample", slices.Equal(announced, ledger.Chain.GetSnapshot().Sample), false)
				finishRound(ledger)
				requireSample(t, ledger, announced)
			}
		})
	}
}

func TestRevocationOverridesAnnouncementWithoutASubstitute(t *testing.T) {
	ledger := openSampledLedger()
	announced := listAnnouncedUnits(ledger)
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: announced[:3]}}))
	ledger.AppendCutoff()
	requireSample(t, ledger, announced[3:])
	testutil.RequireEqual(t, "next announced count", len(listAnnouncedUnits(ledger)), announcedCount)
}

func TestKeyChosenForItsScoreCannotEnterAnnouncedSample(t *testing.T) {
	ledger := openSampledLedger()
	announced, key := listAnnouncedUnits(ledger), testchain.DeriveKey("chosen", 0)
	for index := 1; !ledger.Chain.GetSnapshot().State.IsSampledNext(key.GetPublicKey()); index++ {
		key = testchain.DeriveKey("chosen", index)
	}
	ledger.AppendNext(ledger.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: key.GetPublicKey(), Name: "chosen"}}}}))
	ledger.AppendCutoff()
	requireSample(t, ledger, announced)
	requireEntryCode(t, ledger, ledger.CertifyUpdate(key, protocol.Hash{}, []uint64{1}, testchain.FirstQuorum), protocol.CodeNotSampled)
}

func TestLargerSampleSizeKeepsAnnouncedUnits(t *testing.T) {
	ledger := openSampledLedger()
	announced, parameters := listAnnouncedUnits(ledger), ledger.Chain.GetSnapshot().Config.Parameters
	parameters.SampleSize = 3 * announcedCount
	ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	snapshot := ledger.AppendCutoff().Snapshot
	testutil.RequireEqual(t, "sampled count", len(snapshot.Sample), 3*announcedCount)
	testutil.RequireEqual(t, "announced units outside the sample", len(slices.DeleteFunc(announced, snapshot.IsSampled)), 0)
}

func TestConcurrentPreparationOfTheSampleChangesNoBlock(t *testing.T) {
	prepared, unprepared := openSampledLedger(), openSampledLedger()
	var preparations sync.WaitGroup
	defer preparations.Wait()
	preparationCount := 0
	for blockIndex := range 40 {
		appendBlock := func(ledger *testchain.Ledger) *chain.Result {
			if blockIndex%4 == 3 {
				return ledger.AppendCutoff()
			}
			return ledger.AppendNext()
		}
		result, expected := appendBlock(prepared), appendBlock(unprepared)
		if result.PrepareSample != nil {
			preparations.Go(result.PrepareSample)
			preparationCount++
		}
		testutil.RequireEqual(t, "block", result.Snapshot.BlockHash, expected.Snapshot.BlockHash)
		testutil.RequireEqual(t, "sample", result.Snapshot.Sample, expected.Snapshot.Sample)
	}
	testutil.RequireEqual(t, "each round had a preparation", preparationCount >= 10, true)
}
