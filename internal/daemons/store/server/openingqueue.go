package server

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// openingBurst polls end at once. A third of their units come to this store, and keep a link of
	// 1,000 Mbit/s busy for 0.7 s. journal/advance-notice.md explains these limits.
	openingBurst = 240
	// The others end at openingBatch per openingInterval, over twice the rate of such a link, while
	// fewer than maxOpeningBacklog writes of the round wait for the link.
	openingBatch      = 20
	openingInterval   = 25 * time.Millisecond
	maxOpeningBacklog = 40
)

// OpeningQueue tells the sampled units of their round only as fast as the link serves them.
// A unit waits in a parked poll for a quarter of the memory of a download, and asks no further depots.
// All stores use the order of the scores, so the three polls of a unit end at about the same time.
//
// It is safe for concurrent use.
type OpeningQueue struct {
	// StoreKey is the key to which an authorization must be bound.
	StoreKey protocol.PublicKey
	// CountBacklog returns the number of writes of the open round that wait for the link.
	CountBacklog func() int

	mutex sync.Mutex
	// openings holds the polls for the round after each key.
	openings map[uint64]*opening
}

type opening struct {
	// polls is ascending by score.
	polls      []*queuedPoll
	hasStarted bool
}

// queuedPoll is the position of a long poll in an OpeningQueue. A nil one never waits.
type queuedPoll struct {
	queue      *OpeningQueue
	afterRound uint64
	score      protocol.Hash
	released   chan struct{}
}

// authenticateUnit returns the unit that has signed the poll with header, and its score in the sample
// of the round after afterRound.
func (q *OpeningQueue) authenticateUnit(snapshot *chain.Snapshot, header http.Header, afterRound uint64) (unit protocol.PublicKey, score protocol.Hash, isSampled bool) {
	authorization, err := httpapi.ParseHeaderValue[protocol.DownloadAuthorization](httpapi.HeaderSampledUnit, header.Get(httpapi.HeaderSampledUnit))
	if err != nil || authorization.Round != afterRound+1 {
		return unit, score, false
	}
	state, unit := &snapshot.State, authorization.Unit
	seed, isSampled := state.Round.Seed, snapshot.IsSampled(unit)
	if state.Round.Number <= afterRound {
		_, err := snapshot.Units.FindUnit(unit)
		seed, isSampled = state.NextSeed, err == nil && state.IsSampledNext(unit)
	}
	return unit, protocol.ComputeSampleScore(seed, unit), isSampled && authorization.IsValid(snapshot.NetworkID, q.StoreKey)
}

func (o *opening) findPoll(score protocol.Hash) (index int, isFound bool) {
	return slices.BinarySearchFunc(o.polls, score, func(poll *queuedPoll, score protocol.Hash) int { return poll.score.Compare(score) })
}

// addPoll returns a poll that the caller removes. It is nil if the unit has one, because further
// ones would delay other units.
func (q *OpeningQueue) addPoll(afterRound uint64, score protocol.Hash) *queuedPoll {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openings == nil {
		q.openings = map[uint64]*opening{}
	}
	if q.openings[afterRound] == nil {
		q.openings[afterRound] = &opening{}
	}
	current := q.openings[afterRound]
	index, isFound := current.findPoll(score)
	if isFound {
		return nil
	}
	poll := &queuedPoll{queue: q, afterRound: afterRound, score: score, released: make(chan struct{})}
	current.polls = slices.Insert(current.polls, index, poll)
	return poll
}

func (p *queuedPoll) removeFromQueue() {
	if p == nil {
		return
	}
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	if current := p.queue.openings[p.afterRound]; current != nil {
		if index, isFound := current.findPoll(p.score); isFound && current.polls[index] == p {
			current.polls = slices.Delete(current.polls, index, index+1)
		}
		if len(current.polls) == 0 {
			delete(p.queue.openings, p.afterRound)
		}
	}
}

// waitForRelease is called once the round has opened. It also returns when ctx ends.
func (p *queuedPoll) waitForRelease(ctx context.Context) {
	if p == nil || ctx.Err() != nil {
		return
	}
	p.queue.mutex.Lock()
	if current := p.queue.openings[p.afterRound]; current != nil && !current.hasStarted {
		current.hasStarted = true
		p.queue.releasePolls(current, openingBurst)
	}
	p.queue.mutex.Unlock()
	_ = notify.WaitForChannel(ctx, p.released) // A poll that times out gets the head as well.
}

// releasePolls ends the first count polls, and schedules the others. It requires the mutex.
func (q *OpeningQueue) releasePolls(current *opening, count int) {
	count = min(count, len(current.polls))
	for _, poll := range current.polls[:count] {
		close(poll.released)
	}
	if current.polls = current.polls[count:]; len(current.polls) == 0 {
		current.hasStarted = false // A further poll may arrive before the opening is deleted.
		return
	}
	time.AfterFunc(openingInterval, func() {
		count := min(openingBatch, max(0, maxOpeningBacklog-q.CountBacklog()))
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.releasePolls(current, count)
	})
}
