package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// summaryLog gives access by index to the summaries of one view. It downloads them in pages,
// each verified against a header, so a lookup does not grow with the ledger.
type summaryLog struct {
	source *source
	// state is the view of the task of the summaries.
	state *protocol.State
	count uint64

	mutex sync.Mutex
	pages map[uint64][]protocol.Summary
}

func newSummaryLog(source *source, state *protocol.State) *summaryLog {
	return &summaryLog{source: source, state: state, count: state.SummaryCount, pages: map[uint64][]protocol.Summary{}}
}

// getSummary returns the summary with index, which is less than l.count.
func (l *summaryLog) getSummary(ctx context.Context, index uint64) (*protocol.Summary, error) {
	start := index - index%summariesPerPage
	l.mutex.Lock()
	page, isLoaded := l.pages[start]
	l.mutex.Unlock()
	if !isLoaded {
		end := min(start+summariesPerPage, l.count)
		var err error
		if page, err = l.fetchPage(ctx, start, end); err != nil {
			view := l.source.view
			return nil, location{view.GetRound().Number, view.GetHeight()}.wrapFetchError(
				fmt.Sprintf("summaries %d to %d", start, end-1), err)
		}
		l.mutex.Lock()
		l.pages[start] = page
		l.mutex.Unlock()
	}
	return &page[index-start], nil
}

// listSummaries returns the summaries with the ascending indexes.
func (l *summaryLog) listSummaries(ctx context.Context, indexes []uint64) ([]*protocol.Summary, error) {
	isInSamePage := func(a, b uint64) bool { return a/summariesPerPage == b/summariesPerPage }
	firstIndexes := slices.CompactFunc(slices.Clone(indexes), isInSamePage)
	_, err := parallel.Map(ctx, firstIndexes, maxConcurrentPages, l.getSummary)
	summaries := make([]*protocol.Summary, len(indexes))
	for position := 0; err == nil && position < len(indexes); position++ {
		summaries[position], err = l.getSummary(ctx, indexes[position])
	}
	return summaries, err
}

// findPreviousRound returns the last summary before index that has blocks, or nil.
func (l *summaryLog) findPreviousRound(ctx context.Context, index uint64) (*protocol.Summary, error) {
	for ; index > 0; index-- {
		summary, err := l.getSummary(ctx, index-1)
		if err != nil || summary.OpenHeight < summary.Height {
			return summary, err
		}
	}
	return nil, nil
}

func (l *summaryLog) fetchPage(ctx context.Context, start, end uint64) ([]protocol.Summary, error) {
	var page []protocol.Summary
	var anchorErr error
	// A continuous archive has headers only for its own rounds, but every page up to its head.
	var next *protocol.Summary
	if indexes := l.source.archivedIndexes; indexes != nil && end < l.count && !indexes.containsIndex(end-1) {
		if next, anchorErr = l.getSummary(ctx, end); anchorErr != nil {
			return nil, anchorErr
		}
	}
	path := httpapi.FormatTaskPath(l.state.Task, httpapi.FormatSummariesPath(start, end))
	body, err := l.source.client.Fetch(ctx, path, summariesPerPage*httpapi.MaxSummarySize, func(body []byte) (err error) {
		if page, err = decodePage(body, start, end, l.source.view.GetHeight()); err != nil {
			return err
		}
		last := &page[len(page)-1]
		var expected protocol.Hash
		if next != nil {
			expected = next.Previous
		} else if expected, anchorErr = l.fetchAnchor(ctx, end, last.Height); anchorErr != nil {
			return nil // The source of the page is not at fault.
		}
		if actual := protocol.HashValue(last); actual != expected {
			return fmt.Errorf("summary %d has hash %s, expected %s", end-1, actual, expected)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if anchorErr != nil {
		return nil, anchorErr
	}
	return page, l.source.archive.writeFile(path, body)
}

// decodePage decodes the summaries with indexes start to end-1 and checks their hash chain.
func decodePage(body []byte, start, end, maxHeight uint64) ([]protocol.Summary, error) {
	decoded, err := protocol.Decode[[]protocol.Summary](body)
	if err != nil {
		return nil, err
	}
	page := *decoded
	if uint64(len(page)) != end-start {
		return nil, fmt.Errorf("page has %d summaries, expected %d", len(page), end-start)
	}
	for position := range page {
		summary := &page[position]
		switch index := start + uint64(position); {
		case summary.Index != index:
			return nil, fmt.Errorf("summary has index %d, expected %d", summary.Index, index)
		case summary.OpenHeight == 0 || summary.OpenHeight > summary.Height || summary.Height > maxHeight:
			return nil, fmt.Errorf("summary of round %d spans heights %d to %d, expected a range within 1 to %d",
				summary.Round, summary.OpenHeight, summary.Height, maxHeight)
		case position > 0 && summary.Previous != protocol.HashValue(&page[position-1]):
			return nil, fmt.Errorf("summary of round %d does not link to the summary of round %d", summary.Round, page[position-1].Round)
		}
	}
	return page, nil
}

// fetchAnchor returns the hash of the summary with index end-1 according to the block at
// height, or zero if that block does not determine it.
func (l *summaryLog) fetchAnchor(ctx context.Context, end, height uint64) (protocol.Hash, error) {
	if end == l.count {
		return l.state.LastSummary, nil
	}
	proof, err := l.source.fetchHeader(ctx, height)
	if err != nil {
		return protocol.Hash{}, err
	}
	state, err := proof.State.LoadTask(l.state.Task, l.source.newObjectSource(ctx))
	if protocol.GetErrorCode(err) == protocol.CodeNotFound && !errors.Is(err, client.ErrUnavailable) {
		return protocol.Hash{}, nil // The task did not exist at that height.
	} else if err != nil {
		return protocol.Hash{}, err
	}
	switch state.SummaryCount {
	case end:
		return state.LastSummary, nil
	case end + 1: // The same block also recorded skipped round numbers.
		skipped, err := fetchTypedObject[protocol.Summary](ctx, l.source, state.LastSummary)
		if err != nil {
			return protocol.Hash{}, err
		}
		return skipped.Previous, nil
	default:
		return protocol.Hash{}, nil
	}
}
