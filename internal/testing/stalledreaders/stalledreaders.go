// Package stalledreaders tests the memory that a handler holds for clients that do not read. It needs virtual time.
package stalledreaders

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// CountHeldResponses requests requestCount different bodies without reading them, and returns how many the server still holds.
func CountHeldResponses(t *testing.T, requestCount int, serve func(http.ResponseWriter, *http.Request, protocol.Hash) error) int {
	var network memnet.Network
	var runningCount atomic.Int32
	listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
	handler := httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		defer runningCount.Add(-1)
		runningCount.Add(1)
		return serve(writer, request, protocol.HashBytes([]byte(request.URL.Path)))
	})
	testutil.RunUntilCleanup(t, func(ctx context.Context) error {
		return httpserver.Serve(ctx, transport.Stack{}, listener, httpserver.Options{Handler: handler})
	})
	for index := range requestCount {
		connection := testutil.RequireValue(network.OpenConnection(t.Context(), "tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = connection.Close() })
		testutil.RequireValue(connection.Write([]byte("GET /" + strconv.Itoa(index) + " HTTP/1.1\r\nHost: store\r\n\r\n")))
		synctest.Wait()
	}
	return int(runningCount.Load())
}
