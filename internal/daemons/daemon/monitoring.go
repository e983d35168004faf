package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// Paths of the monitoring listener.
const (
	// PathMetrics serves the Prometheus metrics.
	PathMetrics = "/metrics"
	// PathHealth answers 200 once the daemon has opened its data directory and listeners.
	PathHealth = "/healthz"
	// PathReadiness answers 200 if the daemon can do its work, else 503 with the reason.
	PathReadiness = "/readyz"
)

func newMonitoringHandler(gatherer prometheus.Gatherer, checkReadiness func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+PathMetrics, promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.Handle("GET "+PathHealth, newProbeHandler(func() error { return nil }))
	mux.Handle("GET "+PathReadiness, newProbeHandler(checkReadiness))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

func newProbeHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n") // The client has no other channel for an error.
	}
}

func serveMonitoring(ctx context.Context, stack transport.Stack, address string, handler http.Handler,
	logger *slog.Logger,
) error {
	listener, err := stack.OpenListener(ctx, address)
	if err != nil {
		return fmt.Errorf("monitoring_address: %w", err)
	}
	return httpserver.Serve(ctx, stack, listener, httpserver.Options{Handler: handler, MaxConnections: maxMonitoringConnections, Logger: logger})
}
