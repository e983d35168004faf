package httpserver_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var serverKey, peerKey = testchain.DeriveKey("server", 0), testchain.DeriveKey("peer", 0)

func isPeerKey(key protocol.PublicKey) bool { return key == peerKey.GetPublicKey() }

// memory holds the servers of all tests, which run in virtual time.
var (
	memory      memnet.Network
	memoryStack = transport.Stack{Listen: memory.OpenListener, Dial: memory.OpenConnection}
)

func startServer(t *testing.T, options httpserver.Options, handler httpserver.HandlerFunc) (target transport.Target, stop func()) {
	return startServerOnStack(t, memoryStack, options, handler)
}

func startServerOnStack(t testing.TB, stack transport.Stack, options httpserver.Options, handler httpserver.HandlerFunc) (target transport.Target, stop func()) {
	listener, err := stack.OpenListener(t.Context(), "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	options.Key, options.Handler = serverKey, handler
	stop = testutil.RunUntilCleanup(t, func(ctx context.Context) error { return httpserver.Serve(ctx, stack, listener, options) })
	return transport.NewPinnedTarget(listener.Addr().String(), serverKey.GetPublicKey()), stop
}

func getAddress(target transport.Target) string { return strings.TrimPrefix(target.URL, "https://") }

// connectWithoutPin completes a TLS handshake with target, as a browser does.
func connectWithoutPin(t *testing.T, target transport.Target, serverName string) *tls.Conn {
	socket := testutil.RequireValue(memory.OpenConnection(t.Context(), "tcp", getAddress(target)))
	connection := tls.Client(socket, &tls.Config{ServerName: serverName, InsecureSkipVerify: true})
	t.Cleanup(func() { _ = connection.Close() })
	testutil.RequireNoError(t, connection.HandshakeContext(t.Context()))
	return connection
}

func newClient(t testing.TB, key *protocol.PrivateKey) *httpclient.Client {
	client := httpclient.New(memoryStack, httpclient.Options{Key: key})
	t.Cleanup(client.Close)
	return client
}

func fetchText(t *testing.T, client *httpclient.Client, target transport.Target, request httpclient.Request) (string, error) {
	body, err := client.Fetch(t.Context(), target, request, 1<<10)
	return string(body), err
}

func requireText(t *testing.T, client *httpclient.Client, target transport.Target, request httpclient.Request, expected string) {
	t.Helper()
	if actual, err := fetchText(t, client, target, request); err != nil || actual != expected {
		t.Fatalf("response is %q with error %v, expected %q", actual, err, expected)
	}
}

func describeClient(writer http.ResponseWriter, request *http.Request) error {
	_, isPeer := httpserver.GetPeerKey(request)
	_, err := fmt.Fprint(writer, request.Proto, " peer=", isPeer)
	return err
}

func TestServerAuthenticatesOnlyPeerKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := startServer(t, httpserver.Options{IsPeerKey: isPeerKey}, describeClient)
		requireText(t, newClient(t, peerKey), target, httpclient.Request{}, "HTTP/1.1 peer=true")
		requireText(t, newClient(t, nil), target, httpclient.Request{}, "HTTP/1.1 peer=false")
		requireText(t, newClient(t, serverKey), target, httpclient.Request{}, "HTTP/1.1 peer=false")
		requireText(t, newClient(t, peerKey), transport.Target{URL: target.URL}, httpclient.Request{}, "HTTP/1.1 peer=false")
	})
}

func TestClientRefusesAnotherServerKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := startServer(t, httpserver.Options{}, describeClient)
		client := newClient(t, nil)
		requireText(t, client, target, httpclient.Request{}, "HTTP/1.1 peer=false")
		target.Key = peerKey.GetPublicKey() // The open connection to the same address must not be reused.
		if _, err := fetchText(t, client, target, httpclient.Request{}); !errors.Is(err, httpclient.ErrKeyMismatch) {
			t.Fatalf("error is %v, expected ErrKeyMismatch", err)
		}
	})
}

