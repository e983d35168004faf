package memnet_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

const serverAddress = "10.0.0.2:1"

// hostPair is a client and a server with one connection.
type hostPair struct {
	network                memnet.Network
	clientHost, serverHost *memnet.Host
	client, server         net.Conn
}

func newHostPair(t *testing.T) *hostPair {
	pair := &hostPair{}
	pair.clientHost = pair.network.NewHost(netip.MustParseAddr("10.0.0.1"))
	pair.serverHost = pair.network.NewHost(netip.MustParseAddr("10.0.0.2"))
	listener := testutil.RequireValue(pair.serverHost.OpenListener(t.Context(), "tcp", serverAddress))
	pair.client = testutil.RequireValue(pair.clientHost.OpenConnection(t.Context(), "tcp", serverAddress))
	pair.server = testutil.RequireValue(listener.Accept())
	return pair
}

// setRequestConditions leaves the direction from the server perfect.
func (p *hostPair) setRequestConditions(conditions memnet.Conditions) {
	p.network.SetConditions(func(source, _ *memnet.Host) memnet.Conditions {
		if source == p.clientHost {
			return conditions
		}
		return memnet.Conditions{}
	})
}

func measureTransfer(sender, receiver net.Conn) time.Duration {
	startTime := time.Now()
	testutil.RequireValue(sender.Write([]byte{1}))
	testutil.RequireValue(receiver.Read(make([]byte, 1)))
	return time.Since(startTime)
}

func TestDelayAppliesToOneDirectionAndToHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newHostPair(t)
		pair.setRequestConditions(memnet.Conditions{Delay: time.Second})
		testutil.RequireEqual(t, "request delay", measureTransfer(pair.client, pair.server), time.Second)
		testutil.RequireEqual(t, "response delay", measureTransfer(pair.server, pair.client), 0)
		startTime := time.Now()
		testutil.RequireValue(pair.clientHost.OpenConnection(t.Context(), "tcp", serverAddress))
		testutil.RequireEqual(t, "handshake delay", time.Since(startTime), time.Second)
	})
}

func TestLossAndJitterKeepStreamIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, startTime := newHostPair(t), time.Now()
		pair.setRequestConditions(memnet.Conditions{Jitter: time.Millisecond, LossRate: 0.2})
		data := bytes.Repeat([]byte("abcdefg"), memnet.BufferSize)
		go func() {
			defer pair.client.Close()
			for part := range slices.Chunk(data, 1000) {
				testutil.RequireValue(pair.client.Write(part))
			}
		}()
		testutil.RequireEqual(t, "equality", bytes.Equal(testutil.RequireValue(io.ReadAll(pair.server)), data), true)
		testutil.RequireEqual(t, "occurrence of a retransmission timeout", time.Since(startTime) > time.Second, true)
	})
}

func TestOneWayPartitionEndsWithNextRetransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newHostPair(t)
		pair.setRequestConditions(memnet.Conditions{LossRate: 1})
		testutil.RequireEqual(t, "response delay", measureTransfer(pair.server, pair.client), 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := pair.clientHost.OpenConnection(ctx, "tcp", serverAddress)
		requireError(t, "OpenConnection", err, context.DeadlineExceeded)

		time.AfterFunc(time.Second, func() { pair.setRequestConditions(memnet.Conditions{}) })
		testutil.RequireEqual(t, "request delay", measureTransfer(pair.client, pair.server), (200+400+800)*time.Millisecond)
	})
}

func TestPauseHoldsBackBothDirections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newHostPair(t)
		for _, ends := range [][2]net.Conn{{pair.client, pair.server}, {pair.server, pair.client}} {
			pair.serverHost.SetPaused(true)
			time.AfterFunc(time.Minute, func() { pair.serverHost.SetPaused(false) })
			testutil.RequireEqual(t, "delay", measureTransfer(ends[0], ends[1]), time.Minute)
		}
	})
}

func TestPeerSeesCloseButNoPowerLoss(t *testing.T) {
	for expected, stopHost := range map[error]func(*memnet.Host){
		io.EOF: (*memnet.Host).Close, os.ErrDeadlineExceeded: (*memnet.Host).LosePower,
	} {
		synctest.Test(t, func(t *testing.T) {
			pair := newHostPair(t)
			stopHost(pair.serverHost)
			testutil.RequireNoError(t, pair.client.SetReadDeadline(time.Now().Add(time.Hour)))
			_, err := pair.client.Read(make([]byte, 1))
			requireError(t, "Read", err, expected)
			_, err = pair.serverHost.OpenListener(t.Context(), "tcp", serverAddress)
			requireError(t, "OpenListener of the stopped host", err, syscall.ENETDOWN)
			testutil.RequireValue(pair.network.OpenListener(t.Context(), "tcp", serverAddress))
		})
	}
}

func TestDatagramsKeepTheirBoundaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, buffer := newHostPair(t), make([]byte, 4)
		server := testutil.RequireValue(pair.serverHost.OpenPacketListener(t.Context(), "udp", serverAddress))
		client := testutil.RequireValue(pair.clientHost.OpenConnection(t.Context(), "udp", serverAddress))
		for _, payload := range []string{"truncated", "ab"} {
			testutil.RequireValue(client.Write([]byte(payload)))
		}
		for _, expected := range []string{"trun", "ab"} {
			size, source, err := server.ReadFrom(buffer)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "source address", source.(*net.UDPAddr).AddrPort().Addr(), pair.clientHost.GetAddress())
			testutil.RequireValue(server.WriteTo(buffer[:size], source))
			testutil.RequireEqual(t, "response", string(buffer[:testutil.RequireValue(client.Read(buffer))]), expected)
		}

		other := testutil.RequireValue(pair.network.OpenPacketListener(t.Context(), "udp", "other.invalid:0"))
		testutil.RequireValue(other.WriteTo(buffer, client.LocalAddr()))
		testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(time.Second)))
		_, err := client.Read(buffer)
		requireError(t, "Read of a datagram from another address", err, os.ErrDeadlineExceeded)
	})
}

func TestLossDropsDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := newHostPair(t)
		pair.setRequestConditions(memnet.Conditions{Delay: time.Second, LossRate: 0.25})
		server := testutil.RequireValue(pair.serverHost.OpenPacketListener(t.Context(), "udp", serverAddress))
		client := testutil.RequireValue(pair.clientHost.OpenConnection(t.Context(), "udp", serverAddress))
		for range 1000 {
			testutil.RequireValue(client.Write(nil))
		}
		testutil.RequireNoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
		receivedCount := 0
		for _, _, err := server.ReadFrom(nil); err == nil; _, _, err = server.ReadFrom(nil) {
			receivedCount++
		}
		if receivedCount < 700 || receivedCount > 800 {
			t.Fatalf("%d of 1000 datagrams arrived, expected about 750", receivedCount)
		}
	})
}
