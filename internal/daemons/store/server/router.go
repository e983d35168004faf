// Package server holds the HTTP handlers of a store. Package httpapi defines the public
// paths; the packages that use a peer path define it.
//
// Each group of handlers registers its routes, each with a traffic class, on the mux of NewRouter.
// Handlers translate between HTTP and the store's components, and are safe for concurrent use.
package server

import (
	"net/http"
	"strings"

	"github.com/ciderlane/fedledger/internal/daemons/explorer"
	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// RouteGroup is a set of handlers.
type RouteGroup interface {
	RegisterRoutes(mux httpserver.Mux)
}

// NewRouter returns the handler of a store. Paths under httpapi.PathPeerPrefix are reachable
// only by the stores of the roster, and all others from any web origin.
func NewRouter(pool *peers.Pool, pacer *pacing.Pacer, scheduler *admission.Scheduler, groups ...RouteGroup,
) http.Handler {
	mux := pacedMux{routes: http.NewServeMux(), pacer: pacer, admission: scheduler}
	mux.Handle("/", flow.ClassControl, refuseUnknownPath)
	mux.Handle("OPTIONS /", flow.ClassControl, serveOptions)
	for _, group := range groups {
		group.RegisterRoutes(mux)
	}
	peerHandler := pool.RequireCaller(mux.routes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// URL.Path is unescaped, and the mux redirects a path that is not canonical.
		if strings.HasPrefix(request.URL.Path, httpapi.PathPeerPrefix) {
			peerHandler.ServeHTTP(writer, request)
			return
		}
		// The headers do not depend on Origin, so a cache needs only one copy. No response
		// depends on cookies or on the reader's network position.
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "*")
		header.Set("X-Content-Type-Options", "nosniff")
		// Each range of a multipart response costs a read and a write. RFC 9110 permits the whole body.
		if strings.Contains(request.Header.Get("Range"), ",") {
			request.Header.Del("Range")
		}
		mux.routes.ServeHTTP(writer, request)
	})
}

func refuseUnknownPath(writer http.ResponseWriter, request *http.Request) error {
	if explorer.RedirectBrowser(writer, request) {
		return nil
	}
	return protocol.Errorf(protocol.CodeNotFound, "store has no route for %.16s %.128q", request.Method, request.URL.Path)
}

// serveOptions answers a CORS preflight.
func serveOptions(writer http.ResponseWriter, _ *http.Request) error {
	header := writer.Header()
	header.Set("Access-Control-Allow-Methods", "GET, HEAD")
	header.Set("Access-Control-Allow-Headers", "Range")
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// sender implements replication.Sender.
type sender struct {
	writer  http.ResponseWriter
	request *http.Request
}

func (s sender) Read(buffer []byte) (int, error) { return s.request.Body.Read(buffer) }

func (s sender) Interrupt() { httpserver.InterruptBody(s.request) }

func (s sender) ReportProgress(progress *httpapi.UploadProgress) {
	if s.request.Header.Get("Expect") != "" {
		s.writer.WriteHeader(http.StatusContinue) // A concurrent Read would otherwise write it.
	}
	httpserver.WriteProgress(s.writer, progress)
}
