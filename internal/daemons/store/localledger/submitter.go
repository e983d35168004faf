package localledger

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Submitter sends entries to all validators until the local ledger shows them committed or
// obsolete. Each validator has its own queue and connection, so a slow one delays no other.
// Batches to a validator are a fraction of min_block_interval apart, so they grow with the load.
//
// A validator whose request failed gets its entries again at once. The others drop an entry only
// if they lag, so repetitions for them are limited to a small part of the thinnest link.
type Submitter struct {
	ledger *Ledger
	// wakeups signals the sender of each depot that its queue may have entries.
	wakeups   [protocol.MaxDepotCount]chan struct{}
	additions notify.Signal

	mutex   sync.Mutex
	pending map[protocol.Hash]*pendingEntry
	queues  [protocol.MaxDepotCount][]*pendingEntry
	// repeatLimiter limits the repetitions of entries that were delivered.
	repeatLimiter *rate.Limiter
}

type pendingEntry struct {
	id      protocol.Hash
	entry   protocol.Entry
	encoded []byte

	// The submitter's mutex guards the remaining fields.
	queuedFor protocol.DepotSet
	// deliveredTo holds the depots that were sent the entry and have failed no request since.
	deliveredTo protocol.DepotSet
	// resendTime is that of the next check. No depot of deliveredTo gets a copy before repeatTime.
	resendTime, repeatTime time.Time
	sendCount              int
}

// NewSubmitter returns a submitter that sends with the key and the stack of ledger.
func NewSubmitter(ledger *Ledger) *Submitter {
	s := &Submitter{ledger: ledger, pending: map[protocol.Hash]*pendingEntry{}, repeatLimiter: rate.NewLimiter(repeatBytesPerSecond, repeatBurstSize)}
	for depotIndex := range s.wakeups {
		s.wakeups[depotIndex] = make(chan struct{}, 1)
	}
	promauto.With(ledger.options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fedledger_mirror_pending_entries", Help: "Submitted entries that are not yet committed.",
	}, func() float64 { return float64(s.CountPending()) })
	return s
}

// CountPending returns the number of entries that are still being repeated.
func (s *Submitter) CountPending() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.pending)
}

// computeEntryID is equal for updates and proposals that differ only in who attested or signed them. A store makes
// a second model certificate only when the store keys change, which may invalidate the first.
func computeEntryID(entry *protocol.Entry) protocol.Hash {
	switch {
	case entry.Update != nil:
		return protocol.HashValue(&entry.Update.Envelope.Envelope)
	case entry.Proposal != nil:
		return protocol.HashValue(&entry.Proposal.Proposal)
	case entry.Evaluation != nil:
		return protocol.HashValue(&entry.Evaluation.Evaluation)
	default:
		return protocol.HashValue(entry.Model)
	}
}

// Submit queues an entry that the caller has verified, unless an equivalent one is pending.
// It does not block. It fails with protocol.CodeOverloaded if the signers of a proposal
// have too many pending, and refuses a proposal while the roster lacks the key of the store.
func (s *Submitter) Submit(entry protocol.Entry) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	if key := s.ledger.options.Key.GetPublicKey(); entry.Proposal != nil && !slices.Contains(s.ledger.GetLatestSnapshot().StoreKeys.ListKeys(), key) {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "validators accept no proposal from this store, because the roster lacks its key %s", key)
	}
	added := &pendingEntry{id: computeEntryID(&entry), entry: entry, encoded: protocol.Encode(&entry)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending[added.id] != nil {
		return nil
	}
	if entry.Proposal != nil && s.countCompetingProposals(entry.Proposal) >= maxProposalsPerAuthority {
		return protocol.Errorf(protocol.CodeOverloaded, "%d proposals of the same signers are already pending", maxProposalsPerAuthority)
	}
	s.pending[added.id] = added
	s.enqueueEntry(added)
	s.additions.Broadcast()
	return nil
}

// getAuthority returns the key that signed proposal alone, or the zero key for a quorum.
func getAuthority(proposal *protocol.SignedProposal) protocol.PublicKey {
	if len(proposal.Signatures) == 1 {
		return proposal.Signatures[0].Key
	}
	return protocol.PublicKey{}
}

