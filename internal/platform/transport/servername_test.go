package transport

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestServerWithoutPinnedProtocolCostsOneExtraHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network memnet.Network
		var mutex sync.Mutex
		var serverNames []string
		key := testchain.DeriveKey("server", 0)
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		server := &http.Server{
			Handler:  http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _, _ = io.Copy(writer, request.Body) }),
			ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
		}
		go server.Serve(tls.NewListener(listener, &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) { //nolint:errcheck // Close ends it.
			mutex.Lock()
			defer mutex.Unlock()
			if serverNames = append(serverNames, hello.ServerName); hello.ServerName == reservedServerName {
				return createCertificate(key.ToEd25519(), pkix.Name{})
			}
			return generateWebCertificate()
		}}))
		defer server.Close()
		client := Stack{Dial: network.OpenConnection}.NewClient(ClientOptions{})
		for range 2 {
			reader, writer := io.Pipe() // It cannot be read after Close.
			go func() { _, err := io.Copy(writer, strings.NewReader("body")); writer.CloseWithError(err) }()
			response, err := client.Fetch(t.Context(), NewPinnedTarget(listener.Addr().String(), key.GetPublicKey()), Request{Method: http.MethodPut, Body: reader}, 10)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "response", string(response), "body")
			synctest.Wait()
			client.Close()
		}
		if expected := []string{"", reservedServerName, reservedServerName}; !slices.Equal(serverNames, expected) {
			t.Errorf("server names are %q, expected %q", serverNames, expected)
		}
	})
}

func TestReservedServerNameSelectsThePinnedCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startLimitedServer(t).openConnection()
		testutil.RequireNoError(t, connection.HandshakeContext(t.Context()))
		key, _ := getCertificateKey(new(connection.ConnectionState()))
		testutil.RequireEqual(t, "server key", key, testchain.DeriveKey("server", 0).GetPublicKey())
	})
}
