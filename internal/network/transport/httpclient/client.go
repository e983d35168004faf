// Package httpclient sends requests to pinned servers and to mirrors, as package transport describes.
package httpclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Client. The zero value is an anonymous client.
type Options struct {
	// Key authenticates the client to pinned targets. It is never shown to a mirror.
	Key *protocol.PrivateKey
	// MaxConnectionsPerHost bounds the pool of each target; further requests wait.
	MaxConnectionsPerHost int
	// StallTimeout limits a dial with its handshake, and is the default of Request.StallTimeout.
	StallTimeout time.Duration
	// IdleTimeout closes a connection without a request. The default is 90 s.
	IdleTimeout time.Duration
	// GetRedialBackoff, unless nil, allows one dial to an address at a time. After a failed one, requests
	// that need a connection fail with its error for a delay of that backoff, or until Close.
	GetRedialBackoff func() flow.Backoff
	// Proxy is http.Transport.Proxy. Pinned keys are checked through the proxy's tunnel.
	Proxy func(*http.Request) (*url.URL, error)
}

// Request describes an HTTP request.
type Request struct {
	// Method is GET if empty.
	Method string
	// Path starts with a slash and may include a query.
	Path   string
	Header http.Header
	Body   io.Reader
	// ContentLength is the size of Body. If it is zero, the size of an in-memory reader is
	// detected, and any other body is chunked.
	ContentLength int64
	// StallTimeout limits the time without progress while connecting, sending and receiving.
	// Time spent inside Body, or between reads of the response, does not count.
	StallTimeout time.Duration
	// HandshakeTimeout, unless zero, replaces StallTimeout from the acceptance of a new connection to the end of its
	// handshake. A host that does not accept it still fails within StallTimeout.
	HandshakeTimeout time.Duration
	// ResponseTimeout limits the time from the end of the request to the response header.
	// The default is StallTimeout; a long poll needs more.
	ResponseTimeout time.Duration
}

// Client sends requests over one pool of persistent connections per target. Traffic that
// must not wait behind bulk transfers uses its own Client.
type Client struct {
	stack   transport.Stack
	options Options

	mutex sync.Mutex
	pools map[protocol.PublicKey]connectionPool
	// refusals maps an address to its *refusalMemory, which outlives the connections.
	refusals sync.Map
}

type connectionPool struct {
	transport *http.Transport
	wrapped   http.RoundTripper
}

// New returns a client without connections.
func New(stack transport.Stack, options Options) *Client {
	options.MaxConnectionsPerHost = cmp.Or(options.MaxConnectionsPerHost, defaultMaxConnectionsPerHost)
	options.StallTimeout = cmp.Or(options.StallTimeout, transport.DefaultStallTimeout)
	return &Client{stack: stack, options: options, pools: map[protocol.PublicKey]connectionPool{}}
}

// Close closes the idle connections. Running requests continue, and the client stays usable.
func (c *Client) Close() {
	c.mutex.Lock()
	pools := c.pools
	c.pools = map[protocol.PublicKey]connectionPool{} // An http.Transport retains its cancelled requests.
	c.mutex.Unlock()
	for _, pool := range pools {
		pool.transport.CloseIdleConnections()
	}
}

func (c *Client) getRoundTripper(serverKey protocol.PublicKey) http.RoundTripper {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pool, isFound := c.pools[serverKey]
	if !isFound {
		pool.transport = c.newTransport(serverKey)
		pool.wrapped = pool.transport
		if c.options.GetRedialBackoff != nil {
			pool.wrapped = demandTracker{pool.wrapped}
		}
		if c.stack.WrapRoundTripper != nil {
			pool.wrapped = c.stack.WrapRoundTripper(pool.wrapped)
		}
		c.pools[serverKey] = pool
	}
	return pool.wrapped
}