// countCompetingProposals ignores lower sequence numbers than that of the verified proposal
// added. Those have committed, and stay pending only until their next resend time.
func (s *Submitter) countCompetingProposals(added *protocol.SignedProposal) (count int) {
	for _, pending := range s.pending {
		proposal := pending.entry.Proposal
		if proposal != nil && getAuthority(proposal) == getAuthority(added) && proposal.Proposal.Sequence >= added.Proposal.Sequence {
			count++
		}
	}
	return count
}

// enqueueEntry requires the mutex. Delays use the monotonic clock, not the clock of the daemon.
func (s *Submitter) enqueueEntry(pending *pendingEntry) {
	batchDuration := engine.ComputeMaxBatchDuration(&s.ledger.GetSnapshot().Config.Parameters)
	pending.resendTime = time.Now().Add(batchDuration + resendBackoff.GetDelay(pending.sendCount))
	pending.sendCount++
	recipients := s.ledger.GetLatestSnapshot().GetCommittee().GetMembers() &^ pending.queuedFor
	// repeatTime alone spaces the copies of a large proposal, which would otherwise never fit the burst.
	if recipients&pending.deliveredTo != 0 && (time.Now().Before(pending.repeatTime) ||
		!s.repeatLimiter.AllowN(time.Now(), min(len(pending.encoded), engine.MaxSmallMessageSize))) {
		recipients &^= pending.deliveredTo
	} else if recipients&pending.deliveredTo != 0 || pending.sendCount == 1 {
		pending.repeatTime = time.Now().Add(time.Duration(min(pending.sendCount, maxTransferTimesPerRepeat)) * engine.ComputeTransferTime(len(pending.encoded)))
	}
	for depotIndex := range recipients.All() {
		s.queues[depotIndex] = append(s.queues[depotIndex], pending)
		notify.Wake(s.wakeups[depotIndex])
	}
	pending.queuedFor |= recipients
}

// forgetDeliveries runs after a failed request, because the validator may have restarted.
func (s *Submitter) forgetDeliveries(depotIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, pending := range s.pending {
		pending.deliveredTo = pending.deliveredTo.Remove(depotIndex)
	}
}

// Run sends entries until ctx is done.
func (s *Submitter) Run(ctx context.Context) error {
	client := s.ledger.newClient()
	defer client.Close()
	var senders sync.WaitGroup
	defer senders.Wait()
	for depotIndex := range protocol.MaxDepotCount {
		senders.Go(func() { s.sendQueue(ctx, client, depotIndex) })
	}
	for ctx.Err() == nil {
		if added := s.additions.Watch(); s.CountPending() == 0 {
			_ = notify.WaitForChannel(ctx, added) // The next wait checks ctx.
		}
		if notify.WaitForDuration(ctx, resendCheckInterval) == nil {
			s.resendEntries()
		}
	}
	return nil
}

// resendEntries checks entries outside the mutex, because a proposal has signatures to verify.
func (s *Submitter) resendEntries() {
	for _, pending := range s.listDueEntries() {
		isObsolete := s.isObsolete(&pending.entry)
		s.mutex.Lock()
		if isObsolete {
			delete(s.pending, pending.id)
		} else {
			s.enqueueEntry(pending)
		}
		s.mutex.Unlock()
	}
}

func (s *Submitter) listDueEntries() (due []*pendingEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, pending := range s.pending {
		if !now.Before(pending.resendTime) {
			due = append(due, pending)
		}
		// The copies of a large entry are far apart. An open request shows a restart of the validator meanwhile.
		if len(pending.encoded) > engine.MaxSmallMessageSize {
			for depotIndex := range pending.deliveredTo.All() {
				notify.Wake(s.wakeups[depotIndex])
			}
		}
	}
	return due
}

