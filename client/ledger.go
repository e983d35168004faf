package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// GetObject returns the encoded ledger object with hash.
func (c *Client) GetObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	return c.downloadObject(ctx, hash, protocol.MaxObjectSize)
}

// downloadObject is fetchEncodedObject for a large object, which each source continues at the same byte.
func (c *Client) downloadObject(ctx context.Context, hash protocol.Hash, maxSize int64) ([]byte, error) {
	var prefix prefixFile
	transfer := &download{client: c, path: httpapi.FormatObjectPath(hash), expectedHash: hash, maxSize: maxSize, destination: &prefix}
	if err := transfer.run(ctx, c.sources.listForRead(), func(*protocol.State) bool { return false }); err != nil {
		return nil, err
	}
	if transfer.size <= maxUnverifiedObjectSize {
		return prefix.memoryFile[:transfer.size], nil
	}
	return c.fetchEncodedObject(ctx, c.sources.listForRead(), hash, transfer.size)
}

// GetTypedObject returns the ledger object with hash, such as a protocol.Governance.
func GetTypedObject[T any](ctx context.Context, c *Client, hash protocol.Hash) (*T, error) {
	return decodeObject[T](c.GetObject(ctx, hash))
}

func (c *Client) fetchEncodedObject(ctx context.Context, sources []source, hash protocol.Hash, maxSize int64) ([]byte, error) {
	return c.fetchFrom(ctx, sources, httpapi.FormatObjectPath(hash), maxSize, func(body []byte) error {
		return protocol.CheckHash(fmt.Sprintf("object of %d bytes", len(body)), protocol.HashBytes(body), hash)
	})
}

func fetchObject[T any](ctx context.Context, c *Client, sources []source, hash protocol.Hash, maxSize int64) (*T, error) {
	return decodeObject[T](c.fetchEncodedObject(ctx, sources, hash, maxSize))
}

func decodeObject[T any](data []byte, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	value, err := protocol.Decode[T](data)
	return value, markInvalid(err)
}

// cachedConfig is immutable.
type cachedConfig struct {
	hash   protocol.Hash
	config *protocol.Config
	// older holds the configs that were used before, newest first. It is empty unless the network has tasks.
	older []cachedConfig
}

// GetConfig returns the parameters and the schema with hash. The latest result is cached, and in a network
// with tasks enough earlier ones for all of them.
func (c *Client) GetConfig(ctx context.Context, hash protocol.Hash) (*protocol.Config, error) {
	cached := c.config.Load()
	if cached.hash == hash {
		return cached.config, nil
	}
	ctx = context.WithValue(ctx, sparingReadKey{}, &atomic.Bool{})
	used, older := &cachedConfig{hash: hash}, slices.Insert(slices.Clone(cached.older), 0, cachedConfig{hash: cached.hash, config: cached.config})
	if index := slices.IndexFunc(older, func(other cachedConfig) bool { return other.hash == hash }); index >= 0 {
		used.config = older[index].config
		older = slices.Delete(older, index, index+1)
	} else if config, err := fetchObject[protocol.Config](ctx, c, c.sources.listForRead(), hash, maxConfigSize); err != nil {
		return nil, err
	} else if err := config.Validate(protocol.AnyCommittee); err != nil {
		return nil, markInvalid(err)
	} else {
		used.config = config
	}
	if view := c.GetView(); view != nil && view.GetState().HasTasks() {
		used.older = older[:min(len(older), protocol.MaxTaskCount)]
	}
	c.config.Store(used)
	return used.config, nil
}

// GetHeader returns the header at height, and the state after it, from the log of the view.
func (c *Client) GetHeader(ctx context.Context, height uint64) (*protocol.HeaderProof, error) {
	view, err := c.requireView(ctx)
	switch {
	case err != nil:
		return nil, err
	case height > view.GetHeight():
		return nil, fmt.Errorf("%w: height %d is above the verified height %d", ErrUnavailable, height, view.GetHeight())
	case height == view.GetHeight():
		return &view.Head.Last, nil
	}
	log := view.Head.Checkpoint.Checkpoint
	return fetchValue(ctx, c, c.sources.listForRead(), httpapi.FormatHeaderProofPath(height, log.Size), httpapi.MaxProofSize,
		func(proof *protocol.HeaderProof) error { return checkpoint.VerifyHeaderAt(proof, height, log) })
}