// newTransport returns an HTTP/1.1 transport: net/http disables HTTP/2 when dialing is
// customized.
func (c *Client) newTransport(serverKey protocol.PublicKey) *http.Transport {
	// net/http also passes the address of an https proxy to DialTLSContext.
	var proxyConfigs sync.Map
	selectProxy := func(request *http.Request) (proxy *url.URL, err error) {
		if c.options.Proxy != nil {
			proxy, err = c.options.Proxy(request)
		}
		if proxy != nil && proxy.Scheme == "https" {
			proxyConfigs.Store(net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "443")), &tls.Config{ServerName: proxy.Hostname()})
		}
		return proxy, err
	}
	selectConfig := func(ctx context.Context, address string) *tls.Config {
		if config, isProxy := proxyConfigs.Load(address); isProxy {
			return config.(*tls.Config)
		}
		host, _, _ := net.SplitHostPort(address) // net/http always adds the port.
		config := newClientConfig(host, serverKey, c.options.Key)
		if len(config.NextProtos) > 0 {
			config.NextProtos = appendHint(ctx, config.NextProtos, serverKey)
		}
		return config
	}
	var limiters sync.Map
	dial := func(ctx context.Context, network, address string, isTLS bool) (net.Conn, error) {
		connect := func(ctx context.Context) (net.Conn, error) {
			// A handshake outlives the request that started it, so it needs its own timeout.
			ctx, monitor := startStallMonitor(ctx, c.options.StallTimeout)
			defer monitor.stop()
			connection, err := c.openConnection(ctx, network, address)
			if err == nil {
				connection = newClientSocket(connection)
			}
			if err == nil && isTLS {
				if onConnected, isSet := ctx.Value(onConnectedKey{}).(func()); isSet {
					onConnected()
				}
				connection, err = startTLS(ctx, connection, selectConfig(ctx, address))
			}
			if err != nil && ctx.Err() != nil {
				return nil, context.Cause(ctx)
			}
			return connection, err
		}
		refusals, _ := c.refusals.LoadOrStore(address, new(refusalMemory))
		return refusals.(*refusalMemory).runDial(ctx, func() (net.Conn, error) {
			if c.options.GetRedialBackoff == nil {
				return connect(ctx)
			}
			limiter, _ := limiters.LoadOrStore(address, newDialLimiter())
			return limiter.(*dialLimiter).runDial(ctx, c.options.GetRedialBackoff(), connect)
		})
	}
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, address, false)
		},
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, address, true)
		},
		Proxy: selectProxy,
		// Inside a proxy's tunnel, net/http performs the handshake itself.
		TLSClientConfig:        newClientConfig("", serverKey, c.options.Key),
		TLSHandshakeTimeout:    c.options.StallTimeout,
		ExpectContinueTimeout:  c.options.StallTimeout,
		MaxConnsPerHost:        c.options.MaxConnectionsPerHost,
		MaxIdleConnsPerHost:    c.options.MaxConnectionsPerHost,
		IdleConnTimeout:        cmp.Or(c.options.IdleTimeout, clientIdleTimeout),
		MaxResponseHeaderBytes: httpapi.MaxHeaderSize,
		DisableCompression:     true,
	}
}

// openConnection dials with a deadline, which net.Dialer divides among the addresses of a host. If a
// suspension of this process has used up that deadline but not ctx, it dials again.
func (c *Client) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if c.options.GetRedialBackoff != nil {
		// After a partition, the kernel's backoff of this SYN would delay all later requests.
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(getDemand(ctx), func() { cancel(errDialUnused) })()
	}
	for {
		deadline := time.Now().Add(c.options.StallTimeout)
		dialContext, cancel := context.WithDeadline(ctx, deadline)
		connection, err := c.stack.OpenConnection(dialContext, network, address)
		cancel()
		if err != nil && ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if err == nil || time.Now().Before(deadline) {
			return connection, err
		}
	}
}

// Send returns a response with a 2xx status, whose body the caller closes. For another
// status it returns a *ResponseError.
func (c *Client) Send(ctx context.Context, target transport.Target, request Request) (*http.Response, error) {
	response, err := c.roundTrip(ctx, target, &request)
	if err != nil {
		return nil, wrapRequestError(target, &request, err)
	}
	return response, nil
}

func wrapRequestError(target transport.Target, request *Request, err error) error {
	return fmt.Errorf("%s %s%s: %w", cmp.Or(request.Method, http.MethodGet), target.URL, request.Path, err)
}

