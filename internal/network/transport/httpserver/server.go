// Package httpserver serves the connections of package transport. It admits handshakes and requests in order of
// priority, and limits what anonymous clients cost.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures Serve.
type Options struct {
	Handler http.Handler
	// Key is the key that clients pin. If it is nil, the server speaks plain HTTP.
	Key *protocol.PrivateKey
	// PlainPaths holds the paths that a server with Key also serves without TLS. One that ends with a slash is a prefix.
	PlainPaths []string
	// WebCertificate is presented to clients that do not pin. If it is nil, a self-signed
	// P-256 certificate is generated.
	WebCertificate *tls.Certificate
	// IsPeerKey reports whether a client key belongs to a depot. It is called for every
	// request, so a retired key loses access on its open connections. Nil accepts no key.
	IsPeerKey func(protocol.PublicKey) bool
	// IsPeerOnly refuses every client that is not a peer.
	IsPeerOnly bool
	// OnForeignClient is called for each handshake or request that is not from a peer. It
	// may be nil.
	OnForeignClient func()
	// Admission orders the handshakes and anonymous requests, together with other work. Nil selects NewScheduler.
	Admission *admission.Scheduler
	// RedeemToken, unless nil, reports once for each valid token that a sampled unit has sent it; see httpclient.WithTokens.
	RedeemToken func(transport.Token) bool
	// MaxConnections limits the open connections. Zero selects the default. All servers of a
	// process together also stay within a share of its descriptor limit.
	MaxConnections int
	// Logger receives internal errors, and failed handshakes at debug level. It may be nil.
	Logger *slog.Logger
}

func (o *Options) authenticatePeer(state *tls.ConnectionState) (protocol.PublicKey, error) {
	key, hasKey := transport.GetCertificateKey(state)
	if !hasKey || o.IsPeerKey == nil || !o.IsPeerKey(key) {
		if o.OnForeignClient != nil {
			o.OnForeignClient()
		}
		return protocol.PublicKey{}, errNotPeer
	}
	return key, nil
}

var errNotPeer = protocol.Errorf(protocol.CodeForbidden, "client certificate does not hold the key of a depot")

type (
	connectionContextKey struct{}
	requestContextKey    struct{}
)

// requestState is what Serve knows about a request.
type requestState struct {
	connection *serverConnection
	// connections counts those that Serve waits for.
	connections *sync.WaitGroup
	// body is nil if the request has no body, and peerKey is zero if the client is no peer.
	body    *stallReader
	peerKey protocol.PublicKey
	logger  *slog.Logger
}

// getRequestState returns the zero state for a request that did not arrive through Serve.
func getRequestState(request *http.Request) requestState {
	state, _ := request.Context().Value(requestContextKey{}).(requestState)
	return state
}

// GetPeerKey returns the key of the client, if Options.IsPeerKey accepts it.
func GetPeerKey(request *http.Request) (protocol.PublicKey, bool) {
	key := getRequestState(request).peerKey
	return key, key != protocol.PublicKey{}
}

// ProtectConnection records that the connection of request belongs to unit, whose signature
// the caller has verified. A flood of anonymous connections then cannot evict it, and the rest of
// this request is read without a rate limit.
func ProtectConnection(request *http.Request, unit protocol.PublicKey) {
	if connection := getRequestState(request).connection; connection != nil {
		connection.authenticateRequest(connectionOwner{key: unit})
	}
}

// RunLongPoll calls wait. Meanwhile the connection of request counts as an idle one for memory and eviction. An
// anonymous request then needs another admission, because the polls of a round all end at once.
func RunLongPoll(request *http.Request, wait func()) error {
	connection := getRequestState(request).connection
	if connection == nil {
		wait()
		return nil
	}
	connection.setState(stateWaiting)
	wait()
	defer connection.setState(stateServing)
	if connection.isAuthenticated.Load() {
		return nil
	}
	return connection.admitRequest()
}

// Serve serves listener until ctx is done, which also cancels the context of every request.
// It closes listener, and returns after all handlers have returned.
func Serve(ctx context.Context, stack transport.Stack, listener net.Listener, options Options) error {
	defer listener.Close()
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if stack.WrapHandler != nil {
		options.Handler = stack.WrapHandler(options.Handler)
	}
	connectionLimit, err := readConnectionLimit()
	if err != nil {
		return err
	}
	table := newConnectionTable(min(cmp.Or(options.MaxConnections, defaultMaxConnections), connectionLimit))
	table.scheduler = cmp.Or(options.Admission, NewScheduler(listener))
	table.redeemToken = options.RedeemToken
	table.budget = selectBudget(listener.Addr())
	defer table.budget.addTable(table, connectionLimit)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var connections sync.WaitGroup
	limited := &limitedListener{Listener: listener, table: table, isPeerOnly: options.IsPeerOnly}
	wrappedListener, err := wrapListener(ctx, limited, &options, &connections)
	if err != nil {
		return err
	}
	server := newHTTPServer(ctx, &options, &connections)
	var shutdown sync.WaitGroup
	if sniffing, isSniffing := wrappedListener.(*sniffingListener); isSniffing {
		shutdown.Go(func() { _ = server.Serve(sniffedListener{sniffing}) }) // It fails only when ctx ends.
	}
	shutdown.Go(func() {
		<-ctx.Done()
		shutdownContext, cancelShutdown := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancelShutdown()
		if server.Shutdown(shutdownContext) != nil {
			_ = server.Close() // Close reports only errors of the listener, which is closed.
		}
	})
	err = server.Serve(wrappedListener)
	isStopRequested := ctx.Err() != nil
	cancel()
	shutdown.Wait()
	connections.Wait()
	if isStopRequested {
		return nil
	}
	return fmt.Errorf("serve %s: %w", listener.Addr(), err)
}

