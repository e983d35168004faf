package httpserver

import (
	"net"
	"testing"

	"pgregory.net/rapid"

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
