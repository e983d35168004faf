//go:build external

package differential

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The archives start in the middle of the history, with a roster that may have vacant slots and a pending change.
func TestExternalAuditorsFollowChangesOfDepots(t *testing.T) {
	for seed := range *historyCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := testhistory.NewRandomDepotHistory(seed, 20)
			url, lastRound := history.StartServer(t, nil), history.Summaries[len(history.Summaries)-1].Round
			testutil.RequireEqual(t, "summary count",
				len(compareAuditors(t, history, url, url, audit.Options{})), len(history.Summaries))
			writeArchive, directory := audit.Export, t.TempDir()
			if seed%2 == 0 {
				writeArchive = audit.FollowExport
			}
			selection := audit.Options{FirstRound: lastRound / 2, LastRound: lastRound}
			testutil.RequireValue(writeArchive(t.Context(), openReader(t, history, url), directory, selection))
			archiveURL, _ := serveDirectory(t, directory)
			compareAuditors(t, history, archiveURL, archiveURL, audit.Options{IsArchive: true})
			if snapshot := history.Chain.GetSnapshot(); snapshot.Governance.DepotChangeRound < selection.FirstRound {
				t.Errorf("the last change follows round %d", snapshot.Governance.DepotChangeRound)
			}
		})
	}
}

// Depots change in the same blocks as tasks, evaluators and parameters.
func TestExternalAuditorsRefuseTheSameBlocksAroundChangesOfDepots(t *testing.T) {
	for seed := range *mutationSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := testchain.NewConfig(3)
			config.Parameters.MinUpdates, config.Parameters.ReleaseInterval = 1, 2
			options := testchain.Options{DepotCount: []int{4, 6, 7, 10, 15}[seed%5], UnitCount: 30, Config: config}
			m := &blockMutator{History: testhistory.New(options), hasTasks: true, random: rand.New(rand.NewPCG(seed, 9))}
			m.AddKeys(delegateKey)
			delegate := &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 2}
			m.AppendRound(testhistory.Round{IsEmpty: true, Proposals: []protocol.Action{{SetDelegate: delegate}}})
			drawKinds := func() { m.hasDepotChanges, m.hasEvaluators = m.random.IntN(3) > 0, m.random.IntN(8) == 0 }
			for step := range 200 {
				for range 5 {
					drawKinds()
					m.addRandomTrial()
				}
				time, entries := m.drawTime(), make([]protocol.Entry, 6)
				for index := range entries {
					drawKinds()
					entries[index] = m.drawEntry(time)
				}
				if snapshot := m.Chain.GetSnapshot(); snapshot.Governance.DepotChange != nil && step%8 == 0 {
					missing := snapshot.GetPeerRoster().GetCommittee().GetMembers() &^ snapshot.Governance.DepotChange.Supporters
					for depotIndex := range missing.All() { // Single supports seldom reach a quorum within one round.
						entries = append(entries, m.SignDepotChangeSupport(depotIndex))
					}
				}
				if result := m.Append(time, m.BuildNext(time, entries...).Block.Entries...); result.HasOpenedRound {
					testutil.RequireValue(chain.Restore(m.Network, &result.Block.Header, m.GetObject))
				}
			}
			m.compareVerdicts(t)
			if m.Chain.GetSnapshot().Governance.DepotChangeRound == 0 {
				t.Error("no change of depots took effect")
			}
		})
	}
}

func TestExternalAuditorsRefuseChangesOfDepotsBeforeVersion5(t *testing.T) {
	for version := uint64(protocol.Version1); version < protocol.Version5; version++ {
		m := &blockMutator{History: testhistory.New(testchain.Options{Version: version, UnitCount: 12}),
			random: rand.New(rand.NewPCG(version, 1))}
		m.AppendRounds(1)
		for _, entry := range []protocol.Entry{m.SignDepotAddition("added"), m.SignDepotRemoval("depot-0")} {
			for _, entry.Proposal.Proposal.Version = range []uint64{version, protocol.Version5} {
				m.RenewSignatures(&entry)
				block := *m.BuildNext(m.Chain.GetSnapshot().Header.Time + 1).Block
				block.Entries = []protocol.Entry{entry}
				m.addTrial(block)
				if trial := m.trials[len(m.trials)-1]; trial.verdict != verdictEntry {
					t.Errorf("version %d has the verdict %s for %+v", version, trial.verdict, entry.Proposal.Proposal)
				}
			}
		}
		block := *m.BuildNext(m.Chain.GetSnapshot().Header.Time + 1).Block // compareVerdicts requires each verdict.
		m.addTrial(block)
		block.Header.State = protocol.Hash{}
		m.addTrial(block)
		m.compareVerdicts(t)
	}
}

func TestExternalAuditorsFollowATenureThatStartsAsTheToleranceFalls(t *testing.T) {
	t.Parallel()
	history := testhistory.New(testchain.Options{UnitCount: 16, Config: testchain.NewConfig(4)})
	history.AppendRounds(1)
	parameters := history.Chain.GetSnapshot().Config.Parameters
	parameters.Tenure = 4
	history.AppendNext(history.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	history.AppendDepotChange(history.SignDepotRemoval("depot-6"))
	history.AppendRounds(3)
	testutil.RequireEqual(t, "f", history.Chain.GetSnapshot().GetCommittee().GetMaxFaultyCount(), 1)
	url := history.StartServer(t, nil)
	testutil.RequireEqual(t, "summary count",
		len(compareAuditors(t, history, url, url, audit.Options{})), len(history.Summaries))
}
