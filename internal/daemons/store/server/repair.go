package server

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/repair"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// RepairHandlers serves the peer paths of retention and repair.
type RepairHandlers struct {
	Ledger      *localledger.Ledger
	ModelSyncer *modelsync.Syncer
	Repairer    *repair.Repairer
	Peers       *peers.Pool
}

// RegisterRoutes adds the routes to mux, whose peer paths require peers.RequireCaller.
func (h *RepairHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+repair.PathStoredRound, flow.ClassControl, h.serveStoredRound)
	mux.Handle("GET "+repair.FormatStoredRoundPath("{task}"), flow.ClassControl, h.serveStoredRound)
	mux.Handle("GET "+repair.PatternHandover, flow.ClassControl, requireSibling(h.Peers, h.serveHandover))
	mux.Handle("GET "+repair.PatternInventory, flow.ClassControl, requireSibling(h.Peers, h.serveInventory))
	mux.Handle("GET "+repair.PatternIntactBelow, flow.ClassControl, requireSibling(h.Peers, h.serveIntactBelow))
}

func (h *RepairHandlers) serveStoredRound(writer http.ResponseWriter, request *http.Request) error {
	task, err := selectPathTask(h.Ledger.GetSnapshot(), request)
	if err == nil {
		httpserver.WriteValue(writer, httpserver.CacheNever, h.ModelSyncer.GetStoredRound(task.State.Task))
	}
	return err
}

func (h *RepairHandlers) serveInventory(writer http.ResponseWriter, request *http.Request) error {
	round, err := httpserver.ParsePathUint(request, "round")
	if err != nil {
		return err
	}
	inventory, err := h.Repairer.BuildInventory(round)
	if err == nil {
		httpserver.WriteBody(writer, "application/octet-stream", httpserver.CacheNever, inventory)
	}
	return err
}

func (h *RepairHandlers) serveIntactBelow(writer http.ResponseWriter, request *http.Request) error {
	key, err := httpserver.ParsePathHash(request, "layout")
	if err == nil {
		httpserver.WriteValue(writer, httpserver.CacheNever, h.Repairer.GetIntactBelow(key))
	}
	return err
}

func (h *RepairHandlers) serveHandover(_ http.ResponseWriter, request *http.Request) error {
	rosterHash, err := httpserver.ParsePathHash(request, "roster")
	if err != nil {
		return err
	}
	key, err := parseBlobKey(request)
	if err != nil {
		return err
	}
	return h.Repairer.ConfirmHandover(request.Context(), rosterHash, key)
}