// isObsolete reports whether entry is committed or can no longer commit.
func (s *Submitter) isObsolete(entry *protocol.Entry) bool {
	snapshot := s.ledger.GetSnapshot()
	switch {
	case entry.Update != nil:
		id := getUpdateID(entry.Update)
		return snapshot.State.Round.IsClosed(id.round) || s.ledger.FindUpdate(id.round, id.unit) != nil
	case entry.Model != nil:
		round := &snapshot.SelectTask(entry.Model.Statement.Task).State.Round // This store has computed the model.
		return entry.Model.Statement.Round < round.Number || round.Phase == protocol.PhaseFinished ||
			entry.Model.VerifySignatures(snapshot.NetworkID, snapshot.StoreKeys) != nil
	case entry.Evaluation != nil:
		return s.ledger.GetLatestSnapshot().CheckEvaluation(&entry.Evaluation.Evaluation) != nil
	default:
		return s.ledger.CheckProposal(entry.Proposal) != nil
	}
}

// CheckProposal checks that proposal could commit in the next block.
func (l *Ledger) CheckProposal(proposal *protocol.SignedProposal) error {
	err := l.GetLatestSnapshot().CheckProposal(proposal, protocol.NewTimestamp(l.GetLedgerTime()))
	if err == nil && l.options.OnValidProposal != nil {
		l.options.OnValidProposal(&proposal.Proposal.Action)
	}
	return err
}

// sendQueue drops the batches of a failed request; resendEntries queues their entries again.
func (s *Submitter) sendQueue(ctx context.Context, client *httpclient.Client, depotIndex int) {
	for nextTime := (time.Time{}); notify.WaitForChannel(ctx, s.wakeups[depotIndex]) == nil && notify.WaitForDuration(ctx, time.Until(nextTime)) == nil; {
		// The total timeout keeps a validator that reads slowly from pinning a growing queue.
		requestContext, cancel := context.WithTimeout(ctx, submitTimeout)
		bodyContext, endBody := context.WithTimeout(requestContext, submissionDuration)
		body := &submissionBody{submitter: s, depotIndex: depotIndex, ctx: bodyContext}
		notify.Wake(s.wakeups[depotIndex])
		request := httpclient.Request{Method: http.MethodPost, Path: httpapi.PathEntries, Body: body}
		_, err := client.Fetch(requestContext, getValidatorTarget(&s.ledger.GetLatestSnapshot().Roster[depotIndex]), request, httpapi.MaxProofSize)
		if err != nil || bodyContext.Err() == nil {
			s.ledger.options.Logger.Debug("submission failed or ended early", "depot", depotIndex, "error", err)
			s.takeBatch(depotIndex) // The queue of a dead validator would grow.
			s.forgetDeliveries(depotIndex)
			nextTime = time.Now().Add(reconnectDelay)
		}
		endBody()
		cancel()
	}
}

// submissionBody streams the batches of one queue until ctx ends. A spread update then costs each
// validator one read instead of a request.
type submissionBody struct {
	submitter  *Submitter
	depotIndex int
	ctx        context.Context
	unread     bytes.Reader
	nextTime   time.Time
}

func (b *submissionBody) Read(buffer []byte) (int, error) {
	for s := b.submitter; b.unread.Len() == 0; {
		if notify.WaitForDuration(b.ctx, time.Until(b.nextTime)) != nil || notify.WaitForChannel(b.ctx, s.wakeups[b.depotIndex]) != nil {
			return 0, io.EOF
		}
		b.unread.Reset(s.takeBatch(b.depotIndex))
		b.nextTime = time.Now().Add(s.ledger.GetSnapshot().Config.Parameters.MinBlockInterval.ToDuration() / batchesPerBlockInterval)
	}
	return b.unread.Read(buffer)
}

// takeBatch removes entries from a queue, and returns the frames of those still pending.
func (s *Submitter) takeBatch(depotIndex int) (batch []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[depotIndex]
	for len(queue) > 0 && len(batch) < maxBatchSize {
		pending := queue[0]
		queue[0], queue = nil, queue[1:]
		pending.queuedFor = pending.queuedFor.Remove(depotIndex)
		if s.pending[pending.id] == pending {
			batch = protocol.AppendFrame(batch, pending.encoded)
			pending.deliveredTo = pending.deliveredTo.Add(depotIndex)
		}
	}
	s.queues[depotIndex] = queue
	if len(queue) > 0 {
		notify.Wake(s.wakeups[depotIndex])
	}
	return batch
}
