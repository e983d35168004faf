// Package emulator connects network namespaces on one machine through emulated links, so that
// real processes use the kernel's TCP over a given rate, queue, delay and loss.
//
//	network, err := emulator.Start(settings, links)
//	defer network.Close()
//	arguments := network.WrapCommand(hostIndex, "server", "--listen", emulator.GetAddress(hostIndex).String())
//
// Each host is an unnamed namespace with one TUN device, and has a link to a central switch.
// This process forwards the packets, so the kernel needs no netem. Nothing outlives the process,
// and no host can reach the machine's own network. It needs CAP_SYS_ADMIN and the programs ip
// and nsenter. A Network is safe for concurrent use.
package emulator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Settings applies to all hosts.
type Settings struct {
	MTU int
	// CongestionControl names a TCP algorithm of the kernel.
	CongestionControl string
	// LossFraction is the probability that a packet between two hosts is lost.
	LossFraction float64
}

// NewSettings returns the settings of an ordinary network.
func NewSettings() Settings { return Settings{MTU: 1500, CongestionControl: "cubic"} }

// Network is a set of hosts.
type Network struct {
	settings   Settings
	hosts      []*host
	closed     chan struct{}
	forwarders sync.WaitGroup
}

type host struct {
	namespace, device  *os.File
	outgoing, incoming *queue
}

// GetAddress returns the address of a host, from the range that RFC 2544 reserves for benchmarks.
func GetAddress(hostIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, 0, byte(1 + hostIndex)})
}

// Start creates one host for each of links.
func Start(settings Settings, links []Link) (*Network, error) {
	if len(links) > maxHostCount {
		return nil, fmt.Errorf("network has %d hosts, expected at most %d", len(links), maxHostCount)
	}
	n := &Network{settings: settings, closed: make(chan struct{})}
	for hostIndex, link := range links {
		n.hosts = append(n.hosts, &host{outgoing: newQueue(link), incoming: newQueue(link)})
		if err := n.createHost(hostIndex); err != nil {
			return nil, errors.Join(fmt.Errorf("create network namespace %d, which requires root, ip and nsenter: %w", hostIndex, err), n.Close())
		}
	}
	for _, host := range n.hosts {
		n.forwarders.Go(func() { n.readPackets(host) })
		n.forwarders.Go(func() { host.outgoing.deliverPackets(n.closed, n.switchPacket) })
		n.forwarders.Go(func() {
			host.incoming.deliverPackets(n.closed, func(arrived packet) {
				_, _ = host.device.Write(arrived.frame) // A packet that the kernel refuses is lost.
			})
		})
	}
	return n, nil
}

func (n *Network) createHost(hostIndex int) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread changes its namespace, so it ends with this goroutine.
		result <- n.hosts[hostIndex].enterNewNamespace()
	}()
	if err := <-result; err != nil {
		return err
	}
	arguments := n.WrapCommand(hostIndex, "ip", "-batch", "-")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(fmt.Sprintf(`link set lo up
link set %[1]s mtu %[2]d txqueuelen %[3]d gso_max_size %[4]d up
address add %[5]s dev %[1]s
route add %[6]s dev %[1]s congctl %[7]s
`, deviceName, n.settings.MTU, maxQueuedPackets, max(n.settings.MTU, maxOffloadSize), GetAddress(hostIndex),
		netip.PrefixFrom(GetAddress(0), 24).Masked(), n.settings.CongestionControl))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (h *host) enterNewNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	err = errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
	h.device = os.NewFile(uintptr(descriptor), deviceName)
	return err
}

// WrapCommand returns a command line that runs arguments on a host.
func (n *Network) WrapCommand(hostIndex int, arguments ...string) []string {
	namespace := fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), n.hosts[hostIndex].namespace.Fd())
	return append([]string{"nsenter", namespace}, arguments...)
}

// GetTraffic returns the totals of the two directions of the link of a host.
func (n *Network) GetTraffic(hostIndex int) (outgoing, incoming Traffic) {
	return n.hosts[hostIndex].outgoing.getTraffic(), n.hosts[hostIndex].incoming.getTraffic()
}

// Close stops forwarding. A namespace disappears when its last process has exited.
func (n *Network) Close() (err error) {
	close(n.closed)
	for _, host := range n.hosts {
		for _, file := range []*os.File{host.device, host.namespace} {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
	}
	n.forwarders.Wait()
	return err
}
