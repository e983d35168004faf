package server

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// QueryHandlers serves the unverified JSON that the ledger explorer shows.
type QueryHandlers struct {
	Service *query.Service
	Health  *query.HealthCollector
}

// ledgerQuery answers request, whose query parameter "offset" is already parsed.
type ledgerQuery func(ledger *query.Ledger, request *http.Request, offset uint64) (any, error)

// RegisterRoutes adds the paths under httpapi.PathExplorerPrefix to mux.
func (h QueryHandlers) RegisterRoutes(mux transport.Mux) {
	for path, handler := range map[string]transport.HandlerFunc{
		"overview":              h.serveOverview,
		"rounds.csv":            h.serveRoundsCSV,
		"faults.csv":            h.serveFaultsCSV,
		"faults":                h.buildHandler(queryFaults),
		"events":                h.buildHandler(queryEvents),
		"proposal-heights":      h.buildHandler(queryProposalHeights),
		"rounds/{round}/events": h.buildHandler(queryRoundEvents),
		"depots":                h.serveDepots,
		"series":                h.buildHandler(querySeries),
		"rounds":                h.buildHandler(querySummaries),
		"rounds/{round}":        h.buildHandler(queryRound),
		"blocks/{height}":       h.buildHandler(queryBlock),
		"units/{unit}":          h.buildHandler(queryUnit),
		"units/{unit}/rounds":   h.buildHandler(queryUnitRounds),
		"search":                h.buildHandler(querySearch),
	} {
		mux.Handle("GET "+httpapi.PathExplorerPrefix+path, flow.ClassBackground, handler)
	}
	// The verdict is as small as a status, and must not wait behind transfers.
	mux.Handle("GET "+httpapi.PathExplorerPrefix+"health", flow.ClassControl, h.serveHealth)
}

func (h QueryHandlers) serveOverview(writer http.ResponseWriter, _ *http.Request) error {
	return transport.WriteJSON(writer, transport.CacheOneSecond, h.Service.GetOverview())
}

func (h QueryHandlers) serveDepots(writer http.ResponseWriter, _ *http.Request) error {
	return transport.WriteJSON(writer, transport.CacheOneSecond, h.Health.GetReport().Depots)
}

func (h QueryHandlers) serveHealth(writer http.ResponseWriter, _ *http.Request) error {
	return transport.WriteJSON(writer, transport.CacheOneSecond, h.Health.GetReport().NetworkHealth)
}

// buildHandler writes the response after Execute returns, so a slow reader delays no other.
func (h QueryHandlers) buildHandler(answer ledgerQuery) transport.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		offset, err := transport.ParseQueryUint(request, "offset", 0)
		if err != nil {
			return err
		}
		body, err := query.Execute(request.Context(), h.Service, func(ledger *query.Ledger) ([]byte, error) {
			result, err := answer(ledger, request, offset)
			if err != nil {
				return nil, err
			}
			body, err := json.Marshal(result)
			return append(body, '\n'), err
		})
		if err != nil {
			return err
		}
		defer transport.TrackResponseBuffer(request, body)()
		transport.WriteBody(writer, "application/json", transport.CacheOneSecond, body)
		return nil
	}
}

func querySeries(ledger *query.Ledger, request *http.Request, _ uint64) (any, error) {
	length, err := transport.ParseQueryUint(request, "length", math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return ledger.SampleSeries(length)
}

func parsePosition(request *http.Request, offset uint64) (query.Position, error) {
	end, err := transport.ParseQueryUint(request, "end", math.MaxUint64)
	return query.Position{Offset: offset, End: end}, err
}

func querySummaries(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	position, err := parsePosition(request, offset)
	if err != nil {
		return nil, err
	}
	return ledger.ListSummaries(position)
}

func queryEvents(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	position, err := parsePosition(request, offset)
	if err != nil {
		return nil, err
	}
	return ledger.ListEvents(position, request.URL.Query().Get("filter"))
}

func queryProposalHeights(ledger *query.Ledger, _ *http.Request, _ uint64) (any, error) {
	return ledger.ListProposalHeights()
}

func queryRoundEvents(ledger *query.Ledger, request *http.Request, _ uint64) (any, error) {
	round, err := transport.ParsePathUint(request, "round")
	if err != nil {
		return nil, err
	}
	return ledger.ListRoundEvents(round)
}

func queryFaults(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	minMissedCount, err := transport.ParseQueryUint(request, "min_missed", query.DefaultMinMissedCount)
	if err != nil {
		return nil, err
	}
	return ledger.ListFaultyUnits(minMissedCount, offset)
}

func queryRound(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	round, err := transport.ParsePathUint(request, "round")
	if err != nil {
		return nil, err
	}
	return ledger.DescribeRound(round, cmp.Or(query.Filter(request.URL.Query().Get("filter")), query.FilterAll), offset)
}

func queryBlock(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	height, err := transport.ParsePathUint(request, "height")
	if err != nil {
		return nil, err
	}
	return ledger.DescribeBlock(height, offset)
}

func queryUnit(ledger *query.Ledger, request *http.Request, _ uint64) (any, error) {
	key, err := transport.ParsePathKey(request, "unit")
	if err != nil {
		return nil, err
	}
	beforeRound, err := transport.ParseQueryUint(request, "before_round", math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return ledger.DescribeUnit(key, beforeRound)
}

func queryUnitRounds(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	key, err := transport.ParsePathKey(request, "unit")
	if err != nil {
		return nil, err
	}
	position, err := parsePosition(request, offset)
	if err != nil {
		return nil, err
	}
	return ledger.ListUnitRounds(key, position)
}

func querySearch(ledger *query.Ledger, request *http.Request, offset uint64) (any, error) {
	lastRound, err := transport.ParseQueryUint(request, "last_round", math.MaxUint64)
	if err != nil {
		return nil, err
	}
	return ledger.Search(request.URL.Query().Get("text"), offset, lastRound)
}
