package devnet

import (
	"fmt"
	"net"
	"path"

	"github.com/ciderlane/fedledger/protocol"
)

// Role is the kind of a depot's process, and the command that runs it.
type Role string

// Roles of a Node.
const (
	RoleValidator Role = "validator"
	RoleStore     Role = "store"
)

// Node identifies one process of a depot.
type Node struct {
	Role       Role
	DepotIndex int
	// StoreIndex is 0 for a validator.
	StoreIndex int
}

// FormatDepotName returns the name of a depot in the roster and of its directory.
func FormatDepotName(depotIndex int) string { return fmt.Sprintf("depot-%d", depotIndex) }

func (n Node) formatBaseName() string {
	if n.Role == RoleValidator {
		return string(RoleValidator)
	}
	return fmt.Sprintf("%s-%d", n.Role, n.StoreIndex)
}

// String returns "depot-3/validator" or "depot-3/store-0", the prefix of the node's files.
func (n Node) String() string { return path.Join(FormatDepotName(n.DepotIndex), n.formatBaseName()) }

// Offsets from the first port of a node. A validator uses the first two.
const (
	mainPortOffset = iota
	monitoringPortOffset
	plainPortOffset
	portsPerNode
)

// Machine is a host with the first of the consecutive ports that its nodes use.
type Machine struct {
	Host      string
	FirstPort int
}

// Layout assigns addresses to the nodes of a network.
type Layout struct {
	DepotCount, StoresPerDepot int
	// Machines has one element per depot, or one per store in depot order. A validator
	// shares the machine of its depot's first store.
	Machines []Machine
}

// CountPorts returns the number of consecutive ports that NewLoopbackLayout uses.
func CountPorts(depotCount, storesPerDepot int) int {
	return depotCount * (1 + storesPerDepot) * portsPerNode
}

// NewLoopbackLayout puts all nodes on the loopback interface, from firstPort.
func NewLoopbackLayout(firstPort, depotCount, storesPerDepot int) *Layout {
	layout := &Layout{DepotCount: depotCount, StoresPerDepot: storesPerDepot}
	for depotIndex := range depotCount {
		layout.Machines = append(layout.Machines, Machine{loopbackHost, firstPort + depotIndex*(1+storesPerDepot)*portsPerNode})
	}
	return layout
}

// ListNodes returns all nodes in depot order, each validator before its stores.
func (l *Layout) ListNodes() []Node {
	var nodes []Node
	for depotIndex := range l.DepotCount {
		nodes = append(nodes, Node{Role: RoleValidator, DepotIndex: depotIndex})
		for storeIndex := range l.StoresPerDepot {
			nodes = append(nodes, Node{Role: RoleStore, DepotIndex: depotIndex, StoreIndex: storeIndex})
		}
	}
	return nodes
}

// GetMachineIndex returns the index, in the address list, of the machine that runs node.
func (l *Layout) GetMachineIndex(node Node) int {
	if len(l.Machines) == l.DepotCount {
		return node.DepotIndex
	}
	return node.DepotIndex*l.StoresPerDepot + node.StoreIndex
}

func (l *Layout) locatePort(node Node, portOffset int) (host string, port int) {
	machine := l.Machines[l.GetMachineIndex(node)]
	if node.Role == RoleStore {
		portOffset += (1 + node.StoreIndex) * portsPerNode
	}
	return machine.Host, machine.FirstPort + portOffset
}

// GetAddress returns the address of node in the roster.
func (l *Layout) GetAddress(node Node) string {
	return formatAddress(l.locatePort(node, mainPortOffset))
}

// GetPlainURL returns the URL of the plain HTTP listener of a store.
func (l *Layout) GetPlainURL(store Node) string {
	return "http://" + formatAddress(l.locatePort(store, plainPortOffset))
}

// GetMonitoringAddress returns the monitoring address of node on its own machine.
func (l *Layout) GetMonitoringAddress(node Node) string {
	_, port := l.locatePort(node, monitoringPortOffset)
	return formatAddress(loopbackHost, port)
}

// getListenAddress binds all interfaces, unless the machine's host is a loopback address.
func (l *Layout) getListenAddress(node Node, portOffset int) string {
	host, port := l.locatePort(node, portOffset)
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return formatAddress(host, port)
}

// Shard is one of Count equal parts of a fleet. Its text form is "Index/Count".
type Shard struct{ Index, Count int }

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Count) }

// MarshalText implements encoding.TextMarshaler.
func (s Shard) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Shard) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d/%d", &s.Index, &s.Count)
	if err != nil || s.String() != string(text) || s.Index < 0 || s.Index >= s.Count || s.Count > protocol.MaxUnitCount {
		return fmt.Errorf("shard is %q, expected I/N with 0 <= I < N", text)
	}
	return nil
}

// GetUnitRange returns the first index and the size of the shard's part of unitCount units.
func (s Shard) GetUnitRange(unitCount int) (firstUnit, shardUnitCount int) {
	getBoundary := func(index int) int { return int(int64(unitCount) * int64(index) / int64(s.Count)) }
	return getBoundary(s.Index), getBoundary(s.Index+1) - getBoundary(s.Index)
}
