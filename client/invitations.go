package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// A sampled unit waits in the queue of each polled store with a datagram, and connects only when that store invites
// it. Its primary store does so shortly before the opening. The others do so once they have served their own units,
// so idle depots take over the units of a slow or hostile one, and no timer has to guess which it is.

// handshakeCounts holds, for each store key, the number of tokens of the sample of seed that the unit has sent.
type handshakeCounts struct {
	mutex      sync.Mutex
	seed       protocol.Hash
	byStoreKey map[protocol.PublicKey]int
}

// attachTokens returns the context for the requests of the unit in the sample of seed.
func (c *Client) attachTokens(ctx context.Context, seed protocol.Hash) context.Context {
	if c.unitKey == nil {
		return ctx
	}
	return transport.WithTokens(ctx, func(storeKey protocol.PublicKey) (transport.Token, bool) {
		tokens, counts := notice.ComputeSecret(c.unitKey, storeKey).DeriveTokens(c.network.ID, seed), &c.handshakeCounts
		counts.mutex.Lock()
		defer counts.mutex.Unlock()
		if counts.seed != seed || counts.byStoreKey == nil {
			counts.seed, counts.byStoreKey = seed, map[protocol.PublicKey]int{}
		}
		if counts.byStoreKey[storeKey]++; tokens == nil || counts.byStoreKey[storeKey] > len(tokens.Handshakes) {
			return transport.Token{}, false
		}
		return tokens.Handshakes[counts.byStoreKey[storeKey]-1], true
	})
}

func (s *pollSet) isDecided() bool {
	select {
	case <-s.decided:
		return true
	default:
		return false
	}
}

// runPoll returns the result of poll. Anyone on the path can forge or drop a datagram, so every failure without
// TLS leads to a long poll, which alone can count against the store. Release 0.4.0 answers no datagram.
func (s *pollSet) runPoll(ctx context.Context, poll *longPoll) (*candidate, error) {
	c := s.client
	if s.seed == (protocol.Hash{}) {
		return c.pollSource(ctx, poll.source, s.afterRound)
	}
	status, err := s.waitForInvitation(ctx, poll.source, poll.isPrimary)
	if err != nil {
		return c.pollSource(transport.WithPollHandshakes(ctx), poll.source, s.afterRound)
	}
	if status == notice.StatusOpened && !s.isDecided() {
		noticeContext, cancel := context.WithTimeout(ctx, c.getRaceConfig().ResultDelay)
		defer cancel()
		head, err := c.fetchNotice(noticeContext, routedSource{poll.source, routeDatagram}, c.GetView())
		if err == nil && head.getRound() > s.afterRound {
			return head, nil
		}
	}
	if status == notice.StatusOpened && s.isDecided() {
		return nil, nil
	}
	return c.pollSource(c.attachTokens(ctx, s.seed), poll.source, s.afterRound)
}

var errNoDatagrams = errors.New("client sends no datagram to this source")

// waitForInvitation returns the first status of store other than notice.StatusQueued. It fails if store
// confirms none of maxUnconfirmedRequests, at the start or after a silence of maxStorePause.
func (s *pollSet) waitForInvitation(ctx context.Context, store source, isPrimary bool,
) (notice.InvitationStatus, error) {
	c := s.client
	tokens := notice.ComputeSecret(c.unitKey, store.target.Key).DeriveTokens(c.network.ID, s.seed)
	if tokens == nil || len(c.listRoutes([]source{store}, routeDatagram)) == 0 {
		return 0, errNoDatagrams
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := c.openDatagramSocket(ctx, store)
	if err != nil {
		return 0, err
	}
	schedule := invitationSchedule{
		dueDelay: c.estimateTimeUntilRound(s.afterRound), connectionDelay: math.MaxInt64,
		hedgeDelay: c.getRaceConfig().HedgeDelay,
	}
	if c.GetView().GetRound().Number > s.afterRound {
		schedule.dueDelay = 0
	} else if timeout := c.getFailoverTimeout(); isPrimary {
		// That follows the prefetches, and leaves a carrier no time to drop the connection.
		schedule.connectionDelay = schedule.dueDelay - timeout/2 - rand.N(3*timeout/2)
	}
	request := &notice.Request{Nonce: tokens.Invitation}
	for startTime := time.Now(); ; {
		var timeout time.Duration
		request.Kind, timeout = schedule.planRequest(time.Since(startTime))
		if timeout == 0 {
			return 0, os.ErrDeadlineExceeded
		}
		for err = socket.sendRequest(request, timeout); err == nil; {
			var invitation *notice.Invitation
			if invitation, err = socket.receiveInvitation(request.Nonce); err != nil {
				break
			} else if invitation.Status != notice.StatusQueued {
				return invitation.Status, nil
			}
			s.hasQueuedRequest.Store(true)
			err = socket.SetReadDeadline(time.Now().Add(schedule.recordConfirmation(time.Since(startTime))))
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
	}
}

func (s *datagramSocket) receiveInvitation(nonce notice.Nonce) (*notice.Invitation, error) {
	response, err := s.receiveResponse(nonce)
	if err != nil {
		return nil, err
	}
	return protocol.Decode[notice.Invitation](response)
}

// invitationSchedule decides when a unit repeats its request. All times count from the first request.
type invitationSchedule struct {
	// The round is due after dueDelay, and the unit offers a connection from connectionDelay.
	dueDelay, connectionDelay, hedgeDelay time.Duration
	// kind is that of the latest request, and unconfirmedCount counts the requests since the last confirmation.
	kind             notice.Kind
	unconfirmedCount int
	// isConfirmed is set from a confirmation until the store has been silent for maxStorePause since silenceTime.
	isConfirmed bool
	silenceTime time.Duration
}

// planRequest returns the kind of the request at elapsed, and the timeout of its confirmation. That is zero for an
// unconfirmed store. A confirmed one may only be paused, and its queue of datagrams recovers first.
func (s *invitationSchedule) planRequest(elapsed time.Duration) (notice.Kind, time.Duration) {
	if s.kind = notice.KindInvitation; elapsed >= s.connectionDelay {
		s.kind = notice.KindEarlyInvitation
	}
	if s.unconfirmedCount == 0 {
		s.silenceTime = elapsed
	} else if s.isConfirmed && elapsed-s.silenceTime > maxStorePause {
		s.isConfirmed, s.unconfirmedCount = false, 0
	}
	if s.unconfirmedCount++; s.unconfirmedCount <= maxUnconfirmedRequests {
		return s.kind, s.hedgeDelay
	} else if !s.isConfirmed {
		return s.kind, 0
	}
	return s.kind, s.computeResendDelay(elapsed)
}

// recordConfirmation returns the time until the next request.
func (s *invitationSchedule) recordConfirmation(elapsed time.Duration) time.Duration {
	s.isConfirmed, s.unconfirmedCount = true, 0
	return s.computeResendDelay(elapsed)
}

// computeResendDelay keeps the mapping of a carrier NAT alive. Once the round is due, the invitation may be lost, so
// the delays start short and double.
func (s *invitationSchedule) computeResendDelay(elapsed time.Duration) time.Duration {
	delay := min(idleConnectionTimeout, max(s.dueDelay-elapsed+2*s.hedgeDelay, elapsed-s.dueDelay))
	if s.kind != notice.KindEarlyInvitation {
		delay = min(delay, s.connectionDelay-elapsed)
	}
	return max(delay, s.hedgeDelay)
}
