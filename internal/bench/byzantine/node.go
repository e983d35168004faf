package byzantine

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/protocol"
)

// Conditions holds the faults of one process at one time. The zero value is a healthy process.
type Conditions struct {
	// Behaviors holds elements of DepotBehaviors, and Colluders the depots that have them.
	Behaviors []Behavior
	Colluders protocol.DepotSet
	// Committee is zero while it is that of the genesis.
	Committee protocol.Committee
	// What the process sends to LostSends, or receives from LostReceives, is dropped.
	LostSends, LostReceives protocol.DepotSet
	ClockOffset             time.Duration
	// DiskCapacity, unless nil, is the number of bytes that the data directory may hold.
	DiskCapacity *uint64
}

// NodeConfig describes the process that a Node wraps.
type NodeConfig struct {
	Network *protocol.Network
	// Depots also holds those that join later. Nil stands for the depots of the genesis.
	Depots *protocol.Roster
	// Config is the ledger configuration of the rounds in which the node misbehaves.
	Config     *protocol.Config
	DepotIndex int
	// IsValidator is false for a store.
	IsValidator   bool
	DataDirectory string
	// ValidatorKeys is indexed by depot. The node uses only the keys of Conditions.Colluders.
	ValidatorKeys []*protocol.PrivateKey
	StoreKey      *protocol.PrivateKey
}

// Node applies Conditions to a validator or store.
type Node struct {
	Activations
	config     NodeConfig
	conditions atomic.Pointer[Conditions]
	// depotsByAddress holds the depot index of every address in config.Depots.
	depotsByAddress map[string]int
}

func (n *Node) getCommittee() protocol.Committee {
	return cmp.Or(n.conditions.Load().Committee, n.config.Network.Genesis.Depots.GetCommittee())
}

// NewNode returns a healthy node.
func NewNode(config NodeConfig) *Node {
	config.Depots = cmp.Or(config.Depots, &config.Network.Genesis.Depots)
	node := &Node{config: config, depotsByAddress: map[string]int{}}
	node.SetConditions(Conditions{})
	for depotIndex, depot := range config.Depots.All() {
		node.depotsByAddress[depot.Endpoints.ValidatorAddress] = depotIndex
		for _, store := range depot.Endpoints.Stores {
			node.depotsByAddress[store.Address] = depotIndex
		}
	}
	return node
}

// SetConditions replaces the conditions.
func (n *Node) SetConditions(conditions Conditions) { n.conditions.Store(&conditions) }

func (n *Node) isEnabled(behavior Behavior) bool {
	return slices.Contains(n.conditions.Load().Behaviors, behavior)
}

func (n *Node) selectBehavior(selector uint64, choices ...Behavior) Behavior {
	return selectBehavior(n.conditions.Load().Behaviors, selector, choices...)
}

// WrapEnvironment returns environment under the conditions of n. Its Stack must have a Dial.
func (n *Node) WrapEnvironment(environment daemon.Environment) daemon.Environment {
	validator, readClock := newValidator(n), environment.Now
	environment.Now = func() time.Time {
		offset := n.conditions.Load().ClockOffset
		if offset != 0 {
			n.record(ClockOffset)
		}
		return readClock().Add(offset)
	}
	environment.FS = newLimitedDisk(n, environment.FS)
	environment.Stack.Dial = n.wrapDial(environment.Stack.Dial)
	if n.config.IsValidator {
		environment.Interceptor, environment.GetTimeShift = validator, validator.getTimeShift
	} else {
		store := &store{Node: n}
		environment.Stack.WrapHandler, environment.Stack.WrapRoundTripper = store.wrapHandler, store.wrapRoundTripper
		environment.Stack.ListenPacket = store.wrapPacketListener(environment.Stack)
	}
	return environment
}
