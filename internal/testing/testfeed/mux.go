package testfeed

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// UnpacedMux implements httpserver.Mux without a pacer.
type UnpacedMux struct{ *http.ServeMux }

// Handle registers handler and ignores its class.
func (m UnpacedMux) Handle(pattern string, _ flow.Class, handler httpserver.HandlerFunc) {
	m.ServeMux.Handle(pattern, handler)
}
