package testfeed

import (
	"net/http"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// UnpacedMux implements transport.Mux without a pacer.
type UnpacedMux struct{ *http.ServeMux }

// Handle registers handler and ignores its class.
func (m UnpacedMux) Handle(pattern string, _ flow.Class, handler transport.HandlerFunc) {
	m.ServeMux.Handle(pattern, handler)
}
