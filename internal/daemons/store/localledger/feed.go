package localledger

import (
	"context"
	"errors"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// ownFeedIndex is the feed that always follows the depot's own validator.
const ownFeedIndex = 0

// maxFeedCount is the largest f + 1.
const maxFeedCount = (protocol.MaxDepotCount-1)/3 + 1

var (
	errNoCheckpoint = errors.New("feed delivered no current checkpoint within the checkpoint timeout")
	errReassigned   = errors.New("feed is assigned to another validator or to standby")
)

// feedState is what other goroutines read about a feed.
type feedState struct {
	// isTemporary ends the connection after checkpointTimeout, whatever it delivers.
	isTemporary   bool
	isConnected   atomic.Bool
	lastHeartbeat atomic.Pointer[heartbeat]
	damagedCount  atomic.Int32
	software      atomic.Pointer[protocol.Software]
	// lastEnd is a heartbeat or a checkpoint, which a validator sends only after its last block. It is
	// replaced once the local ledger has reached its height, and then becomes appliedEnd.
	lastEnd, appliedEnd atomic.Pointer[heartbeat]
}

// recordEnd requires that the local ledger is at localHeight.
func (s *feedState) recordEnd(end *heartbeat, localHeight uint64) {
	previous := s.lastEnd.Load()
	if previous == nil || previous.height <= localHeight {
		s.appliedEnd.Store(previous)
	} else if end.time.Sub(previous.time) <= maxBlockAge { // Its blocks may have been rejected.
		return
	}
	s.lastEnd.Store(end)
}

// heartbeat records when a feed had nothing to send, and the height of the local ledger then, or that of the
// feed's last block if the local ledger had not applied it yet.
type heartbeat struct {
	time   time.Time
	height uint64
}

func (l *Ledger) countConnectedFeeds() (count int) {
	for feedIndex := range l.feeds {
		if l.feeds[feedIndex].isConnected.Load() {
			count++
		}
	}
	return count
}

// selectFeedDepot returns the depot that a feed follows in its connection number attempt.
// The other depots are divided among the other feeds, so no two feeds follow the same one,
// and every validator initially feeds the same number of depots.
func selectFeedDepot(committee protocol.Committee, ownDepotIndex, feedIndex, attempt int) int {
	otherFeedCount := committee.GetMaxFaultyCount()
	depotsPerFeed := (committee.Len() - 1) / otherFeedCount
	if feedIndex == ownFeedIndex {
		return ownDepotIndex
	}
	return committee.GetSuccessor(ownDepotIndex, uint64(feedIndex+attempt%depotsPerFeed*otherFeedCount))
}

func getValidatorTarget(depot *protocol.Depot) transport.Target {
	return transport.NewPinnedTarget(depot.Endpoints.ValidatorAddress, depot.ValidatorKey)
}

// selectFeedTarget returns the validator that a feed follows after snapshot, or the zero value for an unused feed.
func (l *Ledger) selectFeedTarget(snapshot *chain.Snapshot, feedIndex, attempt int) transport.Target {
	committee, roster := snapshot.GetCommittee(), snapshot.GetPeerRoster()
	if feedIndex >= committee.GetWeakQuorum() {
		return transport.Target{}
	}
	ownDepotIndex, isListed := roster.GetStoreKeys().FindDepot(l.options.Key.GetPublicKey())
	if !isListed { // A new store key is absent from the early rosters; any depot then serves as the first.
		ownDepotIndex = committee.GetSuccessor(ownDepotIndex, 1)
	}
	return getValidatorTarget(&roster[selectFeedDepot(committee, ownDepotIndex, feedIndex, attempt)])
}

// followFeeds keeps one feed connected until ctx is done.
func (l *Ledger) followFeeds(ctx context.Context, client *httpclient.Client, feedIndex int) {
	for attempt := 0; ; attempt++ {
		target := l.selectFeedTarget(l.GetLatestSnapshot(), feedIndex, attempt)
		if target.URL == "" {
			if notify.WaitForDuration(ctx, readinessInterval) != nil {
				return
			}
			continue
		}
		if l.waitInStandby(ctx, client, feedIndex, target) {
			l.feeds[feedIndex].isConnected.Store(false)
			continue
		}
		standbyTime := time.Now().Add(standbyDelay)
		err := l.followFeed(ctx, client, &l.feeds[feedIndex], target, func() bool {
			return l.selectFeedTarget(l.GetLatestSnapshot(), feedIndex, attempt).Key != target.Key ||
				time.Now().After(standbyTime) && l.canUseStandby(feedIndex)
		})
		wasConnected := l.feeds[feedIndex].isConnected.Swap(false)
		if mismatch, isMismatch := errors.AsType[*httpclient.KeyMismatchError](err); isMismatch && mismatch.Actual != (protocol.PublicKey{}) && !l.isCurrent() {
			l.followUnknownValidator(ctx, client, transport.Target{URL: target.URL, Key: mismatch.Actual})
		}
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errReassigned) {
			attempt-- // The validator has not failed, so the feed keeps it in standby.
		}
		isReachable := errors.Is(err, errNoCheckpoint) || errors.Is(err, errReassigned)
		if wasConnected && feedIndex == ownFeedIndex && !isReachable {
			l.options.Logger.Warn("feed of the depot's validator ended", "source", target.URL, "error", err)
		} else {
			l.options.Logger.Debug("feed ended", "source", target.URL, "error", err)
		}
		if !isReachable && notify.WaitForDuration(ctx, reconnectDelay) != nil {
			return
		}
	}
}

