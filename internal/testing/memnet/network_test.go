package memnet_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func requireError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned %v, expected %v", operation, actual, expected)
	}
}

func openConnectionPair(t *testing.T) (client, server net.Conn) {
	var network memnet.Network
	listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "server.invalid:0"))
	client = testutil.RequireValue(network.OpenConnection(t.Context(), "tcp", listener.Addr().String()))
	return client, testutil.RequireValue(listener.Accept())
}

func TestConnectionDeliversAllBytesBeforeEOF(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := openConnectionPair(t)
		data := bytes.Repeat([]byte("abc"), memnet.BufferSize+1)
		go func() {
			defer client.Close()
			testutil.RequireValue(client.Write(data))
		}()
		testutil.RequireEqual(t, "equality of sent and received bytes", bytes.Equal(testutil.RequireValue(io.ReadAll(server)), data), true)
		_, err := server.Write(data)
		requireError(t, "Write to a closed peer", err, syscall.EPIPE)
	})
}

func TestDeadlineAndCloseInterruptBlockedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := openConnectionPair(t)
		startTime := time.Now()
		testutil.RequireNoError(t, client.SetWriteDeadline(startTime.Add(time.Second)))
		writtenSize, err := client.Write(make([]byte, memnet.BufferSize+1))
		requireError(t, "Write", err, os.ErrDeadlineExceeded)
		testutil.RequireEqual(t, "written size", writtenSize, memnet.BufferSize)

		time.AfterFunc(time.Second, func() { _ = client.SetReadDeadline(time.Now()) })
		_, err = client.Read(make([]byte, 1))
		requireError(t, "Read", err, os.ErrDeadlineExceeded)

		testutil.RequireNoError(t, client.SetDeadline(time.Time{}))
		time.AfterFunc(time.Second, func() { _ = client.Close() })
		_, err = client.Read(make([]byte, 1))
		requireError(t, "Read without a deadline", err, net.ErrClosed)
		testutil.RequireEqual(t, "elapsed time", time.Since(startTime), 3*time.Second)
	})
}

func TestListenerOwnsAddressUntilClose(t *testing.T) {
	const address = "server.invalid:1"
	var network memnet.Network
	for range 2 {
		_, err := network.OpenConnection(t.Context(), "tcp", address)
		requireError(t, "OpenConnection without a listener", err, syscall.ECONNREFUSED)
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", address))
		_, err = network.OpenListener(t.Context(), "tcp", address)
		requireError(t, "second OpenListener", err, syscall.EADDRINUSE)

		pending := testutil.RequireValue(network.OpenConnection(t.Context(), "tcp", address))
		testutil.RequireNoError(t, listener.Close())
		_, err = pending.Read(make([]byte, 1))
		requireError(t, "Read of a connection that was not accepted", err, io.EOF)
		_, err = listener.Accept()
		requireError(t, "Accept", err, net.ErrClosed)
	}
}
