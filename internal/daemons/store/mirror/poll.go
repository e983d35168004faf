package mirror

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
func (m *Mirror) pollStores(ctx context.Context, client *httpclient.Client) {
	var (
		pollCount                  int
		headSize                   uint64
		headDuration, idleDuration time.Duration
	)
	for notify.WaitForDuration(ctx, pollInterval) == nil {
		headDuration += pollInterval
		if m.GetHead().GetSize() != headSize {
			headSize, headDuration = m.GetHead().GetSize(), 0
		}
		hasWorkingFeed := m.countConnectedFeeds() > 0 && headDuration < checkpointTimeout
		idleDuration += pollInterval
		if hasWorkingFeed && idleDuration < headComparisonInterval {
			continue
		}
		target := m.selectPollTarget(pollCount)
		pollCount, idleDuration = pollCount+1, 0 // Also after a success: a hostile store could release one block per poll.
		if err := m.pollStore(ctx, client, target, hasWorkingFeed); err != nil {
			m.options.Logger.Debug("poll of a store failed", "source", target.URL, "error", err)
		}
		if !hasWorkingFeed { // Progress by polling does not show that the feeds have recovered.
			headSize = m.GetHead().GetSize()
		}
	}
}

// selectPollTarget selects mirrors and depots round-robin, however many stores a depot has. It pins
// no key: the content is verified, and a mirror that is behind knows only retired keys.
func (m *Mirror) selectPollTarget(pollCount int) transport.Target {
	targets := slices.Concat(m.options.SuccessorTargets, m.mirrorTargets)
	snapshot := m.GetLatestSnapshot()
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
func (m *Mirror) pollStore(ctx context.Context, client *httpclient.Client, target transport.Target, hasWorkingFeed bool) error {
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	pollContext, origin := m.newSource(pollContext, target)
	defer origin.disconnect(nil)
	defer func() { _ = origin.waitUntilApplied(ctx) }() // Fails only at shutdown.
	head, err := httpclient.FetchValue[protocol.Head](pollContext, client, target, httpclient.Request{Path: httpapi.PathHead}, httpapi.MaxProofSize)
	if err != nil {
		return err
	}
	size := head.Checkpoint.Checkpoint.Size
	if hasWorkingFeed && (notify.WaitForDuration(pollContext, pollInterval) != nil || size <= m.getNextHeight()) {
		return nil
	}
	for start := m.getNextHeight(); start < size; start += httpapi.MaxBlocksPerRequest {
		if err := m.fetchBlocks(pollContext, client, origin, start, min(start+httpapi.MaxBlocksPerRequest, size)); err != nil {
			return err
		}
	}
	if err := m.deliverItem(pollContext, origin, httpapi.FeedItem{Checkpoint: &head.Checkpoint}, httpapi.MaxProofSize); err != nil {
		return err
	}
	return origin.waitUntilApplied(pollContext)
}

func (m *Mirror) fetchBlocks(ctx context.Context, client *httpclient.Client, origin *source, start, end uint64) error {
	response, err := client.Send(ctx, origin.target, httpclient.Request{Path: httpapi.FormatBlocksPath(start, end)})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return httpapi.ReadBlocks(response.Body, start, end, func(block *protocol.CommittedBlock, size int) error {
		return m.deliverItem(ctx, origin, httpapi.FeedItem{Block: block}, size)
	})
}
