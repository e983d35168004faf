package server

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/publication"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// SumHandlers serves the peer paths of aggregation.
type SumHandlers struct {
	Publisher *publication.Publisher
	Peers     *peers.Pool

	transfers peerTransferLimiter
}

// RegisterRoutes adds the routes to mux, whose peer paths require peers.RequireCaller.
func (h *SumHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+publication.PatternAttestations, flow.ClassControl, h.serveAttestations)
	mux.Handle("GET "+publication.PatternSum, flow.ClassPublication, h.transfers.limitHandler(h.serveSum))
	mux.Handle("GET "+publication.PatternSiblingSum, flow.ClassPublication, requireSibling(h.Peers, h.serveSiblingSum))
}

func (h *SumHandlers) serveAttestations(writer http.ResponseWriter, request *http.Request) error {
	manifest, err := httpserver.ParsePathHash(request, "manifest")
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", httpserver.CacheNever)
	writer.Header().Set("Content-Type", contentTypeBinary)
	return h.Publisher.StreamAttestations(request.Context(), manifest, func(frames []byte) error {
		if _, err := writer.Write(frames); err != nil {
			return err
		}
		return http.NewResponseController(writer).Flush()
	})
}

func (h *SumHandlers) serveSum(writer http.ResponseWriter, request *http.Request) error {
	manifest, name, err := h.parseSumPath(request)
	if err != nil {
		return err
	}
	sum, err := h.Publisher.GetEncodedSum(manifest, name.HolderSets[0])
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", contentTypeBinary)
	return sum.WriteSegments(writer, request)
}

// parseSumPath returns at least one holder set.
func (h *SumHandlers) parseSumPath(request *http.Request) (hash protocol.Hash, name publication.SumRequest, err error) {
	if hash, err = httpserver.ParsePathHash(request, "manifest"); err == nil {
		resource := request.PathValue("resource")
		name, err = publication.ParseSumRequest(h.Peers.GetCommittee(), resource, request.PathValue("name"))
	}
	return hash, name, err
}

func (h *SumHandlers) serveSiblingSum(writer http.ResponseWriter, request *http.Request) error {
	manifest, name, err := h.parseSumPath(request)
	if err != nil {
		return err
	}
	body, err := h.Publisher.GetSiblingSum(request.Context(), manifest, name)
	if err == nil {
		httpserver.WriteBody(writer, contentTypeBinary, httpserver.CacheNever, body)
	}
	return err
}

// requireSibling admits only the stores of this depot to handler.
func requireSibling(pool *peers.Pool, handler httpserver.HandlerFunc) httpserver.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if self, isMember := pool.GetSelf(); !isMember || peers.GetCallerDepot(request.Context()) != self.DepotIndex {
			return protocol.Errorf(protocol.CodeForbidden, "path requires the store key of this depot")
		}
		return handler(writer, request)
	}
}
