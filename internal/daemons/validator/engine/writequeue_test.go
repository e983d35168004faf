package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// queueModel executes a WriteQueue. Each write and message carries the number of its step.
type queueModel struct {
	t     *testing.T
	queue WriteQueue
	// The lists hold step numbers: all that were added, and those that have reached each state.
	addedCommits, addedChanges, addedVotes           []uint64
	storedCommits, appendedChanges, confirmedChanges []uint64
	sentVotes                                        []uint64
	finishLedgerWrite, finishVoteLogWrite            func()
}

func (m *queueModel) addStep(number uint64, hasCommit, hasChange bool) {
	vote := &consensus.Message{BlockRequest: &consensus.BlockRequest{Height: number}}
	ready := &Ready{Sends: []Send{{Message: &Message{Consensus: vote}}, {Message: &Message{Heartbeat: &Heartbeat{}}}}}
	if m.addedVotes = append(m.addedVotes, number); hasCommit {
		ready.Commits = []Commit{{Certificate: &protocol.VoteCertificate{Vote: protocol.Vote{Height: number}}}}
		m.addedCommits = append(m.addedCommits, number)
	}
	if hasChange {
		ready.SigningRecord, m.addedChanges = &SigningRecord{AbstainThrough: number}, append(m.addedChanges, number)
	}
	mustWait := hasCommit || hasChange || m.queue.GetLength() > 0
	if immediate := m.queue.AddStep(ready); mustWait && (len(immediate) != 1 || immediate[0].Message.Heartbeat == nil) {
		m.t.Fatalf("step %d sends %d messages at once, expected only its heartbeat", number, len(immediate))
	}
}

// requireCoverage requires that done has every element of added up to number.
func (m *queueModel) requireCoverage(description string, added, done []uint64, number uint64) {
	if len(done) < len(added) && added[len(done)] <= number {
		m.t.Fatalf("step %d advances before the %s of step %d", number, description, added[len(done)])
	}
}

func (m *queueModel) advanceQueue() {
	if commits, _ := m.queue.StartLedgerWrite(); len(commits) > 0 {
		testutil.RequireEqual(m.t, "ledger is idle", m.finishLedgerWrite == nil, true)
		m.finishLedgerWrite = func() {
			for _, commit := range commits {
				m.storedCommits = append(m.storedCommits, commit.Certificate.Vote.Height)
			}
			m.queue.FinishLedgerWrite()
		}
	}
	if changes, isDue := m.queue.StartVoteLogWrite(); isDue {
		testutil.RequireEqual(m.t, "vote log is idle", m.finishVoteLogWrite == nil, true)
		testutil.RequireEqual(m.t, "write is needed", len(changes) > 0 || len(m.confirmedChanges) < len(m.appendedChanges), true)
		for _, change := range changes {
			m.requireCoverage("commit", m.addedCommits, m.storedCommits, change.SigningRecord.AbstainThrough)
		}
		m.finishVoteLogWrite = func() {
			m.confirmedChanges = slices.Clone(m.appendedChanges)
			for _, change := range changes {
				m.appendedChanges = append(m.appendedChanges, change.SigningRecord.AbstainThrough)
			}
			m.queue.FinishVoteLogWrite()
		}
	}
	for _, ready := range m.queue.TakeCompleted() {
		for _, send := range ready.Sends {
			if vote := send.Message.Consensus; vote != nil {
				m.requireCoverage("commit", m.addedCommits, m.storedCommits, vote.BlockRequest.Height)
				m.requireCoverage("confirmation", m.addedChanges, m.confirmedChanges, vote.BlockRequest.Height)
				m.sentVotes = append(m.sentVotes, vote.BlockRequest.Height)
			}
		}
	}
}

func TestWriteQueueReleasesEachStepAfterItsWritesAndAllEarlierOnes(t *testing.T) {
	for seed := range uint64(300) {
		random, m := rand.New(rand.NewPCG(seed, 0)), &queueModel{t: t}
		for number := uint64(1); number <= 60 || m.finishLedgerWrite != nil || m.finishVoteLogWrite != nil; number++ {
			finish := []*func(){&m.finishLedgerWrite, &m.finishVoteLogWrite}[random.IntN(2)]
			if number <= 60 && random.IntN(2) == 0 {
				m.addStep(number, random.IntN(3) == 0, random.IntN(2) == 0)
			} else if *finish != nil {
				(*finish)()
				*finish = nil
			}
			m.advanceQueue()
		}
		if !slices.Equal(m.sentVotes, m.addedVotes) || !slices.Equal(m.storedCommits, m.addedCommits) ||
			!slices.Equal(m.confirmedChanges, m.addedChanges) || m.queue.GetLength() > 0 {
			t.Fatalf("seed %d: idle queue has lost, repeated or reordered an effect: %+v", seed, m)
		}
	}
}
