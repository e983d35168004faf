package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// datagramBufferSize holds the requests of about half a second of a million units. The kernel lowers it to
// net.core.rmem_max.
const datagramBufferSize = 4 << 20

// OpenPacketListener listens on the UDP address. A Stack that replaces Listen but not ListenPacket has no datagrams,
// and fails with errors.ErrUnsupported.
func (s Stack) OpenPacketListener(ctx context.Context, address string) (net.PacketConn, error) {
	if s.ListenPacket != nil {
		return s.ListenPacket(ctx, "udp", address)
	} else if s.Listen != nil {
		return nil, errors.ErrUnsupported
	}
	socket, err := (&net.ListenConfig{Control: configureDatagramSocket}).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return replyingSocket{socket.(*net.UDPConn)}, nil
}

func configureDatagramSocket(network, _ string, socket syscall.RawConn) error {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO // It also reports the destination of IPv4.
	if network == "udp4" {
		level, option = unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(unix.SetsockoptInt(int(descriptor), level, option, 1),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, datagramBufferSize))
	})
	return errors.Join(err, optionErr)
}

// replyingSocket answers each sender from the address to which it has sent. On a host with several addresses the
// kernel could choose another one, and the sender's socket or NAT would drop the response.
type replyingSocket struct{ *net.UDPConn }

// senderAddress is the address that ReadFrom returns.
type senderAddress struct {
	netip.AddrPort
	// control is the message that selects the source address of a response.
	control []byte
}

func (*senderAddress) Network() string { return "udp" }

func (s replyingSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	control := make([]byte, unix.CmsgSpace(unix.SizeofInet6Pktinfo))
	size, controlSize, _, sender, err := s.ReadMsgUDPAddrPort(buffer, control)
	if err != nil {
		return 0, nil, err
	}
	// The same message is valid for sending. Without its interface index, the routing table selects the interface.
	switch information := control[unix.CmsgLen(0):]; controlSize {
	case unix.CmsgSpace(unix.SizeofInet4Pktinfo):
		clear(information[:4])
	case unix.CmsgSpace(unix.SizeofInet6Pktinfo):
		clear(information[net.IPv6len:])
	}
	return size, &senderAddress{sender, control[:controlSize]}, nil
}

func (s replyingSocket) WriteTo(datagram []byte, address net.Addr) (int, error) {
	sender, isSender := address.(*senderAddress)
	if !isSender {
		return s.UDPConn.WriteTo(datagram, address)
	}
	size, _, err := s.WriteMsgUDPAddrPort(datagram, sender.control, sender.AddrPort)
	return size, err
}
