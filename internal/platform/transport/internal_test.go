package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"unicode"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type addressedConnection struct {
	net.Conn
	host byte
}

func (c addressedConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host), Port: 1}
}

func (addressedConnection) Close() error { return nil }

func newAddressedConnection(table *connectionTable, host byte) *serverConnection {
	return newServerConnection(addressedConnection{host: host}, table)
}

func TestConnectionTableKeepsItsLimitsAndNeverEvictsAPeer(t *testing.T) {
	const maxConnections = 16
	testutil.CheckProperty(t, func(t *rapid.T) {
		table := newConnectionTable(maxConnections)
		var connections []*serverConnection
		for range 100 {
			connection := newAddressedConnection(table, rapid.ByteMax(3).Draw(t, "host"))
			connections = append(connections, connection)
			peerCount := table.peers.countConnections()
			table.addConnection(connection)
			if table.count > maxConnections || table.peers.countConnections() != peerCount {
				t.Fatalf("table has %d connections and %d of %d peers", table.count, table.peers.countConnections(), peerCount)
			}
			selected := connections[len(connections)-1-rapid.IntRange(0, len(connections)-1).Draw(t, "age")]
			selected.setState(connectionState(rapid.IntRange(0, int(stateIdle)).Draw(t, "state")))
			switch owner := rapid.ByteMax(20).Draw(t, "owner"); {
			case owner == 0:
				table.removeConnection(selected)
			case owner < 18:
				table.protectConnection(selected, connectionOwner{key: protocol.PublicKey{owner}, isPeer: owner <= testcommittee.DepotCount})
			}
		}
		for _, connection := range connections {
			table.removeConnection(connection)
		}
		if table.count != 0 || len(table.byOwner) != 0 || table.anonymousSize != 0 {
			t.Fatalf("empty table has %d connections, %d owners and %d bytes", table.count, len(table.byOwner), table.anonymousSize)
		}
	})
}

func TestFloodFromAnotherAddressEvictsOnlyItself(t *testing.T) {
	table := newConnectionTable(8)
	reader := newAddressedConnection(table, 0)
	table.addConnection(reader)
	reader.setState(stateIdle)
	floodHost := byte(1)
	for newAddressedConnection(table, floodHost).bucket == reader.bucket {
		floodHost++
	}
	for range 100 {
		if table.addConnection(newAddressedConnection(table, floodHost)) == reader {
			t.Fatal("the reader was evicted")
		}
	}
}

func FuzzParseResponseError(f *testing.F) {
	f.Add(409, "round_closed", "closed", []byte(`{"code":"round_closed","message":"\u001b[2J"}`))
	f.Add(502, "a\x1bb", "\xff\n", []byte("<html>"))
	f.Fuzz(func(t *testing.T, status int, code, message string, body []byte) {
		header := http.Header{httpapi.HeaderErrorCode: {code}, httpapi.HeaderErrorMessage: {message}}
		err := parseResponseError(&http.Response{StatusCode: status, Header: header, Body: io.NopCloser(bytes.NewReader(body))})
		text := err.Error()
		if protocol.GetErrorCode(err) == "" || len(text) > maxErrorCodeSize+maxErrorMessageSize+2 || strings.ContainsFunc(text, unicode.IsControl) {
			t.Fatalf("error %q has no code, is too long or has a control character", text)
		}
	})
}

func FuzzParseMirrorTarget(f *testing.F) {
	for _, seed := range []string{"http://mirror.invalid/ledger/", "https://[2001:db8::1]:7443", "depot:7443", "ftp://a", "http://a/?b", "http://u:p@a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		target, err := ParseMirrorTarget(text)
		if err != nil {
			return
		}
		request, err := http.NewRequest(http.MethodGet, target.URL+httpapi.PathHead, nil)
		if err != nil || !strings.HasSuffix(request.URL.Path, httpapi.PathHead) || !strings.HasPrefix(request.URL.Scheme, "http") {
			t.Fatalf("URL %q gives request %v with error %v", text, request, err)
		}
	})
}

func TestAcceptedConnectionInheritsTheReceiveBuffer(t *testing.T) {
	listener := testutil.RequireValue(Stack{}.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	defer testutil.RequireValue(Stack{}.OpenConnection(t.Context(), "tcp", listener.Addr().String())).Close()
	accepted := testutil.RequireValue(listener.Accept())
	defer accepted.Close()
	var size int
	testutil.RequireNoError(t, testutil.RequireValue(accepted.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		size = testutil.RequireValue(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF))
	}))
	testutil.RequireEqual(t, "SO_RCVBUF", size, 2*receiveBufferSize)
}

// The context outlasts the deadline of the first dial, as an active timeout does after a suspension.
func TestOnlyADialThatReachedItsDeadlineIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		client := Stack{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if dialCount++; dialCount == 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return nil, unix.ECONNREFUSED
		}}.NewClient(ClientOptions{})
		_, err := client.openConnection(t.Context(), "tcp", "store.invalid:1")
		testutil.RequireEqual[error](t, "error", err, unix.ECONNREFUSED)
		testutil.RequireEqual(t, "dial count", dialCount, 2)
	})
}
