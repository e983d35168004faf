package scenario

import (
	"cmp"
	"context"
	"net/netip"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// listCompromisedKeys returns the keys of the units that follow the fleet.
func (s *Scenario) listCompromisedKeys() []*protocol.PrivateKey {
	keys := make([]*protocol.PrivateKey, s.Compromised.UnitCount)
	for index := range keys {
		keys[index] = devnet.DeriveUnitKey(s.Seed, s.Fleet.UnitCount+index)
	}
	return keys
}

// runCompromisedUnits runs all compromised units in the first shard, until ctx ends. They share
// an address with honest units: the first of sourceAddresses, or that of the machine.
func (l *loadShard) runCompromisedUnits(ctx context.Context, sourceAddresses []netip.Addr) error {
	if l.shard.Index > 0 || l.Compromised.UnitCount == 0 {
		return nil
	}
	var activations byzantine.Activations
	defer func() { l.log.record(Event{Activations: activations.GetCounts()}) }()
	configs := map[protocol.TaskName]*protocol.Config{}
	for _, name := range l.listTaskNames() {
		configs[name] = l.buildTaskConfig(name)
	}
	return byzantine.RunUnits(ctx, byzantine.UnitConfig{
		Network: l.network, Configs: configs, Keys: l.listCompromisedKeys(), Behaviors: l.Compromised.Behaviors,
		Stack: transport.Stack{Dial: l.Runtime.newDialer(cmp.Or(sourceAddresses...))}, Activations: &activations,
		OnViolation: func(err error) { l.log.recordViolation("%v", err) },
	})
}