// GetSummary returns the summary that covers round. It fails with ErrUnavailable if the round
// has no outcome in the view, or like CheckRound.
func (t *Task) GetSummary(ctx context.Context, round uint64) (*protocol.Summary, error) {
	view, err := t.requireView(ctx)
	switch {
	case err != nil:
		return nil, err
	case round == 0 || view.LastSummary == nil || round > view.LastSummary.Round:
		return nil, cmp.Or(t.CheckRound(ctx, view, round),
			fmt.Errorf("%w: round %d has no outcome; the current round is %d", ErrUnavailable, round, view.GetRound().Number))
	case round >= view.LastSummary.FirstRound:
		return view.LastSummary, nil
	}
	return fetchProvenValue(ctx, t.Client, t.sources.listForRead(), httpapi.FormatTaskPath(t.name, httpapi.FormatRoundPath(round)),
		func(ctx context.Context, source source, limits *timeouts, summary *protocol.Summary) error {
			if round < summary.FirstRound || round > summary.Round || summary.Height > view.GetHeight() {
				return markInvalid(fmt.Errorf("summary of rounds %d to %d at height %d does not cover round %d up to height %d",
					summary.FirstRound, summary.Round, summary.Height, round, view.GetHeight()))
			}
			return t.verifySummary(ctx, source, limits, summary)
		})
}

// verifySummary checks summary against the state at its height. That state names it directly, or
// names the skipped range that the same block recorded after it.
func (t *Task) verifySummary(ctx context.Context, source source, limits *timeouts, summary *protocol.Summary) error {
	log := t.GetView().Head.Checkpoint.Checkpoint
	proof, err := requestProof[protocol.HeaderProof](ctx, t.Client, source, limits, httpclient.Request{Path: httpapi.FormatHeaderProofPath(summary.Height, log.Size)})
	if err != nil {
		return err
	}
	if err := checkpoint.VerifyHeaderAt(proof, summary.Height, log); err != nil {
		return markInvalid(err)
	}
	state, err := t.loadState(ctx, &proof.State)
	if protocol.GetErrorCode(err) == protocol.CodeNotFound && !errors.Is(err, ErrUnavailable) {
		return markInvalid(err) // The summary names a height before the task.
	} else if err != nil {
		return err
	}
	chain := []protocol.Summary{*summary}
	if state.SummaryCount == summary.Index+2 {
		next, err := requestProof[protocol.Summary](ctx, t.Client, source, limits, httpclient.Request{Path: httpapi.FormatObjectPath(state.LastSummary)})
		if err != nil {
			return err
		}
		chain = append(chain, *next)
	}
	return markInvalid(checkpoint.VerifySummaryChain(chain, len(chain), state.LastSummary))
}

// GetManifest returns the manifest of a round that is closed in the view, or nil for a skipped
// round, which has none.
func (t *Task) GetManifest(ctx context.Context, round uint64) (*protocol.Manifest, error) {
	view, err := t.requireView(ctx)
	if err != nil {
		return nil, err
	}
	hash, sampledCount := view.GetRound().Manifest, view.GetRound().SampledCount
	if round != view.GetRound().Number || hash == (protocol.Hash{}) {
		summary, err := t.GetSummary(ctx, round)
		if err != nil || summary.Reason == protocol.ReasonSkipped {
			return nil, err
		}
		hash, sampledCount = summary.Manifest, summary.SampledCount
	}
	return decodeObject[protocol.Manifest](t.downloadObject(ctx, hash, httpapi.MaxProofSize+int64(sampledCount)*maxManifestSizePerUnit))
}