func TestPeerOnlyServerRefusesOtherAndRetiredKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRetired atomic.Bool
		target, _ := startServer(t, httpserver.Options{
			IsPeerOnly: true, IsPeerKey: func(key protocol.PublicKey) bool { return isPeerKey(key) && !isRetired.Load() },
		}, describeClient)
		for _, key := range []*protocol.PrivateKey{nil, serverKey} {
			if _, err := fetchText(t, newClient(t, key), target, httpclient.Request{}); err == nil {
				t.Fatalf("client with key %v was served", key)
			}
		}
		client := newClient(t, peerKey)
		requireText(t, client, target, httpclient.Request{}, "HTTP/1.1 peer=true")
		isRetired.Store(true)
		if _, err := fetchText(t, client, target, httpclient.Request{}); err == nil {
			t.Fatal("retired key was served")
		}
	})
}

func TestBrowserReceivesWebCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := startServer(t, httpserver.Options{}, describeClient)
		connection := connectWithoutPin(t, target, "depot.example")
		actual := connection.ConnectionState().PeerCertificates[0].PublicKey
		if _, isECDSA := actual.(*ecdsa.PublicKey); !isECDSA {
			t.Fatalf("certificate key has type %T, expected ECDSA", actual)
		}
	})
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(size))
	return size, err
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestHandshakeIsSmallAndConnectionIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := startServer(t, httpserver.Options{}, describeClient)
		var byteCount, dialCount atomic.Int64
		client := httpclient.New(transport.Stack{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			connection, err := memory.OpenConnection(ctx, network, address)
			return countingConnection{Conn: connection, byteCount: &byteCount}, err
		}}, httpclient.Options{MaxConnectionsPerHost: 1})
		defer client.Close()
		requireText(t, client, target, httpclient.Request{}, "HTTP/1.1 peer=false")
		if actual := byteCount.Load(); actual > 1500 {
			t.Errorf("handshake and first request took %d bytes, limit is 1500", actual)
		}
		requireText(t, client, target, httpclient.Request{}, "HTTP/1.1 peer=false")
		if actual := dialCount.Load(); actual != 1 {
			t.Errorf("dial count is %d, expected 1", actual)
		}
	})
}

func TestErrorsKeepTheirCodeAndLoseHostileText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := startServer(t, httpserver.Options{}, func(writer http.ResponseWriter, request *http.Request) error {
			switch request.URL.Path {
			case "/typed":
				return protocol.Errorf(protocol.CodeRoundClosed, "closed\x1b[2J\r\n")
			case "/static":
				http.NotFound(writer, request)
			case "/redirect":
				http.Redirect(writer, request, "/typed", http.StatusFound)
			case "/large":
				httpserver.WriteBody(writer, "text/plain", httpserver.CacheNever, make([]byte, 1<<20))
			default:
				return errors.New("secret local path")
			}
			return nil
		})
		client := newClient(t, nil)
		for _, test := range []struct {
			method, path, message string
			code                  protocol.ErrorCode
		}{
			{http.MethodGet, "/typed", "closed?[2J??", protocol.CodeRoundClosed},
			{http.MethodHead, "/typed", "closed?[2J??", protocol.CodeRoundClosed},
			{http.MethodGet, "/static", "HTTP status 404", protocol.CodeNotFound},
			{http.MethodGet, "/redirect", "HTTP status 302", protocol.CodeInternal},
			{http.MethodGet, "/large", "limit of 1024 bytes", protocol.CodeTooLarge},
			{http.MethodGet, "/untyped", "see the log of the server", protocol.CodeInternal},
		} {
			_, err := fetchText(t, client, target, httpclient.Request{Method: test.method, Path: test.path})
			testchain.RequireCode(t, err, test.code)
			if !strings.HasSuffix(err.Error(), test.message) {
				t.Errorf("error is %q, expected the suffix %q", err, test.message)
			}
		}
	})
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestClientDetectsStallInEveryPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released := make(chan struct{})
		defer close(released)
		target, _ := startServer(t, httpserver.Options{}, func(writer http.ResponseWriter, request *http.Request) error {
			if request.URL.Path == "/response-body" {
				_ = http.NewResponseController(writer).Flush()
			}
			<-released
			return nil
		})
		for _, request := range []httpclient.Request{
			{Path: "/request-body", Method: http.MethodPost, Body: zeroReader{}, ResponseTimeout: time.Hour},
			{Path: "/response-header"},
			{Path: "/response-body", ResponseTimeout: time.Hour},
		} {
			request.StallTimeout = 200 * time.Millisecond
			startTime := time.Now()
			if _, err := fetchText(t, newClient(t, nil), target, request); !errors.Is(err, transport.ErrStalled) {
				t.Errorf("%s has error %v, expected ErrStalled", request.Path, err)
			}
			testutil.RequireEqual(t, "duration of "+request.Path, time.Since(startTime), request.StallTimeout)
		}
	})
}

