package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Returning units ask for many different ranges, which all consist of the same few pages.
const (
	summariesPerPage = 64
	// maxCachedSummaryPages holds about 6 MB, and 56 days of rounds of 300 s.
	maxCachedSummaryPages = 256
	// A larger response yields to the round. As flow.ClassControl, those of a returning fleet would delay the receipts.
	maxControlSummariesSize = 8 << 10
	// catchUpQueueTimeout applies to a returning unit, which then waits without a connection.
	catchUpQueueTimeout = 500 * time.Millisecond
)

// summaryPageKey starts at a multiple of summariesPerPage. Only the last page of the ledger is shorter than that.
type summaryPageKey struct {
	task       protocol.TaskName
	start, end uint64
}

func (h *LedgerHandlers) serveSummaries(writer http.ResponseWriter, request *http.Request) error {
	start, end, err := parseLedgerRange(request, "start", "end", 0, httpapi.MaxSummariesPerRequest)
	if err != nil {
		return err
	}
	state, err := h.loadTaskState(request)
	if err != nil {
		return err
	}
	summaryCount := state.SummaryCount
	if end > summaryCount {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "end is %d, but this store has %d summaries",
			end, summaryCount)
	}
	summaries, err := h.listCachedSummaries(request.Context(), state.Task, start, end, summaryCount)
	if err != nil { // During a rebuild, a page may reach into the gap of the database although the range does not.
		if summaries, err = h.db.SelectTask(state.Task).ListEncodedSummaries(start, end); err != nil {
			return err
		}
	}
	if request.URL.Query().Has(httpapi.QueryNewestFirst) {
		slices.Reverse(summaries)
	}
	// An array differs from its length only in the major type of the first byte. The encoder would parse each element.
	const arrayType = 0x80
	header := cbor.RawMessage(protocol.Encode(len(summaries)))
	header[0] |= arrayType
	body := slices.Concat(slices.Insert(summaries, 0, header)...)
	if paced, isPaced := writer.(*pacedWriter); isPaced && len(body) > maxControlSummariesSize {
		if paced.class = flow.ClassBackground; request.TLS == nil && request.Close {
			paced.queueTimeout = catchUpQueueTimeout
		}
	}
	cacheControl := selectCacheControl(request, selectLedgerCacheControl(request, h.ledger))
	writeTrackedBody(writer, request, httpapi.ContentTypeCBOR, cacheControl, body)
	return nil
}

// listCachedSummaries returns a new slice of the summaries from start to end, which is at most summaryCount.
func (h *LedgerHandlers) listCachedSummaries(ctx context.Context, task protocol.TaskName, start, end, summaryCount uint64,
) ([]cbor.RawMessage, error) {
	summaries := make([]cbor.RawMessage, 0, 1+end-start)
	for pageStart := start - start%summariesPerPage; pageStart < end; pageStart += summariesPerPage {
		key := summaryPageKey{task, pageStart, min(pageStart+summariesPerPage, summaryCount)}
		page, err := h.summaryPages.getValue(ctx, key, maxCachedSummaryPages, func() ([]cbor.RawMessage, error) {
			return h.db.SelectTask(task).ListEncodedSummaries(key.start, key.end)
		})
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, page[max(start, key.start)-key.start:min(end, key.end)-key.start]...)
	}
	return summaries, nil
}
