package mockstore

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// query is a read of the first size blocks, with exclusive access to the history.
type query struct {
	*History
	request *http.Request
	header  http.Header
	size    uint64
}

func (s *Store) registerLedgerRoutes() {
	// A route returns nil if the store does not have the answer yet.
	for pattern, getBody := range map[string]func(query) []byte{
		httpapi.PathHead:                query.getHead,
		"/v1/receipts/{round}/{unit}":   query.getReceipt,
		"/v1/headers/{start}/{end}":     query.getHeader,
		"/v1/consistency/{start}/{end}": query.getConsistency,
		"/v1/transitions/{start}":       query.getTransition,
		"/v1/summaries/{start}/{end}":   query.getSummaries,
		"/v1/rounds/{start}":            query.getRound,
		"/v1/blocks/{start}/{end}":      query.getBlocks,
		"/v1/objects/{hash}":            query.getObject,
	} {
		s.mux.Handle("GET "+pattern, httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
			history := s.history.Load()
			isLongPoll := request.URL.RawQuery != ""
			var body []byte
			if err := history.changed.WaitUntil(request.Context(), func() bool {
				history.mutex.Lock()
				defer history.mutex.Unlock()
				q := query{History: history, request: request, header: writer.Header(), size: cmp.Or(s.frozenSize.Load(), uint64(len(history.ledger.Blocks)))}
				body = getBody(q)
				return body != nil || !isLongPoll
			}); err != nil || body == nil {
				return protocol.Errorf(protocol.CodeNotYetAvailable, "%s is not available", request.URL.Path)
			}
			httpserver.WriteBody(writer, httpapi.ContentTypeCBOR, httpserver.CacheNever, body)
			return nil
		}))
	}
}

func parseUpdateKey(request *http.Request) updateKey {
	return updateKey{testutil.RequireValue(httpserver.ParsePathUint(request, "round")), testutil.RequireValue(httpserver.ParsePathKey(request, "unit"))}
}

func (q query) parseNumber(name string) uint64 {
	return testutil.RequireValue(httpserver.ParsePathUint(q.request, name))
}

func (q query) getCurrentRound() *protocol.Round {
	return &q.ledger.Results[q.size-1].Snapshot.State.Round
}

func (q query) getHead() []byte {
	if q.getCurrentRound().Number <= testutil.RequireValue(httpserver.ParseQueryUint(q.request, httpapi.QueryAfterRound, 0)) {
		return nil
	}
	if proof := q.proveKnownSize(); proof != nil {
		extension := &httpapi.HeadExtension{Consistency: proof, Summaries: q.ledger.Results[q.getCurrentRound().OpenHeight].Summaries}
		q.header.Set(httpapi.HeaderHeadExtension, httpapi.FormatHeadExtension(extension))
	}
	return protocol.Encode(q.ledger.GetHead(q.size))
}

func (q query) proveKnownSize() []protocol.Hash {
	if knownSize := testutil.RequireValue(httpserver.ParseQueryUint(q.request, httpapi.QueryKnownSize, q.size)); knownSize < q.size {
		return testutil.RequireValue(checkpoint.ProveConsistency(knownSize, q.size, &q.ledger.Log))
	}
	return nil
}

func (q query) getReceipt() []byte {
	key := parseUpdateKey(q.request)
	var response httpapi.ReceiptResponse
	switch height, isCommitted := q.heights[key]; {
	case isCommitted && height < q.size:
		response.Receipt = q.ledger.GetReceipt(height, 0, q.size)
	case q.getCurrentRound().IsClosed(key.round):
		if response.Closed = q.ledger.GetHead(q.size); response.Closed.Last.State.Version >= protocol.Version4 {
			response.Absence = q.ledger.GetAbsenceProof(key.round, key.unit, q.size)
		}
	default:
		return nil
	}
	response.Consistency = q.proveKnownSize()
	return protocol.Encode(&response)
}

func (q query) getHeader() []byte {
	if q.parseNumber("end") > q.size {
		return nil
	}
	return protocol.Encode(q.ledger.GetHeaderProof(q.parseNumber("start"), q.parseNumber("end")))
}

func (q query) getConsistency() []byte {
	if q.parseNumber("end") > q.size {
		return nil
	}
	return protocol.Encode(testutil.RequireValue(checkpoint.ProveConsistency(q.parseNumber("start"), q.parseNumber("end"), &q.ledger.Log)))
}

func (q query) getTransition() []byte {
	for height, result := range q.ledger.Results[:q.size] {
		if result.Snapshot.Validators.Epoch == q.parseNumber("start") {
			return protocol.Encode(q.ledger.GetTransition(uint64(height)))
		}
	}
	return nil
}

func (q query) listSummaries() (summaries []protocol.Summary) {
	for _, result := range q.ledger.Results[:q.size] {
		summaries = append(summaries, result.Summaries...)
	}
	return summaries
}

func (q query) getSummaries() []byte {
	if summaries := q.listSummaries(); q.parseNumber("end") <= uint64(len(summaries)) {
		if summaries = summaries[q.parseNumber("start"):q.parseNumber("end")]; q.request.URL.Query().Has(httpapi.QueryNewestFirst) {
			slices.Reverse(summaries)
		}
		return protocol.Encode(summaries)
	}
	return nil
}

func (q query) getRound() []byte {
	summaries := q.listSummaries()
	if index := slices.IndexFunc(summaries, func(summary protocol.Summary) bool { return summary.Round >= q.parseNumber("start") }); index >= 0 {
		return protocol.Encode(&summaries[index])
	}
	return nil
}

func (q query) getBlocks() (body []byte) {
	if q.parseNumber("end") > q.size {
		return nil
	}
	for _, block := range q.ledger.Blocks[q.parseNumber("start"):q.parseNumber("end")] {
		body = protocol.AppendFrame(body, protocol.Encode(block))
	}
	return body
}

func (q query) getObject() []byte {
	return q.ledger.Objects[testutil.RequireValue(httpserver.ParsePathHash(q.request, "hash"))]
}
