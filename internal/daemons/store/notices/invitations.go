package notices

import (
	"cmp"
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// sample holds the tokens of the units of one round.
type sample struct {
	byInvitationToken map[notice.Nonce]*invitee
	// handshakeTokens holds those that no hello has redeemed.
	handshakeTokens map[notice.Nonce]struct{}
	isOpened        bool
	// waiting holds the units that have sent a request before the opening, oldest first.
	waiting []*invitee
	// Of the entryCount entries that wait for the opening or follow it, takenCount have left the queue.
	entryCount, takenCount int
}

// invitee is one sampled unit. It enters the queue for an early invitation, at the opening, and for each renewal.
type invitee struct {
	sample *sample
	tokens *notice.Tokens
	// request has the highest sequence, and has no Request before the first.
	request receivedRequest
	isEarly bool
	status  notice.InvitationStatus
	// entryIndex is the sample's entryCount before the latest entry of this unit.
	entryIndex, renewalCount int
}

func (u *invitee) getPosition() int { return max(0, u.entryIndex-u.sample.takenCount) }

// invitationQueue orders the units that wait for an invitation. Only a token gets an entry, so no flood lengthens it.
type invitationQueue struct {
	queued notify.Signal
	// exchangeCount samples have running key exchanges. While it is positive, it has the effect of isAnnouncing.
	exchangeCount atomic.Int32

	mutex sync.Mutex
	// samples holds the opened and the announced one. Either may be nil.
	samples [2]*sample
	queue   []*invitee
	// isAnnouncing holds from an opening until the cached secrets have their tokens. A unit repeats a request that gets
	// no response meanwhile, whereas notice.StatusUnknown would cost a long poll.
	isAnnouncing bool
	// takenCount invitations have needed busyDuration. Both halve at each opening.
	takenCount   int
	busyDuration time.Duration
}

// estimateDelay returns the time that the entries in front of unit take once their round is open.
func (q *invitationQueue) estimateDelay(unit *invitee) time.Duration {
	return q.busyDuration / time.Duration(1+q.takenCount) * time.Duration(unit.getPosition())
}

func (q *invitationQueue) newInvitation(unit *invitee) *notice.Invitation {
	delay := max(q.estimateDelay(unit), min(time.Duration(unit.getPosition())*resendSpacing, maxResendSpacing))
	milliseconds := uint16(min(delay.Milliseconds(), math.MaxUint16))
	return unit.tokens.NewInvitation(unit.status, unit.request.Sequence, milliseconds)
}

// AnnounceSample computes the tokens of units for the round that opens next. A unit whose secret is not cached has none
// until exchangeKeys reaches it. That continues after the opening, until the next one or the end of its context.
func (s *Service) AnnounceSample(seed protocol.Hash, units []protocol.PublicKey) (exchangeKeys func(context.Context)) {
	q := &s.invitations
	announced := &sample{byInvitationToken: map[notice.Nonce]*invitee{}, handshakeTokens: map[notice.Nonce]struct{}{}}
	q.mutex.Lock()
	q.samples[1] = announced
	q.mutex.Unlock()
	var uncached []protocol.PublicKey
	for _, unit := range units {
		if secret, isCached := s.secrets.Get(unit); isCached {
			q.addTokens(announced, secret.DeriveTokens(s.options.NetworkID, seed))
		} else {
			uncached = append(uncached, unit)
		}
	}
	q.mutex.Lock()
	q.isAnnouncing = false
	q.mutex.Unlock()
	return func(ctx context.Context) {
		q.exchangeCount.Add(1)
		defer q.exchangeCount.Add(-1)
		for batch := range slices.Chunk(uncached, keyExchangesPerAdmission) {
			if cmp.Or(ctx.Err(), s.options.AdmitKeyExchanges(ctx)) != nil || !q.hasSample(announced) {
				return
			}
			for _, unit := range batch {
				secret, isCached := s.secrets.Get(unit) // The exchanges of the other sample may have added it.
				if !isCached {
					secret = notice.ComputeSecret(s.options.Key, unit)
					s.secrets.Add(unit, secret)
				}
				q.addTokens(announced, secret.DeriveTokens(s.options.NetworkID, seed))
			}
		}
	}
}

func (q *invitationQueue) hasSample(announced *sample) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Contains(q.samples[:], announced)
}

// addTokens ignores nil.
func (q *invitationQueue) addTokens(announced *sample, tokens *notice.Tokens) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if tokens != nil {
		announced.byInvitationToken[tokens.Invitation] = &invitee{sample: announced, tokens: tokens}
		for _, token := range tokens.Handshakes {
			announced.handshakeTokens[token] = struct{}{}
		}
	}
}

