package client

import (
	"context"

	"github.com/ciderlane/fedledger/protocol"
)

// summaryPosition names the chain of the first Count summaries by the hash of its last one.
type summaryPosition struct {
	_     struct{} `cbor:",toarray"`
	Count uint64
	Hash  protocol.Hash
}

func newSummaryPosition(state *protocol.State) *summaryPosition {
	return &summaryPosition{Count: state.SummaryCount, Hash: state.LastSummary}
}

// checkInKey marks the context of WaitForCheckIn.
type checkInKey struct{}

// postponeSummaries lets a unit that returns into its own round train first. It returns the position up to which the
// summaries are verified, or nil if the sync must verify them all now. The position is stored with the view, and no
// later head is adopted before the chain has reached it, so the check is late by one round at most and is never lost.
func (c *Client) postponeSummaries(ctx context.Context, head *signedHead, result *SyncResult) *summaryPosition {
	state, summaries := result.View.GetState(), head.extension.Summaries
	if ctx.Value(checkInKey{}) == nil || c.unitKey == nil || result.Previous == nil ||
		state.Round.Phase != protocol.PhaseOpen || !c.mayBeSampled(state, (*protocol.State).FindSampledTask) ||
		state.SummaryCount <= result.Previous.GetState().SummaryCount+1 ||
		len(summaries) != 1 || protocol.HashValue(&summaries[0]) != state.LastSummary {
		return nil
	}
	result.View.LastSummary = &summaries[0]
	return newSummaryPosition(result.Previous.GetState())
}

// finishBacklog verifies the summaries that WaitForCheckIn has postponed, if any.
func (c *Client) finishBacklog(ctx context.Context) error {
	if c.backlog.Load() == nil {
		return nil
	} else if err := c.viewLock.Acquire(ctx, 1); err != nil {
		return newCancellationError(ctx, "verify the missed summaries")
	}
	defer c.viewLock.Release(1)
	sources := c.prependPlainSources(c.sources.listForRead())
	return c.verifyBacklog(ctx, sources, &SyncResult{View: c.GetView(), Previous: c.GetView()})
}

// verifyBacklog is finishBacklog under viewLock, for a result that has the current view.
func (c *Client) verifyBacklog(ctx context.Context, sources []source, result *SyncResult) error {
	if c.backlog.Load() == nil {
		return nil
	}
	view := result.View
	result.View = new(*view) // Views are immutable.
	err := c.verifyNewSummaries(ctx, sources, nil, result)
	if result.View = view; err != nil {
		return err
	}
	return c.storeState(view, nil)
}

// verifyNewSummaries follows the hash chain of summaries from result.View back to the backlog or, without one, to
// result.Previous. It sets the summaries of result and its view.
func (c *Client) verifyNewSummaries(ctx context.Context, sources []source, knownSummaries []protocol.Summary,
	result *SyncResult,
) error {
	state, verified := result.View.GetState(), c.backlog.Load()
	start := max(1, state.SummaryCount) - 1
	if result.Previous != nil {
		if verified == nil {
			verified = newSummaryPosition(result.Previous.GetState())
		}
		start, result.View.LastSummary = verified.Count, result.Previous.LastSummary
	}
	progress := &c.catchUp
	if progress.startCount < start {
		*progress = summaryRange{}
	}
	err := c.visitSummaries(ctx, sources, state, start, knownSummaries, progress, func([]protocol.Summary) {})
	if err != nil {
		return err
	}
	previousHash := progress.startHash
	if newest := progress.newest; len(newest) > 0 {
		result.Summaries, result.SummaryCount = newest, progress.endCount-progress.startCount
		result.View.LastSummary = new(newest[len(newest)-1])
	}
	if *progress = (summaryRange{}); result.Previous == nil {
		return nil
	}
	return markInvalid(protocol.CheckHash("summary that precedes the new ones", previousHash, verified.Hash))
}
