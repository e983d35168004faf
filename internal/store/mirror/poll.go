package mirror

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// pollStores reads the public interface of other stores while the feeds are insufficient:
// none is connected, the head has stopped, or the checkpoint of a validator change is missing.
func (m *Mirror) pollStores(ctx context.Context, client *transport.Client) {
	var (
		pollCount    int
		headSize     uint64
		headDuration time.Duration
	)
	for notify.WaitForDuration(ctx, pollInterval) == nil {
		if headDuration += pollInterval; m.GetHead().GetSize() != headSize {
			headSize, headDuration = m.GetHead().GetSize(), 0
		}
		if m.countConnectedFeeds() > 0 && headDuration < checkpointTimeout && len(m.options.DB.ListMissingTransitionSizes()) == 0 {
			continue
		}
		targets := m.listStoreTargets()
		target := targets[pollCount%len(targets)]
		pollCount++ // Also after a success: a hostile store could release one block per poll.
		if err := m.pollStore(ctx, client, target); err != nil {
			m.options.Logger.Debug("poll of a store failed", "source", target.URL, "error", err)
		}
		// Progress by polling does not show that the feeds have recovered.
		headSize = m.GetHead().GetSize()
	}
}

// listStoreTargets pins no key: the content is verified, and a mirror that is behind knows
// only retired keys.
func (m *Mirror) listStoreTargets() []transport.Target {
	targets := slices.Clone(m.mirrorTargets)
	for _, depot := range m.GetSnapshot().Roster {
		for _, store := range depot.Endpoints.Stores {
			targets = append(targets, transport.Target{URL: "https://" + store.Address})
		}
	}
	return targets
}

// pollStore copies the blocks, the transitions and the checkpoint that target has in addition.
func (m *Mirror) pollStore(ctx context.Context, client *transport.Client, target transport.Target) error {
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	pollContext, origin := newSource(pollContext, target)
	defer origin.disconnect(nil)
	defer func() { _ = origin.waitUntilApplied(ctx) }() // Fails only at shutdown.
	head, err := transport.FetchValue[protocol.Head](pollContext, client, target, transport.Request{Path: httpapi.PathHead}, httpapi.MaxProofSize)
	if err != nil {
		return err
	}
	size := head.Checkpoint.Checkpoint.Size
	for start := m.getNextHeight(); start < size; start += httpapi.MaxBlocksPerRequest {
		if err := m.fetchBlocks(pollContext, client, origin, start, min(start+httpapi.MaxBlocksPerRequest, size)); err != nil {
			return err
		}
	}
	if err := m.deliver(pollContext, origin, httpapi.FeedItem{Checkpoint: &head.Checkpoint}, httpapi.MaxProofSize); err != nil {
		return err
	}
	if err := origin.waitUntilApplied(pollContext); err != nil {
		return err
	}
	return m.fetchMissingTransitions(pollContext, client, origin)
}

func (m *Mirror) fetchBlocks(ctx context.Context, client *transport.Client, origin *source, start, end uint64) error {
	response, err := client.Send(ctx, origin.target, transport.Request{Path: httpapi.FormatBlocksPath(start, end)})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for height := start; height < end; height++ {
		frame, err := protocol.ReadFrame(response.Body, protocol.MaxBlockSize)
		if err != nil {
			return fmt.Errorf("read block at height %d: %w", height, err)
		}
		block, err := protocol.Decode[protocol.CommittedBlock](frame)
		if err != nil {
			return err
		}
		if err := checkHeight(block, height); err != nil {
			return err
		}
		if err := m.deliver(ctx, origin, httpapi.FeedItem{Block: block}, len(frame)); err != nil {
			return err
		}
	}
	// Reading the end of the body lets the next request reuse the connection.
	_, err = transport.ReadLimited(response.Body, 0)
	return err
}

func (m *Mirror) fetchMissingTransitions(ctx context.Context, client *transport.Client, origin *source) error {
	db := m.options.DB
	for _, validators := range db.GetValidatorHistory()[1:] {
		if db.GetTransitionCheckpoint(validators.ChangeHeight+1) != nil {
			continue
		}
		request := transport.Request{Path: httpapi.FormatTransitionPath(validators.Epoch)}
		transition, err := transport.FetchValue[protocol.Transition](ctx, client, origin.target, request, httpapi.MaxProofSize)
		if err != nil {
			return err
		}
		if err := m.deliver(ctx, origin, httpapi.FeedItem{Checkpoint: &transition.Head.Checkpoint}, httpapi.MaxProofSize); err != nil {
			return err
		}
	}
	return nil
}
