package client

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// A sampled unit waits in the queue of each polled store with a datagram, and connects only when that store invites
// it. Its primary store does so shortly before the opening. The others do so once they have served their own units,
// so idle depots take over the units of a slow or hostile one, and no timer has to guess which it is.

// handshakeCounts holds what the unit has sent to each store key in the sample of seed.
type handshakeCounts struct {
	mutex      sync.Mutex
	seed       protocol.Hash
	byStoreKey map[protocol.PublicKey]*storeTokens
}

// storeTokens has nil Tokens if the store key is invalid.
type storeTokens struct {
	*notice.Tokens
	// sequence is that of the latest request for an invitation.
	handshakeCount, sequence atomic.Uint32
	// queueMilliseconds is the notice.Invitation.Delay of the latest confirmation in the current wait.
	queueMilliseconds atomic.Uint32
}

// getQueueDelay returns the time that store claims to need for the units in front of this one in the sample of seed.
func (c *Client) getQueueDelay(seed protocol.Hash, store source) time.Duration {
	counts := &c.handshakeCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	if tokens := counts.byStoreKey[store.target.Key]; tokens != nil && counts.seed == seed {
		return time.Duration(tokens.queueMilliseconds.Load()) * time.Millisecond
	}
	return 0
}

func (c *Client) getTokens(seed protocol.Hash, storeKey protocol.PublicKey) *storeTokens {
	counts := &c.handshakeCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	if counts.seed != seed || counts.byStoreKey == nil {
		counts.seed, counts.byStoreKey = seed, map[protocol.PublicKey]*storeTokens{}
	}
	if counts.byStoreKey[storeKey] == nil {
		tokens := notice.ComputeSecret(c.unitKey, storeKey).DeriveTokens(c.network.ID, seed)
		counts.byStoreKey[storeKey] = &storeTokens{Tokens: tokens}
	}
	return counts.byStoreKey[storeKey]
}

// attachTokens returns the context for the requests of the unit in the sample of seed.
func (c *Client) attachTokens(ctx context.Context, seed protocol.Hash) context.Context {
	if c.unitKey == nil {
		return ctx
	}
	return httpclient.WithTokens(ctx, func(storeKey protocol.PublicKey) (transport.Token, bool) {
		tokens := c.getTokens(seed, storeKey)
		if count := tokens.handshakeCount.Add(1); tokens.Tokens != nil && count <= notice.MaxHandshakeTokens {
			return tokens.Handshakes[count-1], true
		}
		return transport.Token{}, false
	})
}

func (s *pollSet) isDecided() bool { return notify.IsClosed(s.decided) }

