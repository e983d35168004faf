package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
)

// Traffic counts what a client has used since Open. Bytes include TLS and HTTP overhead.
type Traffic struct {
	SentBytes     uint64 `json:"sent_bytes"`
	ReceivedBytes uint64 `json:"received_bytes"`
	RequestCount  uint64 `json:"request_count"`
}

// Subtract returns the traffic since earlier.
func (t Traffic) Subtract(earlier Traffic) Traffic {
	return Traffic{t.SentBytes - earlier.SentBytes, t.ReceivedBytes - earlier.ReceivedBytes, t.RequestCount - earlier.RequestCount}
}

// GetTraffic returns the traffic since Open.
func (c *Client) GetTraffic() Traffic {
	return Traffic{c.traffic.sentBytes.Load(), c.traffic.receivedBytes.Load(), c.traffic.requestCount.Load()}
}

// GetAbandonedBytes returns an upper estimate of the bytes since Open that were on their way when a request
// changed its source, timed out or was canceled. They reach the device, but are in no Traffic, because nothing reads them.
func (c *Client) GetAbandonedBytes() uint64 { return c.traffic.abandonedBytes.Load() }

// CloseIdleConnections closes the connections that no request is using.
func (c *Client) CloseIdleConnections() {
	c.replaceOpeningPolls(nil)
	c.transport.Close()
}

type trafficCounter struct{ sentBytes, receivedBytes, requestCount, abandonedBytes atomic.Uint64 }

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// newTransport returns an HTTP client that counts its traffic and also reads file URLs and those of transports.
func (c *Client) newTransport(dial dialFunc, transports map[string]http.RoundTripper) *httpclient.Client {
	counter := &c.traffic
	options := httpclient.Options{MaxConnectionsPerHost: maxConnectionsPerStore, IdleTimeout: idleConnectionTimeout}
	if c.unitKey != nil { // Other clients are few, and open many connections at once.
		options.GetRedialBackoff = c.getRedialBackoff
	}
	if dial == nil {
		dial, options.Proxy = transport.NewDialer().DialContext, http.ProxyFromEnvironment
	}
	stack := transport.Stack{
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &countingConnection{Conn: connection, counter: counter}, nil
		},
		WrapRoundTripper: func(next http.RoundTripper) http.RoundTripper {
			return &mirrorRoundTripper{next: next, transports: transports, counter: counter}
		},
	}
	return httpclient.New(stack, options)
}

// isProxied reports whether the environment names a proxy for target.
func isProxied(target transport.Target) bool {
	request, err := http.NewRequest(http.MethodGet, target.URL, nil)
	if err != nil {
		return false
	}
	proxy, err := http.ProxyFromEnvironment(request)
	return proxy != nil || err != nil
}

type countingConnection struct {
	net.Conn
	counter *trafficCounter
	// windowGrowth is the most that the acknowledgements of receivedSize add to the sender's window, which grows by packets.
	receivedSize, windowGrowth atomic.Int64
	isClosed                   atomic.Bool
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.counter.receivedBytes.Add(uint64(size))
	c.receivedSize.Add(int64(size))
	c.windowGrowth.Add(int64(max(size, min(size, 1)*tcpSegmentSize)))
	return size, err
}

// Close counts the rest of an abandoned handshake, or the peer's alert.
func (c *countingConnection) Close() error {
	if !c.isClosed.Swap(true) {
		c.counter.abandonedBytes.Add(uint64(max(closeAlertSize, handshakeSize-c.receivedSize.Load())))
	}
	return c.Conn.Close()
}

func (c *countingConnection) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.counter.sentBytes.Add(uint64(size))
	return size, err
}

type mirrorRoundTripper struct {
	next       http.RoundTripper
	transports map[string]http.RoundTripper
	counter    *trafficCounter
}

func (t *mirrorRoundTripper) RoundTrip(request *http.Request) (*http.Response, error) {
	t.counter.requestCount.Add(1)
	if request.URL.Scheme == "file" {
		return http.NewFileTransport(http.Dir("/")).RoundTrip(request)
	} else if custom := t.transports[request.URL.Scheme]; custom != nil {
		return custom.RoundTrip(request)
	}
	return sendTrackedRequest(t.next, request)
}
