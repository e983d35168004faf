package e2e

import (
	"runtime"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

func TestRoundIsVoidWith499UpdatesAndAggregatedWith500(t *testing.T) {
	const minUpdates = 500
	options := networkOptions{unitCount: minUpdates, sampleSize: minUpdates, minUpdates: minUpdates}
	options.period = 4*time.Second + 20*time.Second/time.Duration(runtime.GOMAXPROCS(0))
	n := startNetwork(t, options)
	runRound := func(updateCount int) (*protocol.Round, *protocol.Summary) {
		round, receipts := n.saveUpdates(n.unitKeys[:updateCount])
		return round, n.checkOutcome(round, receipts)
	}
	round, summary := runRound(minUpdates - 1)
	if summary.Reason != protocol.ReasonTooFewUpdates || summary.CommittedCount != 499 || summary.Model != round.BaseModel {
		t.Errorf("summary is %+v, expected a void round of 499 updates that keeps the model", summary)
	}
	round, summary = runRound(minUpdates)
	if summary.Outcome != protocol.OutcomeAggregated || summary.IncludedCount != 500 || summary.Model == round.BaseModel {
		t.Errorf("summary is %+v, expected a new model from 500 updates", summary)
	}
	n.requireAudit()
}