// onConnectedKey holds the function that a dial calls before its handshake.
type onConnectedKey struct{}

func (c *Client) roundTrip(ctx context.Context, target transport.Target, request *Request) (*http.Response, error) {
	stallTimeout := cmp.Or(request.StallTimeout, c.options.StallTimeout)
	ctx, monitor := startStallMonitor(ctx, stallTimeout)
	segments, hasSegments := request.Body.(*segmentBody)
	if hasSegments {
		ctx = httptrace.WithClientTrace(ctx, segments.newTrace(ctx))
	}
	var connected sync.Once // A dial may continue after its request has got another connection.
	if request.HandshakeTimeout > 0 {
		ctx = context.WithValue(ctx, onConnectedKey{}, func() {
			connected.Do(func() { monitor.restartTimer(phaseRequest, request.HandshakeTimeout) })
		})
	}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) {
			connected.Do(func() {})
			monitor.restartTimer(phaseRequest, stallTimeout)
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			monitor.restartTimer(phaseRequest, cmp.Or(request.ResponseTimeout, stallTimeout))
		},
	})
	httpRequest, err := buildHTTPRequest(ctx, target, request, monitor)
	if err != nil {
		monitor.stop()
		return nil, err
	}
	sendRequest := http.RoundTripper.RoundTrip
	if target.FollowsRedirects && httpRequest.Method == http.MethodGet {
		sendRequest = FollowRedirects
	}
	response, err := sendRequest(c.getRoundTripper(target.Key), httpRequest)
	if err != nil {
		monitor.stop()
		return nil, convertOverloadAlert(err, 0) // Inside the tunnel of a proxy, net/http reads the alert.
	}
	if monitor.pauseTimer(phaseResponse); hasSegments {
		segments.isAnswered.Store(true)
		segments.cancel()
	}
	response.Body = &responseBody{ReadCloser: response.Body, monitor: monitor}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		// An error body that arrives byte by byte must not hold the caller.
		defer notify.StartActiveTimer(stallTimeout, monitor.stop).Stop()
		return nil, parseResponseError(response)
	}
	return response, nil
}

func buildHTTPRequest(ctx context.Context, target transport.Target, request *Request, monitor *stallMonitor) (*http.Request, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, target.URL+request.Path, request.Body)
	if err != nil {
		return nil, err
	}
	maps.Copy(httpRequest.Header, request.Header)
	httpRequest.Header.Set("User-Agent", "fedledger")
	httpRequest.ContentLength = cmp.Or(request.ContentLength, httpRequest.ContentLength)
	if httpRequest.Body != nil && httpRequest.Body != http.NoBody {
		httpRequest.Body = &requestBody{ReadCloser: httpRequest.Body, monitor: monitor}
	}
	if getBody := httpRequest.GetBody; getBody != nil {
		httpRequest.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return &requestBody{ReadCloser: body, monitor: monitor}, err
		}
	}
	return httpRequest, nil
}

// Fetch sends request and returns the response body, of at most maxSize bytes.
func (c *Client) Fetch(ctx context.Context, target transport.Target, request Request, maxSize int) ([]byte, error) {
	response, err := c.Send(ctx, target, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := ReadLimited(response.Body, maxSize)
	if err != nil {
		return nil, wrapRequestError(target, &request, err)
	}
	return body, nil
}

// FetchValue is Client.Fetch followed by protocol.Decode.
func FetchValue[T any](ctx context.Context, client *Client, target transport.Target, request Request, maxSize int) (*T, error) {
	body, err := client.Fetch(ctx, target, request, maxSize)
	if err != nil {
		return nil, err
	}
	value, err := protocol.Decode[T](body)
	if err != nil {
		return nil, wrapRequestError(target, &request, err)
	}
	return value, nil
}

// ReadLimited reads to the end of reader. It fails with protocol.CodeTooLarge as soon as it
// has read more than maxSize bytes.
func ReadLimited(reader io.Reader, maxSize int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(reader, int64(maxSize)+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "body exceeds the limit of %d bytes", maxSize)
	}
	return data, nil
}
