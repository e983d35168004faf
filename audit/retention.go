package audit

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// findKeptRounds sets a.firstKeptRound and a.firstKeptVoidRound for an audit of selected. The state
// counts the void rounds of protocol version 1 and the empty ones of version 2 toward the retention,
// but stores do not, so they may keep more.
func (a *auditor) findKeptRounds(ctx context.Context, summaries *summaryLog, selected []*protocol.Summary) error {
	state := a.source.view.GetState()
	a.firstKeptRound, a.firstKeptVoidRound = state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom
	position := slices.IndexFunc(selected, func(summary *protocol.Summary) bool {
		return state.HasExpiredBlobs(summary) && !isExpiryExact(state, summary)
	})
	if position < 0 {
		return nil
	}
	var firstRound, firstVoidRound, aggregatedCount, voidCount uint64
	for index := summaries.count - 1; index > selected[position].Index && firstRound == 0; index-- {
		summary, err := summaries.getSummary(ctx, index)
		if a.options.IsArchive && errors.Is(err, client.ErrUnavailable) {
			return nil // An export that holds such content also holds these summaries.
		} else if err != nil {
			return err
		}
		if summary.Outcome == protocol.OutcomeAggregated {
			aggregatedCount++
			if aggregatedCount == state.Retention.BlobRounds {
				firstRound = summary.Round
			}
		} else if summary.IsCountedVoidRound() {
			voidCount++
			if voidCount == state.Retention.BlobRounds {
				firstVoidRound = summary.Round
			}
		}
	}
	a.firstKeptRound, a.firstKeptVoidRound = firstRound, firstVoidRound
	return nil
}

// isExpiryExact reports whether stores follow state, in which the blobs of summary have expired.
func isExpiryExact(state *protocol.State, summary *protocol.Summary) bool {
	return summary.Version >= protocol.Version3 || summary.Version == protocol.Version2 && summary.Round < state.BlobsRetainedFrom
}

// mayBeKept reports whether the audit requests the content of summary.
func (a *auditor) mayBeKept(summary *protocol.Summary) bool {
	if a.source.archivedIndexes != nil { // A continuous archive outlives the retention.
		return true
	}
	state := a.source.view.GetState()
	isInWindow := summary.Round >= a.firstKeptRound && (summary.Outcome != protocol.OutcomeVoid || summary.Round >= a.firstKeptVoidRound)
	return !state.HasExpiredBlobs(summary) || isInWindow && !isExpiryExact(state, summary)
}

// describeBaseModel returns the properties, other than the hash, of the base model's files of summary. They expire with
// its blobs, whatever the retention of models. A client that doubts an expiry syncs, which would change the head of an export.
func (s *source) describeBaseModel(summary *protocol.Summary) client.ModelFile {
	if s.archivedIndexes == nil && s.view.GetState().HasExpiredBlobs(summary) {
		return client.ModelFile{Round: 0, Config: summary.Config}
	}
	return client.ModelFile{Round: math.MaxUint64, Config: summary.Config}
}
