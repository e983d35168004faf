package fleet

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// unitLink is the link of one unit, which all its connections share.
type unitLink struct {
	dial             dialFunc
	roundTrip        time.Duration
	uplink, downlink *rate.Limiter
	// fault is nil unless one is scheduled.
	fault atomic.Pointer[linkFault]
	// dialCount counts the attempts to connect that no event has reported.
	dialCount        atomic.Uint64
	download, upload transferDetector
}

// transferDetector notes when minTransferSize bytes have passed since its reset.
type transferDetector struct {
	remainingSize atomic.Int64
	startTime     atomic.Value
}

func (d *transferDetector) reset() {
	d.startTime.Store(time.Time{})
	d.remainingSize.Store(minTransferSize)
}

func (d *transferDetector) addBytes(size int) {
	if remainingSize := d.remainingSize.Add(-int64(size)); remainingSize <= 0 && remainingSize+int64(size) > 0 {
		d.startTime.Store(time.Now())
	}
}

// getStartTime requires an earlier reset.
func (d *transferDetector) getStartTime() time.Time { return d.startTime.Load().(time.Time) }

// linkFault hits the connection that sends the last of remainingSize bytes.
type linkFault struct {
	remainingSize atomic.Int64
	apply         func(*limitedConnection)
}

func newUnitLink(config *Config, unitIndex int, link Link) *unitLink {
	dial := config.DialContext
	if addresses := config.SourceAddresses; config.NewDialer != nil && len(addresses) > 0 {
		dial = config.NewDialer(addresses[unitIndex%len(addresses)])
	} else if dial == nil {
		dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialer := transport.NewDialer()
			if addresses := config.SourceAddresses; len(addresses) > 0 {
				source := netip.AddrPortFrom(addresses[unitIndex%len(addresses)], 0)
				if dialer.LocalAddr = net.TCPAddrFromAddrPort(source); network == "udp" {
					dialer.LocalAddr = net.UDPAddrFromAddrPort(source)
				}
			}
			return dialer.DialContext(ctx, network, address)
		}
	}
	newLimiter := func(bytesPerSecond float64) *rate.Limiter {
		return rate.NewLimiter(cmp.Or(rate.Limit(bytesPerSecond), rate.Inf), linkBurstSize)
	}
	return &unitLink{dial: dial, roundTrip: link.RoundTrip, uplink: newLimiter(link.UplinkRate), downlink: newLimiter(link.DownlinkRate)}
}

func (l *unitLink) openConnection(ctx context.Context, network, address string) (net.Conn, error) {
	l.dialCount.Add(1)
	if err := notify.WaitForDuration(ctx, l.roundTrip); err != nil {
		return nil, err
	}
	connection, err := l.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if socket, isTCP := connection.(*net.TCPConn); isTCP && l.downlink.Limit() != rate.Inf {
		_ = socket.SetReadBuffer(linkReceiveBufferSize) // It fails only on a closed socket.
	}
	if l.roundTrip > 0 {
		connection = NewDelayedConnection(connection, l.roundTrip)
	}
	return &limitedConnection{Conn: connection, link: l, closed: make(chan struct{})}, nil
}

func (l *unitLink) scheduleFault(size int64, apply func(*limitedConnection)) {
	fault := &linkFault{apply: apply}
	fault.remainingSize.Store(size)
	l.fault.Store(fault)
}

type limitedConnection struct {
	net.Conn
	link *unitLink
	// A connection that isSilent loses everything in both directions, also its own end.
	isSilent  atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:limitBurst(c.link.downlink, len(buffer))])
	if c.isSilent.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	time.Sleep(c.link.downlink.ReserveN(time.Now(), size).Delay())
	c.link.download.addBytes(size)
	return size, err
}

func (c *limitedConnection) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		size := limitBurst(c.link.uplink, len(data)-writtenSize)
		if fault := c.link.fault.Load(); fault != nil && fault.remainingSize.Add(-int64(size)) <= 0 && c.link.fault.CompareAndSwap(fault, nil) {
			fault.apply(c)
		}
		if c.isSilent.Load() {
			<-c.closed
			return writtenSize, net.ErrClosed
		}
		time.Sleep(c.link.uplink.ReserveN(time.Now(), size).Delay())
		c.link.upload.addBytes(size)
		size, err = c.Conn.Write(data[writtenSize : writtenSize+size])
		writtenSize += size
	}
	return writtenSize, err
}

func (c *limitedConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	if !c.isSilent.Load() {
		return c.Conn.Close()
	}
	time.AfterFunc(halfOpenLifetime, func() { _ = c.Conn.Close() }) // The store has given up on it.
	return c.SetReadDeadline(time.Now())
}

func limitBurst(limiter *rate.Limiter, size int) int {
	if limiter.Limit() == rate.Inf {
		return size
	}
	return min(size, linkBurstSize)
}

var errDroppedOut = errors.New("unit dropped out")

// scheduleUploadFault applies the fault of plan, if any, to the next upload of size bytes.
func (l *unitLink) scheduleUploadFault(plan *Plan, size int64, cancel context.CancelCauseFunc) {
	size = int64(plan.faultPosition * float64(size))
	switch {
	case plan.DropStage == StageMidUpload:
		l.scheduleFault(size, func(connection *limitedConnection) {
			cancel(errDroppedOut)
			_ = connection.Close() // Its write reports the failure.
		})
	case plan.interruption == interruptionReset:
		l.scheduleFault(size, func(connection *limitedConnection) { _ = connection.Close() })
	case plan.interruption == interruptionHalfOpen:
		l.scheduleFault(size, func(connection *limitedConnection) { connection.isSilent.Store(true) })
	}
}
