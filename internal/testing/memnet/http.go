package memnet

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// StartHTTPServer serves handler without TLS until the test ends, and returns its URL.
func (n *Network) StartHTTPServer(t testing.TB, handler http.Handler) string {
	listener, err := n.OpenListener(t.Context(), "tcp", "server.invalid:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}
