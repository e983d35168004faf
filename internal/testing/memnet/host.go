package memnet

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Host is the view of the network that one run of one process has. It owns the sockets that it opens.
type Host struct {
	network *Network
	address netip.Addr
	// isPaused holds back the streams from and to the host. isSilent drops them for good.
	isPaused, isSilent atomic.Bool

	// The mutex of network guards these fields.
	sockets  map[socket]struct{}
	isClosed bool
}

type socket interface{ Close() error }

// NewHost returns a host whose connections have the source address. Hosts may share an address, and
// may listen on any other.
func (n *Network) NewHost(address netip.Addr) *Host {
	return &Host{network: n, address: address, sockets: map[socket]struct{}{}}
}

// GetAddress returns the source address of h.
func (h *Host) GetAddress() netip.Addr { return h.address }

// SetPaused holds back what h sends and receives, as while its process is stopped. Its listeners still
// complete handshakes, and its datagrams are dropped.
func (h *Host) SetPaused(isPaused bool) {
	h.isPaused.Store(isPaused)
	for _, open := range h.listSockets() {
		if paused, isConnection := open.(*connection); isConnection {
			applyChange(paused.incoming.changed, func() {})
			applyChange(paused.outgoing.changed, func() {})
		}
	}
}

// Close closes all sockets of h, as when its process is killed. It can open no further ones.
func (h *Host) Close() {
	h.network.mutex.Lock()
	h.isClosed = true
	h.network.mutex.Unlock()
	for _, open := range h.listSockets() {
		_ = open.Close() // It fails only if its owner has closed it meanwhile.
	}
	h.SetPaused(false)
}

// LosePower is like Close, but the peers of h get no end of file, and must time out.
func (h *Host) LosePower() {
	h.isSilent.Store(true)
	h.Close()
}

func (h *Host) listSockets() []socket {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	return slices.Collect(maps.Keys(h.sockets))
}

// bindSocket stores the result of create under address, in which port 0 selects a dynamic port.
func bindSocket[S socket](h *Host, sockets *map[string]S, network, address string,
	create func(address string) S,
) (S, error) {
	var none S
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return none, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	_, isUsed := (*sockets)[address]
	for attempt := 0; port == "0" && (attempt == 0 || isUsed) && attempt < dynamicPortCount; attempt++ {
		address = net.JoinHostPort(name, strconv.Itoa(int(h.network.assignPort())))
		_, isUsed = (*sockets)[address]
	}
	switch {
	case h.isClosed:
		return none, &net.OpError{Op: "listen", Net: network, Addr: listenAddress(address), Err: syscall.ENETDOWN}
	case isUsed:
		return none, &net.OpError{Op: "listen", Net: network, Addr: listenAddress(address), Err: syscall.EADDRINUSE}
	case *sockets == nil:
		*sockets = map[string]S{}
	}
	created := create(address)
	(*sockets)[address], h.sockets[created] = created, struct{}{}
	return created, nil
}

// OpenListener listens on name:port, where name is arbitrary. Port 0 selects a dynamic port.
// The address is available again after Close.
func (h *Host) OpenListener(_ context.Context, network, address string) (net.Listener, error) {
	opened, err := bindSocket(h, &h.network.listeners, network, address, func(address string) *listener {
		return &listener{host: h, address: address, changed: sync.NewCond(&h.network.mutex)}
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// OpenPacketListener is OpenListener for datagrams, whose ports are separate from those of streams.
func (h *Host) OpenPacketListener(_ context.Context, network, address string) (net.PacketConn, error) {
	opened, err := h.openPacketSocket(network, address, nil)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (h *Host) openPacketSocket(network, address string, remoteAddress net.Addr) (*packetSocket, error) {
	return bindSocket(h, &h.network.packetSockets, network, address, func(address string) *packetSocket {
		changed := sync.NewCond(&h.network.mutex)
		return &packetSocket{
			host: h, localAddress: newDatagramAddress(address), remoteAddress: remoteAddress, changed: changed,
		}
	})
}

// OpenConnection connects from a dynamic port to the listener at address, in one round trip and without
// waiting for Accept. It fails with ECONNREFUSED if there is none. If network is "udp", it returns at
// once with a socket that exchanges datagrams with address.
func (h *Host) OpenConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if strings.HasPrefix(network, "udp") {
		opened, err := h.openPacketSocket(network, netip.AddrPortFrom(h.address, 0).String(), newDatagramAddress(address))
		if err != nil {
			return nil, err
		}
		return opened, nil
	}
	opened, err := h.performHandshake(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Addr: listenAddress(address), Err: err}
	}
	return opened, nil
}

func (h *Host) performHandshake(ctx context.Context, address string) (net.Conn, error) {
	for timeout := handshakeTimeout; ctx.Err() == nil; timeout = min(2*timeout, maxRetransmissionTimeout) {
		target, err := h.findListener(address)
		if err != nil {
			return nil, err
		}
		requestDelay, isRequestLost := h.network.drawTransmission(h, target.host, 1)
		responseDelay, isResponseLost := h.network.drawTransmission(target.host, h, 1)
		if isRequestLost || isResponseLost {
			waitForDuration(ctx, timeout)
		} else if waitForDuration(ctx, requestDelay+responseDelay); ctx.Err() == nil {
			return target.connectClient(h)
		}
	}
	return nil, ctx.Err()
}

func (h *Host) findListener(address string) (*listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.isClosed {
		return nil, syscall.ENETDOWN
	}
	if target := h.network.listeners[address]; target != nil {
		return target, nil
	}
	return nil, syscall.ECONNREFUSED
}

func waitForDuration(ctx context.Context, duration time.Duration) {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(duration):
		}
	}
}