func wrapListener(ctx context.Context, listener *limitedListener, options *Options, connections *sync.WaitGroup,
) (net.Listener, error) {
	if options.Key == nil {
		return listener, nil
	}
	config, err := newServerConfig(options)
	if err != nil {
		return nil, err
	}
	if len(options.PlainPaths) > 0 {
		return &sniffingListener{listener, ctx, config, connections, make(chan net.Conn)}, nil
	}
	return tls.NewListener(listener, config), nil
}

func newHTTPServer(ctx context.Context, options *Options, connections *sync.WaitGroup) *http.Server {
	// Shutdown waits for a connection that has not sent a request, so those are closed with ctx.
	// unusedConnections maps each to the function that cancels this.
	var unusedConnections sync.Map
	handler := func(writer http.ResponseWriter, request *http.Request) {
		options.serveRequest(writer, request, connections)
	}
	return &http.Server{
		// ReadTimeout ends the bodies that net/http reads without a handler. A stallReader replaces it.
		ReadTimeout:                  requestHeaderTimeout + transport.DefaultStallTimeout,
		DisableGeneralOptionsHandler: true,
		Handler:                      http.HandlerFunc(handler),
		ReadHeaderTimeout:            requestHeaderTimeout,
		IdleTimeout:                  serverIdleTimeout,
		MaxHeaderBytes:               httpapi.MaxHeaderSize,
		ErrorLog:                     slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		BaseContext:                  func(net.Listener) context.Context { return ctx },
		ConnContext:                  addConnection,
		ConnState: func(connection net.Conn, state http.ConnState) {
			if cancelClose, isUnused := unusedConnections.LoadAndDelete(connection); isUnused {
				cancelClose.(func() bool)()
			}
			switch state {
			case http.StateNew:
				connections.Add(1)
				unusedConnections.Store(connection, context.AfterFunc(ctx, func() { _ = connection.Close() }))
			case http.StateIdle:
				findSocket(connection).setState(stateIdle)
			case http.StateClosed, http.StateHijacked:
				connections.Done()
			}
		},
	}
}

// addConnection returns the context of the requests on connection. It ends with an eviction, which net/http does not
// notice behind a pipelined request.
func addConnection(ctx context.Context, connection net.Conn) context.Context {
	socket := findSocket(connection)
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(socket.lifetime, cancel)
	return context.WithValue(ctx, connectionContextKey{}, socket)
}

// findSocket returns the connection below TLS.
func findSocket(connection net.Conn) *serverConnection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	return connection.(*serverConnection)
}

func (o *Options) serveRequest(writer http.ResponseWriter, request *http.Request, connections *sync.WaitGroup) {
	defer o.logPanic(request)
	state := requestState{connections: connections, logger: o.Logger}
	state.connection = request.Context().Value(connectionContextKey{}).(*serverConnection)
	// The admission of a handshake or a check-in covers the first request.
	isAdmitted := o.Key != nil && !state.connection.hasReadRequest.Load()
	needsAdmission := state.connection.setState(stateServing) && !isAdmitted
	state.connection.allowance.addBytes(-requestOverheadSize)
	if request.Body != http.NoBody {
		state.body = newStallReader(writer, request)
	}
	if o.Key != nil && request.TLS == nil && !o.isPlainPath(request.URL.Path) {
		WriteError(writer, protocol.Errorf(protocol.CodeForbidden, "this port serves only %s without TLS; use https",
			strings.Join(o.PlainPaths, ", ")))
		return
	}
	var err error
	if state.peerKey, err = o.authenticatePeer(request.TLS); err == nil {
		state.connection.authenticateRequest(connectionOwner{key: state.peerKey, isPeer: true})
	} else if o.IsPeerOnly {
		WriteError(writer, err)
		return
	} else if needsAdmission && state.connection.admitRequest() != nil {
		panic(http.ErrAbortHandler) // The connection or the server has ended.
	}
	// The copy keeps the original body visible to net/http, which inspects its type.
	request = request.WithContext(context.WithValue(request.Context(), requestContextKey{}, state))
	if state.body != nil {
		request.Body = state.body
	}
	o.Handler.ServeHTTP(writer, request)
}

// logPanic reports a panic as an error, because net/http's own log is at debug level.
func (o *Options) logPanic(request *http.Request) {
	value := recover()
	if value == nil {
		return
	}
	if err, _ := value.(error); !errors.Is(err, http.ErrAbortHandler) {
		o.Logger.Error("handler panicked", "path", transport.SanitizeText(request.URL.Path), "value", value, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}

func (o *Options) isPlainPath(path string) bool {
	return slices.ContainsFunc(o.PlainPaths, func(plain string) bool {
		return path == plain || strings.HasSuffix(plain, "/") && strings.HasPrefix(path, plain)
	})
}