func TestLongPollOutlastsStallTimeoutsOfBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTimeout = time.Second
		target, _ := startServer(t, httpserver.Options{}, func(writer http.ResponseWriter, request *http.Request) error {
			httpserver.SetStallTimeout(request, stallTimeout)
			body, err := io.ReadAll(request.Body)
			time.Sleep(stallTimeout * 3 / 2)
			if err = errors.Join(err, request.Context().Err()); err == nil {
				_, err = writer.Write(body)
			}
			return err
		})
		requireText(t, newClient(t, nil), target, httpclient.Request{
			Method: http.MethodPost, Body: bytes.NewReader([]byte("body")), StallTimeout: stallTimeout, ResponseTimeout: time.Minute,
		}, "body")
	})
}

func TestServerDetectsStalledRequestBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readErrors := make(chan error, 1)
		target, _ := startServer(t, httpserver.Options{}, func(_ http.ResponseWriter, request *http.Request) error {
			httpserver.SetStallTimeout(request, 50*time.Millisecond)
			_, err := io.ReadAll(request.Body)
			readErrors <- err
			return err
		})
		_, err := io.WriteString(connectWithoutPin(t, target, ""), "POST / HTTP/1.1\r\nHost: store\r\nContent-Length: 2\r\n\r\n1")
		testutil.RequireNoError(t, err)
		if actual := <-readErrors; !errors.Is(actual, transport.ErrStalled) {
			t.Fatalf("read error is %v, expected ErrStalled", actual)
		}
	})
}

func TestShutdownEndsLongPollAndWaitsForHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, result := make(chan struct{}), make(chan error)
		var hasReturned atomic.Bool
		target, stop := startServer(t, httpserver.Options{}, func(_ http.ResponseWriter, request *http.Request) error {
			defer hasReturned.Store(true)
			close(started)
			<-request.Context().Done()
			return request.Context().Err()
		})
		client := newClient(t, nil)
		go func() {
			_, err := fetchText(t, client, target, httpclient.Request{})
			result <- err
		}()
		<-started
		stop()
		if !hasReturned.Load() {
			t.Error("Serve returned before the handler")
		}
		testchain.RequireCode(t, <-result, protocol.CodeNotYetAvailable)
	})
}

func TestConnectionFloodFromTheSameAddressLocksNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections = 16
		target, _ := startServer(t, httpserver.Options{IsPeerKey: isPeerKey, MaxConnections: maxConnections},
			func(writer http.ResponseWriter, request *http.Request) error {
				if request.URL.Path == "/unit" {
					httpserver.ProtectConnection(request, protocol.PublicKey{1})
				}
				_, err := io.WriteString(writer, request.RemoteAddr)
				return err
			})
		clients := map[string]*httpclient.Client{"/peer": newClient(t, peerKey), "/unit": newClient(t, nil)}
		localAddresses := map[string]string{}
		for path, client := range clients {
			address, err := fetchText(t, client, target, httpclient.Request{Path: path})
			testutil.RequireNoError(t, err)
			localAddresses[path] = address
		}
		var flood []net.Conn
		for range 4 * maxConnections {
			connection, err := memory.OpenConnection(t.Context(), "tcp", getAddress(target))
			testutil.RequireNoError(t, err)
			defer connection.Close()
			flood = append(flood, connection)
		}
		_, err := fetchText(t, newClient(t, nil), target, httpclient.Request{})
		testutil.RequireNoError(t, err)
		for path, client := range clients {
			requireText(t, client, target, httpclient.Request{Path: path}, localAddresses[path])
		}
		for index, connection := range flood[:3*maxConnections] {
			testutil.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(10*time.Second)))
			if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Fatalf("flood connection %d has read error %v, expected io.EOF", index, err)
			}
		}
	})
}
