package shaping

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// transferData sends data over connectionCount connections from sender to receiver, closing
// each right after its write, and returns the duration.
func transferData(t *testing.T, sender, receiver *Link, connectionCount int, data []byte) time.Duration {
	t.Helper()
	var memory memnet.Network
	stack := transport.Stack{Listen: memory.OpenListener, Dial: memory.OpenConnection}
	listener, err := receiver.WrapStack(stack).OpenListener(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	startTime := time.Now()
	var group errgroup.Group
	useConnection := func(open func() (net.Conn, error), use func(net.Conn) error) {
		group.Go(func() error {
			connection, err := open()
			if err != nil {
				return err
			}
			defer connection.Close()
			return use(connection)
		})
	}
	for range connectionCount {
		useConnection(func() (net.Conn, error) {
			return sender.WrapStack(stack).Dial(t.Context(), "tcp", listener.Addr().String())
		}, func(connection net.Conn) error {
			_, err := connection.Write(data)
			return err
		})
		useConnection(listener.Accept, func(connection net.Conn) error {
			actual, err := io.ReadAll(connection)
			if !bytes.Equal(actual, data) {
				t.Errorf("received %d bytes that differ from the %d sent", len(actual), len(data))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return time.Since(startTime)
}

func TestConnectionsShareRateInEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount, megabits = 4, 40
		data := make([]byte, 400_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		totalSize := connectionCount * len(data)
		minDuration := time.Duration(totalSize-burstSize) * time.Second / (megabits * PayloadBytesPerMegabit)
		for limitedIndex := range 2 {
			links := [2]*Link{NewLink(time.Millisecond), NewLink(0)}
			links[limitedIndex].SetRate(megabits)
			if duration := transferData(t, links[0], links[1], connectionCount, data); duration < minDuration {
				t.Errorf("transfer with link %d limited took %v, expected at least %v", limitedIndex, duration, minDuration)
			}
			sentBytes, _ := links[0].GetByteCounts()
			if _, receivedBytes := links[1].GetByteCounts(); sentBytes != uint64(totalSize) || receivedBytes != sentBytes {
				t.Errorf("counted %d sent and %d received bytes, expected %d", sentBytes, receivedBytes, totalSize)
			}
		}
	})
}

func TestDelayAppliesToHandshakeAndData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 50 * time.Millisecond
		if duration := transferData(t, NewLink(delay), NewLink(0), 1, []byte("vote")); duration < 3*delay {
			t.Errorf("handshake and one message took %v, expected at least %v", duration, 3*delay)
		}
	})
}

// Every node of a scenario runs behind a link, so other options would make its times unrepresentative.
func TestLinkKeepsTheSocketOptionsOfADaemon(t *testing.T) {
	type socketOptions struct {
		congestionControl string
		maxUnsentSize     int
	}
	var stack transport.Stack
	listener := testutil.RequireValue(stack.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	readOptions := func(stack transport.Stack) (options socketOptions) {
		connection := testutil.RequireValue(stack.OpenConnection(t.Context(), "tcp", listener.Addr().String()))
		defer connection.Close()
		if limited, isLimited := connection.(*limitedConnection); isLimited {
			connection = limited.Conn
		}
		socket := testutil.RequireValue(connection.(*net.TCPConn).SyscallConn())
		testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
			options.congestionControl = testutil.RequireValue(unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION))
			options.maxUnsentSize, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) // A kernel may lack the option.
		}))
		return options
	}
	if actual, expected := readOptions(NewLink(0).WrapStack(stack)), readOptions(stack); actual != expected {
		t.Fatalf("socket behind a link has options %+v, expected %+v", actual, expected)
	}
}