// followUnknownValidator briefly reads the feed of a server whose key the stored roster lacks. A local ledger that is
// behind may know only retired keys. It verifies the blocks, and relies on nothing else of that server.
func (l *Ledger) followUnknownValidator(ctx context.Context, client *httpclient.Client, target transport.Target) {
	err := l.followFeed(ctx, client, &feedState{isTemporary: true}, target, func() bool { return false })
	l.options.Logger.Debug("feed of a validator with an unknown key ended", "source", target.URL, "error", err)
}

// followFeed delivers the items of one connection, and returns why it ended.
func (l *Ledger) followFeed(ctx context.Context, client *httpclient.Client, state *feedState, target transport.Target,
	isReassigned func() bool,
) error {
	connectionContext, origin := l.newSource(ctx, target)
	defer origin.disconnect(nil)
	connection := &feedConnection{
		source: origin, state: state, nextHeight: l.getNextHeight(), isReassigned: isReassigned,
		checkpointTimer: time.AfterFunc(checkpointTimeout, func() { origin.disconnect(errNoCheckpoint) }),
	}
	defer connection.checkpointTimer.Stop()
	path := httpapi.FormatFeedPath(connection.nextHeight)
	response, err := client.Send(connectionContext, target, httpclient.Request{Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	software, _ := httpapi.ParseHeaderValue[protocol.Software](httpapi.HeaderSoftware, response.Header.Get(httpapi.HeaderSoftware)) // Nil if it is malformed.
	connection.state.software.Store(software)
	defer connection.state.software.Store(nil)
	damagedCount, _ := strconv.ParseUint(response.Header.Get(httpapi.HeaderDamagedDatabases), 10, 16) // Zero if it is malformed.
	connection.state.damagedCount.Store(int32(damagedCount))
	err = l.readFeed(connectionContext, connection, response.Body)
	if connectionContext.Err() != nil {
		err = context.Cause(connectionContext)
	}
	// Waiting keeps the memory bound across connections, and lets the next one start later.
	_ = origin.waitUntilApplied(ctx)
	return err
}

// feedConnection is the state of one response of httpapi.PathFeed.
type feedConnection struct {
	source *source
	state  *feedState
	// isReassigned reports whether the feed belongs to another validator or to standby by now.
	isReassigned func() bool
	// checkpointTimer ends the connection. Only a checkpoint that is new on the connection
	// and not behind the head resets it. That takes real commits: a false one is rejected.
	checkpointTimer *time.Timer
	checkpointSize  uint64
	nextHeight      uint64
}

func newRedundancyLimiter() *rate.Limiter {
	return rate.NewLimiter(maxRedundantBytesPerSecond, maxRedundantBytesPerSecond)
}

// readFeed limits the rate of the items that bring no progress, so that a hostile validator
// cannot occupy the link or a core with them.
func (l *Ledger) readFeed(ctx context.Context, connection *feedConnection, body io.Reader) error {
	limiter := newRedundancyLimiter()
	for !connection.isReassigned() {
		item, size, err := httpapi.ReadValueFrame[httpapi.FeedItem](body, maxFeedItemSize)
		if err != nil {
			return err
		}
		connection.state.isConnected.Store(true)
		isProgress, err := connection.advancePosition(item, l.GetHead().GetSize())
		if err == nil && !isProgress {
			err = limiter.WaitN(ctx, size)
		}
		if err != nil {
			return err
		}
		if item.Block == nil {
			connection.state.recordEnd(&heartbeat{time: l.options.Now(), height: connection.nextHeight - 1}, l.GetSnapshot().Header.Height)
		}
		if item.Block == nil && item.Checkpoint == nil {
			connection.state.lastHeartbeat.Store(&heartbeat{time: l.options.Now(), height: max(l.GetSnapshot().Header.Height, connection.nextHeight-1)})
		} else if err := l.deliverItem(ctx, connection.source, *item, size); err != nil {
			return err
		}
	}
	return errReassigned
}

// advancePosition reports whether item has the next block or a current checkpoint.
func (c *feedConnection) advancePosition(item *httpapi.FeedItem, headSize uint64) (isProgress bool, _ error) {
	if item.Block != nil {
		if err := httpapi.CheckBlockHeight(item.Block, c.nextHeight); err != nil {
			return false, err
		}
		c.nextHeight++
		isProgress = true
	}
	return c.recordCheckpoint(item.Checkpoint, headSize) || isProgress, nil
}

// recordCheckpoint resets checkpointTimer if signed, which may be nil, is current.
func (c *feedConnection) recordCheckpoint(signed *protocol.SignedCheckpoint, headSize uint64) (isCurrent bool) {
	if signed == nil || signed.Checkpoint.Size <= c.checkpointSize {
		return false
	}
	c.checkpointSize = signed.Checkpoint.Size
	if isCurrent = c.checkpointSize >= headSize && !c.state.isTemporary; isCurrent {
		c.checkpointTimer.Reset(checkpointTimeout)
	}
	return isCurrent
}
