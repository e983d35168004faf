package fleet

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/transport"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// newDialer returns the dialer of one unit. All connections of the unit share linkMbits.
func newDialer(config *Config, unitIndex int, linkMbits float64) dialFunc {
	dial := config.DialContext
	if dial == nil {
		dialer := transport.NewDialer()
		if addresses := config.SourceAddresses; len(addresses) > 0 {
			dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(addresses[unitIndex%len(addresses)], 0))
		}
		dial = dialer.DialContext
	}
	if linkMbits == 0 {
		return dial
	}
	bytesPerSecond := rate.Limit(linkMbits * 1e6 / 8)
	uplink, downlink := rate.NewLimiter(bytesPerSecond, linkBurstSize), rate.NewLimiter(bytesPerSecond, linkBurstSize)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &limitedConnection{Conn: connection, uplink: uplink, downlink: downlink}, nil
	}
}

type limitedConnection struct {
	net.Conn
	uplink, downlink *rate.Limiter
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), linkBurstSize)])
	time.Sleep(c.downlink.ReserveN(time.Now(), size).Delay())
	return size, err
}

func (c *limitedConnection) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		size := min(len(data)-writtenSize, linkBurstSize)
		time.Sleep(c.uplink.ReserveN(time.Now(), size).Delay())
		size, err = c.Conn.Write(data[writtenSize : writtenSize+size])
		writtenSize += size
	}
	return writtenSize, err
}
