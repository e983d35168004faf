package localledger

import (
	"context"
	"math"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// With f + 1 feeds for each of k stores, a validator would send every block (f + 1) × k times. The stores of a large
// depot therefore take blocks only from their own validator while that keeps up. Their other feeds are in standby,
// and carry only the checkpoints that show when it does not. See journal/scale-out.md.

// canUseStandby requires a recent block, because isCurrent otherwise depends on the other feeds.
func (l *Ledger) canUseStandby(feedIndex int) bool {
	snapshot := l.GetSnapshot()
	depotIndex, isMember := snapshot.StoreKeys.FindDepot(l.options.Key.GetPublicKey())
	if feedIndex == ownFeedIndex || !isMember ||
		len(snapshot.Roster[depotIndex].Endpoints.Stores) < minStandbyStoreCount {
		return false
	}
	blockAge := computeClockError(snapshot, protocol.NewTimestamp(l.options.Now()))
	return l.feeds[ownFeedIndex].isConnected.Load() && blockAge < min(checkpointTimeout, time.Since(l.startTime))
}

// waitInStandby returns when the blocks of target may be needed, or when its connection fails. isSilent means that
// target has delivered no current checkpoint for checkpointTimeout, so it cannot show a lag of the own validator.
func (l *Ledger) waitInStandby(ctx context.Context, client *httpclient.Client, feedIndex int, target transport.Target,
) (isSilent bool) {
	if !l.canUseStandby(feedIndex) {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(checkpointTimeout, cancel)
	defer func() { isSilent = !timer.Stop() }()
	connection := &feedConnection{state: &l.feeds[feedIndex], checkpointTimer: timer}
	// A validator sends no block before this height, but all checkpoints.
	response, err := client.Send(ctx, target, httpclient.Request{Path: httpapi.FormatFeedPath(math.MaxInt64)})
	if err != nil {
		return
	}
	defer response.Body.Close()
	for limiter := newRedundancyLimiter(); l.canUseStandby(feedIndex); {
		item, size, err := httpapi.ReadValueFrame[httpapi.FeedItem](response.Body, maxRedundantBytesPerSecond)
		if err != nil || limiter.WaitN(ctx, size) != nil ||
			item.Checkpoint != nil && l.waitForHeadSize(ctx, item.Checkpoint.Checkpoint.Size) != nil {
			return
		}
		connection.recordCheckpoint(item.Checkpoint, l.GetHead().GetSize())
		connection.state.isConnected.Store(true)
	}
	return
}

// waitForHeadSize fails after maxStandbyLag.
func (l *Ledger) waitForHeadSize(ctx context.Context, size uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, maxStandbyLag)
	defer cancel()
	for head := l.GetHead(); head.GetSize() < size && err == nil; head = l.GetHead() {
		err = notify.WaitForChannel(ctx, head.replaced)
	}
	return err
}
