package devnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

const loopbackHost = "127.0.0.1"

// PortRange is a reserved range of loopback ports. It holds an abstract Unix socket for each,
// which keeps other launchers away while children bind the TCP and UDP ports.
type PortRange struct {
	// First is the lowest port.
	First int
	locks []net.PacketConn
}

// ReservePorts reserves a random range of portCount free ports.
func ReservePorts(portCount int) (ports *PortRange, err error) {
	for range maxPortRangeAttempts {
		if ports, err = reservePortRange(minPort+rand.IntN(maxPort-minPort-portCount), portCount); err == nil {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("found no %d consecutive free ports: %w", portCount, err)
}

// ReclaimPorts reserves the range of an earlier run.
func ReclaimPorts(ctx context.Context, firstPort, portCount int) (*PortRange, error) {
	ports, err := acquireWhenFree(ctx, func() (*PortRange, error) { return reservePortRange(firstPort, portCount) })
	if err != nil {
		return nil, fmt.Errorf("the genesis file fixes ports %d to %d, but another process uses one: %w", firstPort, firstPort+portCount-1, err)
	}
	return ports, nil
}

// acquireWhenFree repeats acquire for acquireTimeout, because the processes of an
// earlier run hold their resources for a moment after SIGKILL. It counts attempts, so a suspension
// of this process does not end the wait.
func acquireWhenFree[Resource any](ctx context.Context, acquire func() (Resource, error)) (Resource, error) {
	for remainingCount := acquireTimeout / probeInterval; ; remainingCount-- {
		resource, err := acquire()
		if err == nil || remainingCount == 0 || ctx.Err() != nil {
			return resource, err
		}
		time.Sleep(probeInterval)
	}
}

func reservePortRange(firstPort, portCount int) (*PortRange, error) {
	ports := &PortRange{First: firstPort}
	for port := firstPort; port < firstPort+portCount; port++ {
		if err := ports.lockPort(formatAddress(loopbackHost, port)); err != nil {
			ports.Unreserve()
			return nil, err
		}
	}
	return ports, nil
}

func (r *PortRange) lockPort(address string) error {
	lock, err := net.ListenPacket("unixgram", "@fedledger-port-"+address)
	if err != nil {
		return err
	}
	r.locks = append(r.locks, lock)
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	_ = socket.Close() // The socket has carried no data.
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// Unreserve ends the reservation.
func (r *PortRange) Unreserve() {
	for _, lock := range r.locks {
		_ = lock.Close() // The socket has carried no data.
	}
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
