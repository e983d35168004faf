package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// newLoadFixture returns a network whose block interval has the default ratio to the view timeout.
func newLoadFixture() *testchain.Fixture {
	const unitCount = 1024
	config := testchain.NewConfig(unitCount)
	parameters := &config.Parameters
	*parameters = getFixtures()[0].Network.Genesis.Config.Parameters
	parameters.RoundPeriod, parameters.SampleSize = 60_000, unitCount
	parameters.MinBlockInterval, parameters.MaxClockSkew = parameters.ViewTimeout*15/100, 2*parameters.ViewTimeout
	return testchain.NewFixture(testchain.Options{UnitCount: unitCount, Config: config})
}

// runBlocks runs for duration, and returns the number of new blocks and of their views.
func (w *world) runBlocks(duration time.Duration) (blockCount, viewCount uint64) {
	height := w.getHeight()
	w.runFor(duration)
	for _, certificate := range w.checker.certificates[height+1:] {
		viewCount += certificate.Vote.View
	}
	return w.getHeight() - height, viewCount
}

func TestSpreadUpdatesShareBlocksWithoutViewChanges(t *testing.T) {
	fixture := newLoadFixture()
	maxBatchDuration := engine.ComputeMaxBatchDuration(&fixture.Network.Genesis.Config.Parameters)
	for seed := range uint64(7) {
		const batchCount = 30
		w := newWorld(seed, fixture)
		startNodes(w.nodes...)
		// In the third quarter of the round, a leader that missed the first block is no longer skipped.
		w.runFor(fixture.Network.Genesis.Config.Parameters.RoundPeriod.ToDuration() / 2)
		w.startWorkload(maxBatchDuration/2, 1)
		w.runFor(2 * viewTimeout)
		blockCount, viewCount := w.runBlocks(batchCount * maxBatchDuration)
		if w.err != nil || blockCount > batchCount || blockCount < batchCount/2 || viewCount != blockCount {
			t.Errorf("seed %d: %d blocks took %d views with error %v, expected %d to %d blocks of one view", seed, blockCount, viewCount, w.err, batchCount/2, batchCount)
		}
	}
}

// Each message and each write takes up to a view timeout, so a block needs about four.
func TestSaturatedValidatorsKeepTheirLongerTimeoutUntilBlocksAreFastAgain(t *testing.T) {
	fixture := newLoadFixture()
	for stoppedCount := range testcommittee.MaxFaultyDepots + 1 {
		runScenarioOnFixture(t, fixture, func(w *world) {
			crashNodes(w.nodes[:stoppedCount]...)
			w.startWorkload(viewTimeout/2, 1)
			w.runFor(4 * viewTimeout)
			w.maxWriteLatency, w.conditions.maxDelay = viewTimeout, viewTimeout
			if blockCount, viewCount := w.runBlocks(100 * viewTimeout); blockCount < 10 {
				w.reportViolation("%d blocks took %d views beside %d stopped depots, expected at least 10 blocks", blockCount, viewCount, stoppedCount)
			}
			w.maxWriteLatency, w.conditions = time.Millisecond, newReliableConditions()
			w.runFor(10 * viewTimeout)
			leader := slices.IndexFunc(w.nodes, func(n *node) bool { return n.engine != nil })
			w.dropProposals(protocol.DepotSet(0).Add(leader))
			for range testcommittee.DepotCount {
				w.commitOneBlock(2 * viewTimeout)
			}
			w.dropProposals(0)
		})
	}
}
