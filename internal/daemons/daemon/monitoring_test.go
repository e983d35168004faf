package daemon

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMonitoringHandlerSeparatesHealthFromReadiness(t *testing.T) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGauge(prometheus.GaugeOpts{Name: "fedledger_example"}))
	readiness := errors.New("catching up")
	handler := newMonitoringHandler(registry, func() error { return readiness })
	assertResponse := func(path string, expectedStatus int, expectedText string) {
		t.Helper()
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf("%s returned %d %q, expected %d with %q", path, response.Code, response.Body, expectedStatus, expectedText)
		}
	}
	assertResponse(PathHealth, http.StatusOK, "ok")
	assertResponse(PathMetrics, http.StatusOK, "fedledger_example 0")
	assertResponse("/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
	assertResponse(PathReadiness, http.StatusServiceUnavailable, "catching up")
	readiness = nil
	assertResponse(PathReadiness, http.StatusOK, "ok")
}
