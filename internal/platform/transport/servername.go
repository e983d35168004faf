package transport

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// A client asks for the Ed25519 certificate with the ALPN value pinnedProtocol, so that its server name
// is the host name, which proxies and firewalls check. Release 0.2.0 uses reservedServerName instead.
const (
	pinnedProtocol     = "fedledger"
	reservedServerName = "fedledger.invalid"
)

// serverNameFallback repeats a request with reservedServerName if the server ignores pinnedProtocol.
type serverNameFallback struct {
	withHostName, withReservedName *http.Transport
	// needsReservedName is set once that name has worked, and outlives the connections.
	needsReservedName *atomic.Bool
}

func newServerNameFallback(newTransport func(serverName string) *http.Transport, needsReservedName *atomic.Bool) *serverNameFallback {
	return &serverNameFallback{newTransport(""), newTransport(reservedServerName), needsReservedName}
}

func (t *serverNameFallback) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.needsReservedName.Load() {
		return t.withReservedName.RoundTrip(request)
	}
	body := &repeatableBody{ReadCloser: request.Body}
	attempt := request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { body.hasConnection.Store(true) },
	}))
	if request.Body != nil && request.Body != http.NoBody {
		attempt.Body = body
	}
	response, err := t.withHostName.RoundTrip(attempt)
	if err == nil || body.hasConnection.Load() {
		return response, err
	}
	if !errors.Is(err, ErrKeyMismatch) {
		if request.Body != nil {
			_ = request.Body.Close() // err is the cause of the failure.
		}
		return nil, err
	}
	response, fallbackErr := t.withReservedName.RoundTrip(request)
	switch {
	case fallbackErr == nil:
		t.needsReservedName.Store(true)
	case !errors.Is(fallbackErr, ErrKeyMismatch):
		fallbackErr = fmt.Errorf("%w; with server name %s: %w", err, reservedServerName, fallbackErr)
	}
	return response, fallbackErr
}

func (t *serverNameFallback) CloseIdleConnections() {
	t.withHostName.CloseIdleConnections()
	t.withReservedName.CloseIdleConnections()
}

// repeatableBody ignores the Close with which net/http reacts to a failed dial.
type repeatableBody struct {
	io.ReadCloser
	hasConnection atomic.Bool
}

func (b *repeatableBody) Close() error {
	if !b.hasConnection.Load() {
		return nil
	}
	return b.ReadCloser.Close()
}
