package localledger

import (
	"context"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// pollStores reads the public interface of one source after another. It polls often while the feeds
// are insufficient: none is connected, or the head has stopped. Otherwise it still compares heads,
// because feeds can make progress and yet be far behind.
func (l *Ledger) pollStores(ctx context.Context, client *httpclient.Client) {
	var (
		pollCount                  int
		headSize                   uint64
		headDuration, idleDuration time.Duration
	)
	for notify.WaitForDuration(ctx, pollInterval) == nil {
		headDuration += pollInterval
		if l.GetHead().GetSize() != headSize {
			headSize, headDuration = l.GetHead().GetSize(), 0
		}
		hasWorkingFeed := l.countConnectedFeeds() > 0 && headDuration < checkpointTimeout
		idleDuration += pollInterval
		if hasWorkingFeed && idleDuration < headComparisonInterval {
			continue
		}
		target := l.selectPollTarget(pollCount)
		pollCount, idleDuration = pollCount+1, 0 // Also after a success: a hostile store could release one block per poll.
		if err := l.pollStore(ctx, client, target, hasWorkingFeed); err != nil {
			l.options.Logger.Debug("poll of a store failed", "source", target.URL, "error", err)
		}
		if !hasWorkingFeed { // Progress by polling does not show that the feeds have recovered.
			headSize = l.GetHead().GetSize()
		}
	}
}

// selectPollTarget selects mirrors and depots round-robin, however many stores a depot has. It pins
// no key: the content is verified, and a local ledger that is behind knows only retired keys.
func (l *Ledger) selectPollTarget(pollCount int) transport.Target {
	targets := slices.Concat(l.options.SuccessorTargets, l.mirrorTargets)
	snapshot := l.GetLatestSnapshot()
	sourceCount := len(targets) + snapshot.GetCommittee().Len()
	sourceIndex := pollCount % sourceCount
	if sourceIndex < len(targets) {
		return targets[sourceIndex]
	}
	depotIndex := slices.Collect(snapshot.GetCommittee().All())[sourceIndex-len(targets)]
	stores := snapshot.Roster[depotIndex].Endpoints.Stores
	// The validators do not send a key the block that retires it. If the listed stores are full, only their successors serve it.
	if snapshot.IsDepotReplaced(depotIndex) {
		stores = slices.Concat(stores, snapshot.GetNextSettings().Roster[depotIndex].Endpoints.Stores)
	}
	return transport.Target{URL: "https://" + stores[pollCount/sourceCount%len(stores)].Address}
}

// pollStore copies the blocks and the checkpoint that target has in addition.
// With hasWorkingFeed, it copies only what the feeds do not deliver within pollInterval.
func (l *Ledger) pollStore(ctx context.Context, client *httpclient.Client, target transport.Target, hasWorkingFeed bool) error {
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	pollContext, origin := l.newSource(pollContext, target)
	defer origin.disconnect(nil)
	defer func() { _ = origin.waitUntilApplied(ctx) }() // Fails only at shutdown.
	head, err := httpclient.FetchValue[protocol.Head](pollContext, client, target, httpclient.Request{Path: httpapi.PathHead}, httpapi.MaxProofSize)
	if err != nil {
		return err
	}
	size := head.Checkpoint.Checkpoint.Size
	if hasWorkingFeed && (notify.WaitForDuration(pollContext, pollInterval) != nil || size <= l.getNextHeight()) {
		return nil
	}
	for start := l.getNextHeight(); start < size; start += httpapi.MaxBlocksPerRequest {
		if err := l.fetchBlocks(pollContext, client, origin, start, min(start+httpapi.MaxBlocksPerRequest, size)); err != nil {
			return err
		}
	}
	if err := l.deliverItem(pollContext, origin, httpapi.FeedItem{Checkpoint: &head.Checkpoint}, httpapi.MaxProofSize); err != nil {
		return err
	}
	return origin.waitUntilApplied(pollContext)
}

func (l *Ledger) fetchBlocks(ctx context.Context, client *httpclient.Client, origin *source, start, end uint64) error {
	response, err := client.Send(ctx, origin.target, httpclient.Request{Path: httpapi.FormatBlocksPath(start, end)})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return httpapi.ReadBlocks(response.Body, start, end, func(block *protocol.CommittedBlock, size int) error {
		return l.deliverItem(ctx, origin, httpapi.FeedItem{Block: block}, size)
	})
}
