package simulation

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// Two validators that equivocated restart with honest software, and take their conflicting votes
// for proof of an old disk. Forcing one of them adds no third fault.
func TestFormerEquivocatorsAndAWipedValidatorStallUntilAnEquivocatorIsOverridden(t *testing.T) {
	runScenario(t, func(w *world) {
		equivocators := w.nodes[:testcommittee.MaxFaultyDepots]
		w.runFor(viewTimeout / 4)
		for _, n := range equivocators {
			n.role = roleScripted
			hostile := &attacker{node: n}
			vote := hostile.signVote(protocol.Vote{Type: protocol.VotePrepare, Height: w.getHeight() + 1, View: 1, Block: protocol.Hash{1}})
			for _, recipient := range w.nodes[testcommittee.MaxFaultyDepots:] {
				recipient.engine.Receive(recipient.readClocks(), n.key.GetPublicKey(), &engine.Message{Consensus: &consensus.Message{Vote: vote}})
			}
		}
		crashNodes(equivocators...)
		startNodes(equivocators...)
		w.runUntil("both equivocators discard their records", viewTimeout, func() bool { return !slices.ContainsFunc(equivocators, w.isRecovered) })
		wipeNodes(w.nodes[2])
		w.requireStall(3 * viewTimeout)
		crashNodes(equivocators[0])
		equivocators[0].disk.signingRecord = engine.SigningRecord{IsComplete: true, IncompleteThrough: w.getHeight() + 2}
		startNodes(equivocators[0])
		w.startWorkload(viewTimeout/2, 1)
	})
}

func TestHostileLeadersCannotDisplaceTheSeedOfAnHonestDepot(t *testing.T) {
	checkHonestSeeds(t, protocol.LatestVersion)
}

func TestHostileLeadersCannotDisplaceTheSeedOfAnHonestDepotInVersion3(t *testing.T) {
	checkHonestSeeds(t, protocol.Version3)
}

func checkHonestSeeds(t *testing.T, version uint64) {
	const period = 8 * engine.IdleBlockInterval
	config := getFixtures()[0].Network.Genesis.Config
	config.Parameters.RoundPeriod = protocol.NewMilliseconds(period)
	fixture := testchain.NewFixture(testchain.Options{Version: version, UnitCount: unitCount, Config: &config})
	runScenarioOnFixture(t, fixture, func(w *world) {
		for _, depotIndex := range w.random.Perm(testcommittee.DepotCount)[:testcommittee.MaxFaultyDepots] {
			n := w.nodes[depotIndex]
			n.role, n.attacker = roleScripted, &attacker{node: n, attacks: attackSet(w.random.Uint32()) &^ attackNeverCommit}
		}
		w.startWorkload(period/6, 0.5)
		w.runUntil("each depot has been first", (testcommittee.DepotCount+1)*period, func() bool {
			return w.checker.getSnapshot().State.Round.Number > testcommittee.DepotCount
		})
		for height := 2; height < len(w.checker.results); height++ {
			finished, result := w.checker.results[height-1].Snapshot.State.Round, w.checker.results[height]
			eligible := slices.Collect((testcommittee.AllDepots &^ w.checker.results[height-1].Snapshot.State.DemotedDepots).All())
			first := w.nodes[eligible[finished.Number%uint64(len(eligible))]]
			if !result.HasOpenedRound || first.role != roleHonest {
				continue
			}
			input := w.checker.results[height-1].Snapshot.State.NextSeed
			expected, err := protocol.VerifySeed(first.key.GetVRFKey(), fixture.Network.ID, input, first.key.ProveSeed(fixture.Network.ID, input))
			if actual := result.Snapshot.State.NextSeed; err != nil || actual != expected {
				w.reportViolation("seed after round %d is %s, expected %s of depot %d", finished.Number, actual, expected, first.depotIndex)
			}
		}
	})
}
