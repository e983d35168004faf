package server

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// Paths for a load balancer. PathHealth succeeds while the store runs, and PathReadiness
// while it is ready.
const (
	PathHealth    = "/healthz"
	PathReadiness = "/readyz"
)

// StatusHandlers serves the store's unverified description of itself.
type StatusHandlers struct{ GetStatus func() httpapi.Status }

// RegisterRoutes adds the status, health and readiness paths to mux.
func (h StatusHandlers) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+httpapi.PathStatus, flow.ClassControl, h.serveStatus)
	mux.Handle("GET "+PathHealth, flow.ClassControl, serveHealth)
	mux.Handle("GET "+PathReadiness, flow.ClassControl, h.serveReadiness)
}

func (h StatusHandlers) serveStatus(writer http.ResponseWriter, _ *http.Request) error {
	return httpserver.WriteJSON(writer, httpserver.CacheNever, h.GetStatus())
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) error {
	httpserver.WriteBody(writer, "text/plain; charset=utf-8", httpserver.CacheNever, []byte("ok\n"))
	return nil
}

func (h StatusHandlers) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	if err := new(h.GetStatus()).CheckReadiness(); err != nil {
		return err
	}
	return serveHealth(writer, request)
}