// runPoll returns the result of poll. Anyone on the path can drop a datagram, so every failure without
// TLS leads to a long poll, which alone can count against the store. Release 0.4.0 answers no datagram.
func (s *pollSet) runPoll(ctx context.Context, poll *longPoll) (*signedHead, error) {
	c, seed := s.client, s.seed.Load()
	if seed == nil {
		return c.pollSource(ctx, poll.source, s.afterRound)
	}
	var status notice.InvitationStatus
	var err error
	// The view of a unit that was away has the seed of an earlier sample. The notice has the current one.
	for passCount := 0; passCount < 2 && err == nil; passCount++ {
		if status = notice.StatusUnknown; seed.afterRound >= s.afterRound || passCount > 0 {
			status, err = c.waitForInvitation(ctx, poll.source, seed.hash, s.newSchedule(poll))
		}
		if poll.hasRoom = status == notice.StatusOpened; poll.hasRoom && s.isDecided() {
			return nil, nil
		} else if err != nil || status == notice.StatusConnect {
			break
		}
		var head *signedHead
		if head, err = s.fetchOpeningNotice(ctx, poll); err == nil && head.getRound() > s.afterRound {
			return head, nil
		} else if err == nil && head.head.Last.State.NextSeed == seed.hash {
			break
		} else if err == nil {
			seed = &announcedSeed{head.head.Last.State.NextSeed, head.getRound()}
			s.seed.Store(seed)
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if status == notice.StatusUnknown {
		ctx = httpclient.WithPollHandshakes(ctx)
	} else {
		ctx = context.WithValue(c.attachTokens(ctx, seed.hash), sampledKey{}, true)
	}
	poll.hasRoom = true
	return c.pollSource(ctx, poll.source, s.afterRound)
}

// checkIn gives a unit that is still queued after roundDelay the notice of its round, as an unsampled one gets it. A missed
// round would cost the overloaded stores a comparison and a connection for the summaries. The polls continue.
//
// It repeats at doubling intervals, so it also releases a unit whose long polls wait in the queues for handshakes.
func (s *pollSet) checkIn(ctx context.Context, stores []source, roundDelay time.Duration) {
	period, state := s.client.getRoundPeriod(), s.client.GetView().GetState()
	if s.client.config.Load().hash != state.Config { // The overloaded stores have yet to serve the config of the view.
		period = min(period, max(time.Second, state.Round.GetDuration()))
	}
	delay := roundDelay + drawCheckInOffset(protocol.NewMilliseconds(period)).ToDuration()
	for count := 0; notify.WaitForDuration(ctx, delay) == nil && !s.isDecided(); count++ {
		poll := &longPoll{source: stores[count%len(stores)]}
		poll.head, poll.err = s.fetchOpeningNotice(ctx, poll)
		if poll.err == nil && poll.head.getRound() > s.afterRound {
			s.reportResult(ctx, poll)
		}
		delay = flow.Backoff{Min: period / 4, Max: 24 * time.Hour}.DrawDelay(count)
	}
}

// estimateQueueDelay returns the time after the opening until the first of the polled stores invites the unit. It is
// zero unless f + 1 have confirmed their queues, so hostile stores cannot raise it above that of an honest one.
func (s *pollSet) estimateQueueDelay() time.Duration {
	seed, delay := s.seed.Load(), time.Duration(math.MaxInt64)
	if seed == nil || len(s.polls) < s.client.GetCommittee().GetWeakQuorum() {
		return 0
	}
	for _, poll := range s.polls {
		delay = min(delay, s.client.getQueueDelay(seed.hash, poll.source))
	}
	return delay
}

// announcedSeed selects the sample of the round after afterRound.
type announcedSeed struct {
	hash       protocol.Hash
	afterRound uint64
}

// fetchOpeningNotice has a short timeout at a store that has room for a handshake.
func (s *pollSet) fetchOpeningNotice(ctx context.Context, poll *longPoll) (*signedHead, error) {
	c, timeout := s.client, s.client.getFailoverTimeout()
	if len(c.listRoutes([]source{poll.source}, routeDatagram)) == 0 {
		return nil, errNoDatagrams
	} else if poll.hasRoom {
		timeout = c.getRaceConfig().ResultDelay
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.fetchNotice(ctx, routedSource{poll.source, routeDatagram}, c.GetView())
}

func (s *pollSet) newSchedule(poll *longPoll) *invitationSchedule {
	c := s.client
	schedule := &invitationSchedule{dueDelay: c.estimateTimeUntilRound(s.afterRound), connectionDelay: math.MaxInt64}
	if timeout := c.getFailoverTimeout(); poll.isPrimary {
		// That follows the prefetches, and leaves a carrier no time to drop the connection.
		schedule.connectionDelay = schedule.dueDelay - timeout/2 - rand.N(3*timeout/2)
	}
	return schedule
}

var errNoDatagrams = errors.New("client sends no datagram to this source")

// waitForInvitation returns the first status of store other than notice.StatusQueued. It fails, with
// notice.StatusUnknown, if store stays silent.
func (c *Client) waitForInvitation(ctx context.Context, store source, seed protocol.Hash, schedule *invitationSchedule,
) (notice.InvitationStatus, error) {
	if len(c.listRoutes([]source{store}, routeDatagram)) == 0 || c.getTokens(seed, store.target.Key).Tokens == nil {
		return notice.StatusUnknown, errNoDatagrams
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := c.openDatagramSocket(ctx, store)
	if err != nil {
		return notice.StatusUnknown, err
	}
	tokens := c.getTokens(seed, store.target.Key)
	defer tokens.queueMilliseconds.Store(0)
	schedule.hedgeDelay = c.getRaceConfig().HedgeDelay
	if schedule.maxSilence = 2 * schedule.hedgeDelay; c.routes.isSilenceOverload(store.target.Key, schedule.hedgeDelay) {
		schedule.maxSilence = max(schedule.maxSilence, plainTimeoutFactor*c.getFailoverTimeout())
	}
	// A response up to confirmedSequence is a replay, unless it is the invitation that a confirmation has promised.
	confirmedSequence := tokens.sequence.Load()
	firstSequence := confirmedSequence + 1
	for startTime := time.Now(); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
		kind, timeout := schedule.planRequest(time.Since(startTime))
		if timeout == 0 {
			c.routes.recordDatagramSilence(store.target.Key)
			break
		}
		for err = socket.sendRequest(tokens.NewRequest(kind, uint16(tokens.sequence.Add(1))), timeout); err == nil; {
			var invitation *notice.Invitation
			if invitation, err = socket.receiveInvitation(tokens.Invitation); err != nil {
				break
			}
			switch sequence := uint32(invitation.Sequence); {
			case invitation.Status == notice.StatusUnknown && schedule.isUnconfirmed:
				return invitation.Status, nil
			case !tokens.IsAuthenticInvitation(invitation) || sequence < firstSequence:
			case invitation.Status != notice.StatusQueued:
				c.routes.recordResult(routeDatagram, true, 0)
				return invitation.Status, nil
			case sequence > tokens.sequence.Load(): // The unit has restarted, and the store has ignored its request.
				tokens.sequence.Store(sequence)
				schedule.isUnconfirmed, err = false, os.ErrDeadlineExceeded
			case sequence > confirmedSequence:
				confirmedSequence = sequence
				tokens.queueMilliseconds.Store(uint32(invitation.Delay))
				c.routes.recordResult(routeDatagram, true, 0)
				resendDelay := schedule.recordConfirmation(time.Since(startTime), invitation.Delay)
				err = socket.SetReadDeadline(time.Now().Add(resendDelay))
			}
		}
	}
	return notice.StatusUnknown, err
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
	// isRenewal is set until the store has confirmed that it has queued the unit again.
	isRenewal bool
	// kind is that of the latest request.
	kind notice.Kind
	// isUnconfirmed is set while the store is silent since silenceTime, which it may be for maxSilence.
	isUnconfirmed           bool
	silenceTime, maxSilence time.Duration
}

// planRequest returns the kind of the request at elapsed, and the timeout of its confirmation. That is zero after
// maxSilence. The timeouts quadruple, but a last request precedes the end, because the store may only be paused.
func (s *invitationSchedule) planRequest(elapsed time.Duration) (notice.Kind, time.Duration) {
	if s.kind = notice.KindInvitation; elapsed >= s.connectionDelay {
		s.kind = notice.KindEarlyInvitation
	} else if s.isRenewal {
		s.kind = notice.KindRenewedInvitation
	}
	if !s.isUnconfirmed {
		s.isUnconfirmed, s.silenceTime = true, elapsed
	}
	if silence := elapsed - s.silenceTime; silence < s.maxSilence {
		return s.kind, max(s.hedgeDelay, min(max(2*s.hedgeDelay, 3*silence), s.maxSilence-silence-s.hedgeDelay))
	}
	return s.kind, 0
}

// recordConfirmation returns the time until the next request, which keeps the mapping of a carrier NAT alive. Once the
// invitation is due, it may be lost, so the delays start short and double. Without the store's
// queueMilliseconds, the requests of a long queue would take the processor from the units at its head.
func (s *invitationSchedule) recordConfirmation(elapsed time.Duration, queueMilliseconds uint16) time.Duration {
	s.isUnconfirmed, s.isRenewal, s.maxSilence = false, false, maxStorePause
	delay := max(s.dueDelay-elapsed+2*s.hedgeDelay, elapsed-s.dueDelay)
	delay = min(delay+time.Duration(queueMilliseconds)*time.Millisecond, idleConnectionTimeout)
	if s.kind != notice.KindEarlyInvitation {
		delay = min(delay, s.connectionDelay-elapsed)
	}
	return max(delay, s.hedgeDelay)
}