// OpenRound queues the units of the announced sample. Options.GetHead must already return a head of their round, and
// AnnounceSample must follow.
func (s *Service) OpenRound() {
	q := &s.invitations
	defer q.queued.Broadcast()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenCount, q.busyDuration, q.isAnnouncing = q.takenCount/2, q.busyDuration/2, true
	if q.samples = [2]*sample{q.samples[1]}; q.samples[0] != nil {
		q.samples[0].isOpened, q.queue = true, append(q.queue, q.samples[0].waiting...)
	}
}

// RedeemToken reports whether token is an unused handshake token of the opened or the announced sample.
func (s *Service) RedeemToken(token notice.Nonce) bool {
	s.invitations.mutex.Lock()
	defer s.invitations.mutex.Unlock()
	for _, known := range s.invitations.samples {
		if known == nil {
			continue
		} else if _, isUnused := known.handshakeTokens[token]; isUnused {
			delete(known.handshakeTokens, token)
			return true
		}
	}
	return false
}

// findInvitee returns nil for an unknown nonce. The caller holds q.mutex.
func (q *invitationQueue) findInvitee(nonce notice.Nonce) *invitee {
	for _, known := range q.samples {
		if known != nil && known.byInvitationToken[nonce] != nil {
			return known.byInvitationToken[nonce]
		}
	}
	return nil
}

func (q *invitationQueue) findTokens(nonce notice.Nonce) *notice.Tokens {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return cmp.Or(q.findInvitee(nonce), &invitee{}).tokens
}

// addRequest returns the immediate response to request, or nil. A forged or replayed one changes nothing.
func (q *invitationQueue) addRequest(request receivedRequest) *notice.Invitation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if unit := q.findInvitee(request.Nonce); unit != nil {
		if !unit.tokens.IsAuthenticRequest(request.Request) {
			return nil
		} else if unit.request.Request == nil || request.Sequence > unit.request.Sequence {
			q.updateInvitee(unit, request)
		}
		return q.newInvitation(unit)
	}
	if q.isAnnouncing || q.exchangeCount.Load() > 0 {
		return nil
	}
	return &notice.Invitation{Nonce: request.Nonce, Status: notice.StatusUnknown}
}

func (q *invitationQueue) updateInvitee(unit *invitee, request receivedRequest) {
	known, isEarly := unit.sample, request.Kind == notice.KindEarlyInvitation
	needsEntry := unit.request.Request == nil
	isRenewal := request.Kind == notice.KindRenewedInvitation && unit.status != notice.StatusQueued
	if isRenewal && unit.renewalCount < maxRenewals {
		needsEntry, unit.status, unit.renewalCount = true, notice.StatusQueued, unit.renewalCount+1
	}
	if needsEntry {
		unit.entryIndex, known.entryCount = known.entryCount, known.entryCount+1
	}
	if needsEntry && !known.isOpened {
		known.waiting = append(known.waiting, unit)
	}
	if needsEntry && known.isOpened || !known.isOpened && isEarly && !unit.isEarly {
		q.queue = append(q.queue, unit)
		q.queued.Broadcast()
	}
	unit.request, unit.isEarly = request, unit.isEarly || isEarly
}

func (q *invitationQueue) hasInvitees() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.queue) > 0
}

// takeInvitees returns the next invitations. Their admission took delay. A unit waits for the opening instead of
// connecting early, unless the store hasRoom for the connection and will serve it soon.
//
// If the opened round isOver, its units have checked in by themselves, and their invitations would only delay the
// publication. They get their status at their next request.
func (q *invitationQueue) takeInvitees(maxCount int, delay time.Duration, hasRoom, isOver bool,
) map[*notice.Invitation]receivedRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := map[*notice.Invitation]receivedRequest{}
	for q.busyDuration += delay; len(q.queue) > 0 && len(taken) < maxCount; q.queue = q.queue[1:] {
		unit, status := q.queue[0], notice.StatusConnect
		if unit.sample.isOpened {
			status, unit.sample.takenCount = notice.StatusOpened, unit.sample.takenCount+1
		}
		isDue := unit.sample.isOpened || hasRoom && q.estimateDelay(unit) < maxEarlyInvitationDelay
		if isDue && unit.status == notice.StatusQueued {
			if unit.status = status; !isOver || !unit.sample.isOpened {
				taken[q.newInvitation(unit)], q.takenCount = unit.request, q.takenCount+1
			}
		}
	}
	return taken
}

func (s *Service) sendInvitations(ctx context.Context, socket net.PacketConn) {
	for s.invitations.queued.WaitUntil(ctx, s.invitations.hasInvitees) == nil && ctx.Err() == nil {
		startTime := time.Now()
		unitCount := s.options.AdmitInvitations(ctx)
		delay, head := time.Since(startTime), s.options.GetHead()
		isOver := head != nil && head.Last.Header.Time >= head.Last.State.Round.Deadline
		taken := s.invitations.takeInvitees(unitCount, delay, s.options.HasSpareConnections(), isOver)
		for invitation, request := range taken {
			s.sendResponse(socket, request, protocol.Encode(invitation), s.metrics.invitations)
		}
	}
}
