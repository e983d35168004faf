package server

import (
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
}

// RegisterRoutes adds the paths of unit reports to mux.
func (h UnitReportHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("POST "+httpapi.PathUnitReports, flow.ClassControl, h.acceptReport)
	mux.Handle("GET "+httpapi.PathFleet, flow.ClassControl, h.serveFleet)
	mux.Handle("GET "+httpapi.PathFleetArchitectures+"{architecture}", flow.ClassControl, h.serveArchitecture)
	mux.Handle("GET "+httpapi.PathFleetTraffic+"{size}", flow.ClassControl, h.serveTraffic)
	mux.Handle("GET "+httpapi.FormatTaskPath("{task}", httpapi.PathFleet), flow.ClassControl, h.serveFleet)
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

func (h UnitReportHandlers) serveFleet(writer http.ResponseWriter, request *http.Request) error {
	task, err := parsePathTask(request)
	if err != nil {
		return err
	}
	counts, err := h.Registry.GetFleetCounts()
	if err != nil {
		return err
	} else if request.PathValue("task") != "" {
		return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.GetTask(task))
	}
	return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.Version)
}

func (h UnitReportHandlers) serveArchitecture(writer http.ResponseWriter, request *http.Request) error {
	architecture := protocol.Architecture(request.PathValue("architecture"))
	if err := architecture.Validate(); err != nil {
		return err
	}
	counts, err := h.Registry.GetFleetCounts()
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, httpserver.CacheNever, counts.GetArchitecture(architecture))
}

func (h UnitReportHandlers) serveTraffic(writer http.ResponseWriter, request *http.Request) error {
	size, err := httpserver.ParsePathUint(request, "size")
	if err != nil {
		return err
	}
	counts, err := h.Registry.GetFleetCounts()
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
