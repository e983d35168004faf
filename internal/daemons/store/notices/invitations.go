package notices

import (
	"cmp"
	"context"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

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
}

// invitee is one sampled unit. It enters the queue at most twice: for an early invitation, and at the opening.
type invitee struct {
	sample *sample
	// request is the latest one, and has no Request before the first.
	request receivedRequest
	isEarly bool
	status  notice.InvitationStatus
}

// invitationQueue orders the units that wait for an invitation. Only a token gets an entry, so no flood lengthens it.
type invitationQueue struct {
	queued notify.Signal

	mutex sync.Mutex
	// samples holds the opened and the announced one. Either may be nil.
	samples [2]*sample
	queue   []*invitee
}

// AnnounceSample computes the tokens of units for the round that opens next. A unit whose secret is not cached needs
// a key exchange. It gets no token, and so holds long polls, if Options.AdmitKeyExchanges has failed before.
func (s *Service) AnnounceSample(ctx context.Context, seed protocol.Hash, units []protocol.PublicKey) {
	announced := &sample{byInvitationToken: map[notice.Nonce]*invitee{}, handshakeTokens: map[notice.Nonce]struct{}{}}
	var admissionErr error
	exchangeCount := 0
	for _, unit := range units {
		secret, isCached := s.secrets.Get(unit)
		if !isCached && admissionErr == nil && exchangeCount%keyExchangesPerAdmission == 0 {
			admissionErr = cmp.Or(ctx.Err(), s.options.AdmitKeyExchanges(ctx))
		}
		if !isCached && admissionErr == nil {
			secret, exchangeCount = notice.ComputeSecret(s.options.Key, unit), exchangeCount+1
			s.secrets.Add(unit, secret)
		}
		if tokens := secret.DeriveTokens(s.options.NetworkID, seed); tokens != nil {
			announced.byInvitationToken[tokens.Invitation] = &invitee{sample: announced}
			for _, token := range tokens.Handshakes {
				announced.handshakeTokens[token] = struct{}{}
			}
		}
	}
	s.invitations.mutex.Lock()
	defer s.invitations.mutex.Unlock()
	s.invitations.samples[1] = announced
}

// OpenRound queues the units of the announced sample. Options.GetHead must already return a head of their round.
func (s *Service) OpenRound() {
	q := &s.invitations
	defer q.queued.Broadcast()
	q.mutex.Lock()
	defer q.mutex.Unlock()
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

// addRequest returns the immediate response to request.
func (q *invitationQueue) addRequest(request receivedRequest) notice.InvitationStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, known := range q.samples {
		if known == nil || known.byInvitationToken[request.Nonce] == nil {
			continue
		}
		unit := known.byInvitationToken[request.Nonce]
		isFirst, isEarly := unit.request.Request == nil, request.Kind == notice.KindEarlyInvitation
		if isFirst && !known.isOpened {
			known.waiting = append(known.waiting, unit)
		}
		if known.isOpened && isFirst || !known.isOpened && isEarly && !unit.isEarly {
			q.queue = append(q.queue, unit)
			q.queued.Broadcast()
		}
		unit.request, unit.isEarly = request, unit.isEarly || isEarly
		return unit.status
	}
	return notice.StatusConnect
}

func (q *invitationQueue) hasInvitees() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.queue) > 0
}

// takeInvitees returns copies of the next units, with their final status. Without hasRoom for a connection, a unit
// waits for the opening instead.
func (q *invitationQueue) takeInvitees(hasRoom bool) (taken []invitee) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.queue) > 0 && len(taken) < invitationsPerAdmission; q.queue = q.queue[1:] {
		if unit := q.queue[0]; unit.status == notice.StatusQueued && (hasRoom || unit.sample.isOpened) {
			if unit.status = notice.StatusConnect; unit.sample.isOpened {
				unit.status = notice.StatusOpened
			}
			taken = append(taken, *unit)
		}
	}
	return taken
}

func (s *Service) sendInvitations(ctx context.Context, socket net.PacketConn) {
	for s.invitations.queued.WaitUntil(ctx, s.invitations.hasInvitees) == nil && ctx.Err() == nil {
		s.options.AdmitInvitations(ctx)
		for _, unit := range s.invitations.takeInvitees(!s.options.IsNearConnectionLimit()) {
			s.sendInvitation(socket, unit.request, unit.status, s.metrics.invitations)
		}
	}
}

func (s *Service) sendInvitation(socket net.PacketConn, request receivedRequest, status notice.InvitationStatus,
	sent prometheus.Counter,
) {
	s.sendResponse(socket, request, protocol.Encode(&notice.Invitation{Nonce: request.Nonce, Status: status}), sent)
}
