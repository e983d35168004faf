package server

import (
	"cmp"
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/unitreports"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// UnitReportHandlers receives, exchanges and counts the reports of units.
type UnitReportHandlers struct {
	Registry *unitreports.Registry
	// listMutex admits one list of units at a time, so that anonymous readers occupy at most one core.
	listMutex *httpserver.AddressMutex
}

// RegisterRoutes adds the paths of unit reports to mux.
func (h UnitReportHandlers) RegisterRoutes(mux httpserver.Mux) {
	h.listMutex = new(httpserver.AddressMutex)
	mux.Handle("POST "+httpapi.PathUnitReports, flow.ClassControl, h.acceptReport)
	mux.Handle("GET "+httpapi.PathFleet, flow.ClassControl, h.serveFleet)
	for _, method := range []string{"GET ", "POST "} {
		mux.Handle(method+httpapi.PathFleetArchitectures+"{architecture}", flow.ClassControl, h.serveArchitecture)
		mux.Handle(method+httpapi.PathFleetTraffic+"{size}", flow.ClassControl, h.serveTraffic)
		mux.Handle(method+httpapi.FormatTaskPath("{task}", httpapi.PathFleet), flow.ClassControl, h.serveFleet)
	}
	mux.Handle("GET "+unitreports.PathChanges+"{cursor}", flow.ClassBackground, h.serveChanges)
}

func (h UnitReportHandlers) acceptReport(writer http.ResponseWriter, request *http.Request) error {
	body, err := httpclient.ReadLimited(request.Body, protocol.MaxUnitReportSize)
	if err != nil {
		return err
	}
	signed, err := protocol.Decode[protocol.SignedUnitReport](body)
	if err != nil {
		return err
	}
	if err := h.Registry.AddReport(signed); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

// countFleet counts the units that the body of a POST request lists, or else all.
func (h UnitReportHandlers) countFleet(request *http.Request) (*unitreports.FleetCounts, error) {
	if request.Method != http.MethodPost {
		return h.Registry.GetFleetCounts()
	}
	body, releaseBody := httpserver.TrackRequestBody(request)
	defer releaseBody()
	data, err := httpclient.ReadLimited(body, protocol.MaxProposalSize)
	if err != nil {
		return nil, err
	}
	unlock, err := h.listMutex.Lock(request.Context())
	if err != nil {
		return nil, err
	}
	defer unlock()
	keys, err := protocol.Decode[[]protocol.PublicKey](data)
	if err != nil {
		return nil, err
	}
	return h.Registry.CountListedUnits(*keys)
}

func (h UnitReportHandlers) serveFleet(writer http.ResponseWriter, request *http.Request) error {
	task, err := parsePathTask(request)
	if err != nil {
		return err
	}
	counts, err := h.countFleet(request)
	if err != nil {
		return err
	} else if request.PathValue("task") != "" {
		return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.GetTask(task))
	}
	return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.Version)
}

func (h UnitReportHandlers) serveArchitecture(writer http.ResponseWriter, request *http.Request) error {
	architecture := protocol.Architecture(request.PathValue("architecture"))
	task, err := protocol.ParseTaskName(cmp.Or(request.URL.Query().Get("task"), protocol.DefaultTask.String()))
	if err := cmp.Or(architecture.Validate(), err); err != nil {
		return err
	}
	counts, err := h.countFleet(request)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.GetArchitecture(task, architecture))
}

func (h UnitReportHandlers) serveTraffic(writer http.ResponseWriter, request *http.Request) error {
	size, err := httpserver.ParsePathUint(request, "size")
	if err != nil {
		return err
	}
	counts, err := h.countFleet(request)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.GetTraffic(size))
}

func (h UnitReportHandlers) serveChanges(writer http.ResponseWriter, request *http.Request) error {
	cursor, err := httpserver.ParsePathUint(request, "cursor")
	if err == nil {
		page := h.Registry.GetPage(cursor, request.URL.Query().Has(unitreports.SensorKeysParameter))
		writeTrackedBody(writer, request, httpapi.ContentTypeCBOR, httpserver.CacheNever, protocol.Encode(page))
	}
	return err
}
