//go:build external

package differential

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// drawDelayEntry returns any entry, or one that announces or ends a delay.
func (m *blockMutator) drawDelayEntry(time protocol.Timestamp) protocol.Entry {
	task := m.SelectTask(drawElement(m.random, m.Chain.GetSnapshot().ListTaskNames()))
	switch kind := m.random.IntN(8); {
	case kind == 0 && task.GetView().State.Delay.IsStart():
		return task.SignTaskStatus(protocol.TaskPaused)
	case kind < 4:
		return m.DrawTaskProposal(m.random, func(*protocol.Config) protocol.ModelHashes {
			return testchain.DeriveModel(1000 + m.random.Uint64N(3))
		})
	default:
		return m.drawEntry(time)
	}
}

// The chain that is restored at the last opening must accept each block too.
func TestExternalAuditorsAgreeOnDelaysBesideDepotChangesAndEvaluators(t *testing.T) {
	const stepCount = 250
	for seed := range *mutationSeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := testchain.Options{UnitCount: 40, Config: testchain.NewConfig(8), DepotCount: 5 + int(seed%3)}
			m := &blockMutator{History: testhistory.New(options), hasTasks: true, random: rand.New(rand.NewPCG(seed, 2))}
			m.DrawsDelays = true
			m.AddKeys(delegateKey)
			delegation := protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 2}
			m.AppendRound(testhistory.Round{IsEmpty: true, Proposals: []protocol.Action{{SetDelegate: &delegation}}})
			var restored *chain.Chain
			dueCount := 0
			for step := range stepCount {
				m.hasDepotChanges, m.hasEvaluators = step%8 < 5, step%8 == 7
				parent, time := m.Chain.GetSnapshot(), m.drawTime()
				if parent.State.Round.OpenHeight == parent.Header.Height {
					restored = testutil.RequireValue(chain.Restore(m.Network, &parent.Header, m.GetObject))
				}
				m.addRandomTrial()
				entries := []protocol.Entry{m.drawDelayEntry(time), m.drawDelayEntry(time), m.drawEntry(time)}
				result := m.Append(time, m.BuildNext(time, entries...).Block.Entries...)
				restored.Commit(testutil.RequireValue(restored.Verify(result.Block, chain.TrustEntrySignatures)))
				for _, task := range parent.ListTasks() {
					if delay := task.State.Delay; delay.Rounds > 0 && delay.RemainingRounds == 0 && result.HasOpenedRound {
						dueCount++
					}
				}
			}
			t.Logf("%d due changes, last change of depots in round %d, verdicts %v", dueCount,
				m.Chain.GetSnapshot().Governance.DepotChangeRound, m.compareVerdicts(t))
			if dueCount == 0 {
				t.Error("no delayed change was due")
			}
		})
	}
}

func TestExternalAuditorsRefuseDelaysBeforeVersion5(t *testing.T) {
	for version := uint64(protocol.Version1); version < protocol.Version5; version++ {
		history := testhistory.New(testchain.Options{UnitCount: 20, Config: testchain.NewConfig(8), Version: version})
		m := &blockMutator{History: history, random: rand.New(rand.NewPCG(version, 3))}
		m.AppendRound(testhistory.Round{IsEmpty: true})
		replacement := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *m.GetView().Config}}
		time := m.Chain.GetSnapshot().Header.Time + 1
		valid := *m.BuildNext(time, m.SignProposal(replacement)).Block
		testutil.RequireEqual(t, "entries of the block without a delay", len(valid.Entries), 1)
		m.addTrial(valid)
		wrongState := valid
		wrongState.Header.State = protocol.Hash{}
		m.addTrial(wrongState)
		for _, entry := range []protocol.Entry{
			m.SignDelayedProposal(replacement, 1),
			m.SignProposal(protocol.Action{CancelReplacement: &protocol.CancelReplacement{}}),
		} {
			for _, proposalVersion := range []uint64{version, protocol.Version5} {
				signed := protocol.Entry{Proposal: new(*entry.Proposal)}
				signed.Proposal.Proposal.Version = proposalVersion
				m.RenewSignatures(&signed)
				m.addTrial(protocol.Block{Header: valid.Header, Entries: []protocol.Entry{signed}})
			}
		}
		testutil.RequireEqual(t, fmt.Sprint("refused entries in version ", version), m.compareVerdicts(t)[verdictEntry], 4)
	}
}
