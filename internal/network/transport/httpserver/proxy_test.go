package httpserver_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// startProxy returns the URL of a proxy that tunnels every CONNECT request to address. Like a filtering
// proxy, it requires that the ClientHello names the requested host.
func startProxy(t *testing.T, address string) *url.URL {
	proxyURL := memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		upstream := testutil.RequireValue(memory.OpenConnection(t.Context(), "tcp", address))
		downstream, _, err := http.NewResponseController(writer).Hijack()
		testutil.RequireNoError(t, err)
		forwardBytes := func(destination net.Conn, source io.Reader) {
			defer destination.Close()
			_, _ = io.Copy(destination, source) // The client reports a broken tunnel.
		}
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		hello := make([]byte, 16<<10)
		hello = hello[:testutil.RequireValue(downstream.Read(hello))]
		if !bytes.Contains(hello, []byte(request.URL.Hostname())) {
			_, _ = downstream.Close(), upstream.Close()
			return
		}
		go forwardBytes(upstream, io.MultiReader(bytes.NewReader(hello), downstream))
		forwardBytes(downstream, upstream)
	}))
	return testutil.RequireValue(url.Parse(proxyURL))
}

func TestKeyIsPinnedThroughProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _ := startServer(t, httpserver.Options{}, describeClient)
		client := httpclient.New(memoryStack, httpclient.Options{Proxy: http.ProxyURL(startProxy(t, getAddress(server)))})
		defer client.Close()
		target := transport.NewPinnedTarget("store.invalid:7701", serverKey.GetPublicKey())
		requireText(t, client, target, httpclient.Request{}, "HTTP/1.1 peer=false")
		requireText(t, client, transport.Target{URL: target.URL}, httpclient.Request{}, "HTTP/1.1 peer=false")
		target.Key = peerKey.GetPublicKey()
		if _, err := fetchText(t, client, target, httpclient.Request{}); !errors.Is(err, httpclient.ErrKeyMismatch) {
			t.Fatalf("error is %v, expected ErrKeyMismatch", err)
		}
	})
}
