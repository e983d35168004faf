package server

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// QueryHandlers serves the unverified JSON that the ledger explorer shows.
type QueryHandlers struct {
	Service *query.Service
	Health  *query.HealthCollector
}

// ledgerQuery answers a request. Its result is discarded if it parses a malformed parameter.
type ledgerQuery func(ledger *query.Ledger, parameters *parameterParser) (any, error)

// ledgerQueries is indexed by the path after httpapi.PathExplorerPrefix.
var ledgerQueries = map[string]ledgerQuery{
	"faults": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.ListFaultyUnits(parameters.parseQueryUint("min_missed", query.DefaultMinMissedCount), parseOffset(parameters))
	},
	"events": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.ListEvents(parsePosition(parameters), parameters.getQueryText("filter"))
	},
	"proposal-heights": func(ledger *query.Ledger, _ *parameterParser) (any, error) {
		return ledger.ListProposalHeights()
	},
	"rounds/{round}/events": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.ListRoundEvents(parameters.parsePathUint("round"))
	},
	"series": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.SampleSeries(parameters.parseQueryUint("length", math.MaxUint64))
	},
	"rounds": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.ListSummaries(parsePosition(parameters))
	},
	"rounds/{round}": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		filter := cmp.Or(query.Filter(parameters.getQueryText("filter")), query.FilterAll)
		return ledger.DescribeRound(parameters.parsePathUint("round"), filter, parseOffset(parameters))
	},
	"blocks/{height}": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.DescribeBlock(parameters.parsePathUint("height"), parseOffset(parameters))
	},
	"units/{unit}": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.DescribeUnit(parameters.parsePathKey("unit"), parameters.parseQueryUint("before_round", math.MaxUint64))
	},
	"units/{unit}/rounds": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.ListUnitRounds(parameters.parsePathKey("unit"), parsePosition(parameters))
	},
	"search": func(ledger *query.Ledger, parameters *parameterParser) (any, error) {
		return ledger.Search(parameters.getQueryText("text"), parseOffset(parameters), parameters.parseQueryUint("last_round", math.MaxUint64))
	},
}

// RegisterRoutes adds the paths under httpapi.PathExplorerPrefix to mux.
func (h QueryHandlers) RegisterRoutes(mux httpserver.Mux) {
	const prefix = "GET " + httpapi.PathExplorerPrefix
	for path, answer := range ledgerQueries {
		mux.Handle(prefix+path, flow.ClassBackground, h.buildHandler(answer))
	}
	mux.Handle(prefix+"overview", flow.ClassBackground, bindQueryTask(h.serveOverview))
	mux.Handle(prefix+"depots", flow.ClassBackground, h.serveDepots)
	mux.Handle(prefix+"rounds.csv", flow.ClassBackground, bindQueryTask(h.serveRoundsCSV))
	mux.Handle(prefix+"faults.csv", flow.ClassBackground, bindQueryTask(h.serveFaultsCSV))
	// The verdict is as small as a status, and must not wait behind transfers.
	mux.Handle(prefix+"health", flow.ClassControl, h.serveHealth)
}

func (h QueryHandlers) serveOverview(writer http.ResponseWriter, request *http.Request, task protocol.TaskName) error {
	ledger, err := h.Service.GetLedger(task)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, httpserver.CacheOneSecond, ledger.GetOverview())
}

func (h QueryHandlers) serveDepots(writer http.ResponseWriter, request *http.Request) error {
	body, err := json.Marshal(h.Health.GetReport().Depots)
	if err == nil {
		writeTrackedBody(writer, request, "application/json", httpserver.CacheOneSecond, append(body, '\n'))
	}
	return err
}

func (h QueryHandlers) serveHealth(writer http.ResponseWriter, _ *http.Request) error {
	return httpserver.WriteJSON(writer, httpserver.CacheOneSecond, h.Health.GetReport().NetworkHealth)
}

// buildHandler writes the response after Execute returns, so a slow reader delays no other.
func (h QueryHandlers) buildHandler(answer ledgerQuery) httpserver.HandlerFunc {
	return bindQueryTask(func(writer http.ResponseWriter, request *http.Request, task protocol.TaskName) error {
		body, err := query.Execute(request.Context(), h.Service, task, func(ledger *query.Ledger) ([]byte, error) {
			parameters := &parameterParser{request: request}
			result, err := answer(ledger, parameters)
			if err := cmp.Or(parameters.err, err); err != nil {
				return nil, err
			}
			body, err := json.Marshal(result)
			return append(body, '\n'), err
		})
		if err != nil {
			return err
		}
		writeTrackedBody(writer, request, "application/json", httpserver.CacheOneSecond, body)
		return nil
	})
}

// bindQueryTask passes handler the query parameter task, or the default task without it.
func bindQueryTask(handler func(http.ResponseWriter, *http.Request, protocol.TaskName) error) httpserver.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		task, err := protocol.ParseTaskName(cmp.Or(request.URL.Query().Get("task"), protocol.DefaultTask.String()))
		if err != nil {
			return err
		}
		return handler(writer, request, task)
	}
}

func parseOffset(parameters *parameterParser) uint64 { return parameters.parseQueryUint("offset", 0) }

func parsePosition(parameters *parameterParser) query.Position {
	return query.Position{Offset: parseOffset(parameters), End: parameters.parseQueryUint("end", math.MaxUint64)}
}
