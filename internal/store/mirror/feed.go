package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ownFeedIndex is the feed that always follows the depot's own validator.
const ownFeedIndex = 0

var errNoCheckpoint = errors.New("feed delivered no current checkpoint within the checkpoint timeout")

// feedState is what other goroutines read about a feed.
type feedState struct {
	isConnected   atomic.Bool
	lastHeartbeat atomic.Pointer[heartbeat]
}

// heartbeat records when a feed had nothing to send, and the height of the mirror then.
type heartbeat struct {
	time   time.Time
	height uint64
}

func (m *Mirror) countConnectedFeeds() (count int) {
	for feedIndex := range m.feeds {
		if m.feeds[feedIndex].isConnected.Load() {
			count++
		}
	}
	return count
}

// selectFeedDepot returns the depot that a feed follows in its connection number attempt.
// The other depots are divided among the other feeds, so no two feeds follow the same one,
// and every validator initially feeds the same number of depots.
func selectFeedDepot(ownDepotIndex, feedIndex, attempt int) int {
	const depotsPerFeed = (protocol.DepotCount - 1) / (feedCount - 1)
	if feedIndex == ownFeedIndex {
		return ownDepotIndex
	}
	return (ownDepotIndex + feedIndex + attempt%depotsPerFeed*(feedCount-1)) % protocol.DepotCount
}

func getValidatorTarget(depot *protocol.Depot) transport.Target {
	return transport.NewPinnedTarget(depot.Endpoints.ValidatorAddress, depot.ValidatorKey)
}

// followFeeds keeps one feed connected until ctx is done.
func (m *Mirror) followFeeds(ctx context.Context, client *transport.Client, feedIndex int) {
	for attempt := 0; ; attempt++ {
		// A new store key is absent from the early rosters; any depot then serves as the first.
		snapshot := m.GetSnapshot()
		ownDepotIndex, _ := snapshot.StoreKeys.FindDepot(m.options.Key.GetPublicKey())
		target := getValidatorTarget(&snapshot.Roster[selectFeedDepot(max(ownDepotIndex, 0), feedIndex, attempt)])
		err := m.followFeed(ctx, client, feedIndex, target)
		wasConnected := m.feeds[feedIndex].isConnected.Swap(false)
		if ctx.Err() != nil {
			return
		}
		if wasConnected && feedIndex == ownFeedIndex && !errors.Is(err, errNoCheckpoint) {
			m.options.Logger.Warn("feed of the depot's validator ended", "source", target.URL, "error", err)
		} else {
			m.options.Logger.Debug("feed ended", "source", target.URL, "error", err)
		}
		// A feed that timed out is reachable, and reconnects without the delay.
		if !errors.Is(err, errNoCheckpoint) && notify.WaitForDuration(ctx, reconnectDelay) != nil {
			return
		}
	}
}

// getFeedStart returns the first height to request. A feed sends the checkpoint of a
// validator change only after its block, so a missing one requires that block again.
func (m *Mirror) getFeedStart() uint64 {
	if missing := m.options.DB.ListMissingTransitionSizes(); len(missing) > 0 {
		return missing[0] - 1
	}
	return m.options.DB.GetSize()
}

// followFeed delivers the items of one connection, and returns why it ended.
func (m *Mirror) followFeed(ctx context.Context, client *transport.Client, feedIndex int, target transport.Target) error {
	connectionContext, origin := newSource(ctx, target)
	defer origin.disconnect(nil)
	timer := time.AfterFunc(checkpointTimeout, func() { origin.disconnect(errNoCheckpoint) })
	defer timer.Stop()
	path := fmt.Sprintf("%s?%s=%d", httpapi.PathFeed, httpapi.QueryFromHeight, m.getFeedStart())
	response, err := client.Send(connectionContext, target, transport.Request{Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	err = m.readFeed(connectionContext, origin, &m.feeds[feedIndex], response.Body, func() { timer.Reset(checkpointTimeout) })
	if connectionContext.Err() != nil {
		err = context.Cause(connectionContext)
	}
	// Waiting keeps the memory bound across connections, and lets the next one start later.
	_ = origin.waitUntilApplied(ctx)
	return err
}

// readFeed calls onProgress for each checkpoint that is new on this connection and not
// behind the head. Only real commits can produce those: a larger false one is rejected.
func (m *Mirror) readFeed(ctx context.Context, origin *source, state *feedState, body io.Reader, onProgress func()) error {
	var checkpointSize uint64
	for {
		frame, err := protocol.ReadFrame(body, maxFeedItemSize)
		if err != nil {
			return err
		}
		item, err := protocol.Decode[httpapi.FeedItem](frame)
		if err != nil {
			return err
		}
		state.isConnected.Store(true)
		if item.Block == nil && item.Checkpoint == nil {
			state.lastHeartbeat.Store(&heartbeat{time: m.options.Now(), height: m.GetSnapshot().Header.Height})
			continue
		}
		if signed := item.Checkpoint; signed != nil && signed.Checkpoint.Size > checkpointSize {
			if checkpointSize = signed.Checkpoint.Size; checkpointSize >= m.GetHead().GetSize() {
				onProgress()
			}
		}
		if err := m.deliver(ctx, origin, *item, len(frame)); err != nil {
			return err
		}
	}
}
