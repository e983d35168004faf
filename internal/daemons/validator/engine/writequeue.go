package engine

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// WriteQueue orders the writes of consecutive Ready values, and holds back the other effects of each
// until its writes and all earlier ones are durable. The engine keeps stepping meanwhile.
//
// The ledger and the vote log each have at most one write in progress, which takes all that is queued for it.
// A Ready passes three stages, in the order of the queue:
//
//  1. Its commits reach the ledger.
//  2. Its signing record reaches the vote log. That follows stage 1, or a power loss could leave a quorum
//     abstaining at a height that none of them has stored.
//  3. The next write of the vote log confirms stage 2, so that damage differs from an interrupted write.
//
// The zero value is empty. It performs no I/O, and is not safe for concurrent use.
type WriteQueue struct {
	steps []*Ready
	// Each count is that of the first steps that have passed a stage, so confirmedCount <= appendedCount <= ledgerCount.
	ledgerCount, appendedCount, confirmedCount int
	// ledgerEnd and appendEnd are the counts after the writes in progress.
	ledgerEnd, appendEnd              int
	isLedgerWriting, isVoteLogWriting bool
}

func (r *Ready) hasWrites() bool { return len(r.Commits) > 0 || r.SigningRecord != nil }

// GetLength returns the number of incomplete steps, of which at most one has no write.
func (q *WriteQueue) GetLength() int { return len(q.steps) }

// AddStep queues ready, and returns those of its messages that depend on no write.
func (q *WriteQueue) AddStep(ready *Ready) (immediate []Send) {
	// The links to new peers exist only once ready is complete.
	if ready.Peers == nil && (ready.hasWrites() || len(q.steps) > 0) {
		ready.Sends = slices.DeleteFunc(ready.Sends, func(send Send) bool {
			isIndependent := send.Message.Consensus == nil && send.Message.RestartResponse == nil
			if isIndependent {
				immediate = append(immediate, send)
			}
			return isIndependent
		})
	}
	if ready.hasWrites() || len(q.steps) == 0 {
		q.steps = append(q.steps, ready)
		return immediate
	}
	last := q.steps[len(q.steps)-1]
	last.Sends, last.Equivocations = append(last.Sends, ready.Sends...), append(last.Equivocations, ready.Equivocations...)
	if last.Status = ready.Status; ready.Peers != nil {
		last.Peers = ready.Peers
	}
	return immediate
}

// skipEmptyStages lets each step pass the stages in which it has no write.
func (q *WriteQueue) skipEmptyStages() {
	for !q.isLedgerWriting && q.ledgerCount < len(q.steps) && len(q.steps[q.ledgerCount].Commits) == 0 {
		q.ledgerCount++
	}
	for q.appendedCount < q.ledgerCount && q.steps[q.appendedCount].SigningRecord == nil {
		q.appendedCount++
	}
	for q.confirmedCount < q.appendedCount && q.steps[q.confirmedCount].SigningRecord == nil {
		q.confirmedCount++
	}
}

// StartLedgerWrite returns the content of one atomic write to Storage, or no commits if none is due.
// The checkpoint may be nil.
func (q *WriteQueue) StartLedgerWrite() (commits []Commit, checkpoint *protocol.SignedCheckpoint) {
	if q.skipEmptyStages(); q.isLedgerWriting || q.ledgerCount == len(q.steps) {
		return nil, nil
	}
	for _, step := range q.steps[q.ledgerCount:] {
		if commits = append(commits, step.Commits...); step.Checkpoint != nil {
			checkpoint = step.Checkpoint
		}
	}
	q.isLedgerWriting, q.ledgerEnd = true, len(q.steps)
	return commits, checkpoint
}

// FinishLedgerWrite records that the result of StartLedgerWrite is durable.
func (q *WriteQueue) FinishLedgerWrite() { q.isLedgerWriting, q.ledgerCount = false, q.ledgerEnd }

// StartVoteLogWrite reports whether a write of the vote log is due. It appends changes, which may be empty,
// and confirms those of the previous write.
func (q *WriteQueue) StartVoteLogWrite() (changes []VoteChange, isDue bool) {
	if q.skipEmptyStages(); q.isVoteLogWriting || q.confirmedCount == q.ledgerCount {
		return nil, false
	}
	for _, step := range q.steps[q.appendedCount:q.ledgerCount] {
		if step.SigningRecord != nil {
			changes = append(changes, VoteChange{SigningRecord: *step.SigningRecord, Records: step.Records})
		}
	}
	q.isVoteLogWriting, q.appendEnd = true, q.ledgerCount
	return changes, true
}

// FinishVoteLogWrite records that the write of StartVoteLogWrite is durable.
func (q *WriteQueue) FinishVoteLogWrite() {
	// During the write, appendedCount has grown only past steps that need no confirmation.
	q.isVoteLogWriting, q.confirmedCount, q.appendedCount = false, q.appendedCount, max(q.appendedCount, q.appendEnd)
}

// TakeCompleted removes and returns the steps whose effects may now take place, in order. The caller passes
// each to Engine.MarkDurable.
func (q *WriteQueue) TakeCompleted() []*Ready {
	q.skipEmptyStages()
	count := q.confirmedCount
	completed := slices.Clone(q.steps[:count])
	q.steps = slices.Delete(q.steps, 0, count)
	for _, position := range []*int{&q.ledgerCount, &q.appendedCount, &q.confirmedCount, &q.ledgerEnd, &q.appendEnd} {
		*position = max(*position-count, 0)
	}
	return completed
}
