// Package testchain builds networks and signed ledgers for tests, with deterministic keys
// and without consensus. Its functions panic on invalid input.
package testchain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Options selects the genesis of a Fixture. Zero fields have defaults.
type Options struct {
	// Version is protocol.LatestVersion by default. Version 1 drops the extension of the parameters.
	Version uint64
	// DepotCount is 7 by default. Another count replaces the write_quorum of Config with its default.
	DepotCount int
	// UnitCount is 8 by default.
	UnitCount int
	// ExtraUnitCount is the number of further units whose keys are hashes, without private keys.
	ExtraUnitCount int
	// Config is NewConfig(UnitCount) by default.
	Config    *protocol.Config
	Model     protocol.ModelHashes
	Retention protocol.Retention
	// Endpoints returns unresolvable names by default.
	Endpoints func(depotIndex int) protocol.Endpoints
}

// Fixture is a signed genesis with all of its private keys.
type Fixture struct {
	Network       *protocol.Network
	OperatorKeys  []*protocol.PrivateKey
	ValidatorKeys []*protocol.PrivateKey
	StoreKeys     []*protocol.PrivateKey
	// UnitKeys is in the order of Genesis.Units.
	UnitKeys []*protocol.PrivateKey
}

// DeriveKey returns the key that label and index determine.
func DeriveKey(label string, index int) *protocol.PrivateKey {
	return protocol.NewPrivateKey(protocol.HashValue([]any{label, index}))
}

// NewConfig returns a configuration with one tensor of 300 elements, a period of 10 s and
// min_updates 2.
func NewConfig(sampleSize int) *protocol.Config {
	parameters := protocol.NewParameters(10*time.Second, []protocol.Float32{protocol.NewFloat32(1)})
	parameters.SampleSize, parameters.MinUpdates = uint32(sampleSize), uint32(min(2, sampleSize))
	return &protocol.Config{Parameters: parameters, Schema: protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{300}}},
		Groups:  []protocol.GroupSpec{{Name: "weights", HasMomentum: true}},
	}}
}

// NewDepot returns the descriptor of a depot with the given keys.
func NewDepot(name string, operatorKey, validatorKey, storeKey *protocol.PrivateKey) protocol.Depot {
	return protocol.NewDepot(name, operatorKey.GetPublicKey(), validatorKey, storeKey, protocol.Endpoints{
		ValidatorAddress: name + ".invalid:7700",
		Stores:           []protocol.Store{{Name: "store-0", Address: name + ".invalid:7701"}},
	})
}

// NewFixture returns the same network for the same options.
func NewFixture(options Options) *Fixture {
	if options.UnitCount == 0 {
		options.UnitCount = 8
	}
	if options.Config == nil {
		options.Config = NewConfig(options.UnitCount)
	}
	fixture := &Fixture{}
	genesis := protocol.Genesis{
		Version: cmp.Or(options.Version, protocol.LatestVersion), Name: "test", Config: *options.Config, Model: options.Model, Retention: options.Retention,
	}
	if genesis.Version == protocol.Version1 {
		genesis.Config.Parameters.ParametersExtension = protocol.ParametersExtension{}
	}
	depotCount := cmp.Or(options.DepotCount, testcommittee.DepotCount)
	if depotCount != testcommittee.DepotCount {
		genesis.Config.Parameters.WriteQuorum = uint8(protocol.NewCommittee(depotCount).GetWriteQuorum())
	}
	for index := range depotCount {
		operatorKey, validatorKey, storeKey := DeriveKey("operator", index), DeriveKey("validator", index), DeriveKey("store", index)
		fixture.OperatorKeys = append(fixture.OperatorKeys, operatorKey)
		fixture.ValidatorKeys = append(fixture.ValidatorKeys, validatorKey)
		fixture.StoreKeys = append(fixture.StoreKeys, storeKey)
		genesis.Depots[index] = NewDepot(fmt.Sprintf("depot-%d", index), operatorKey, validatorKey, storeKey)
		if options.Endpoints != nil {
			genesis.Depots[index].Endpoints = options.Endpoints(index)
		}
	}
	for index := range options.UnitCount {
		fixture.UnitKeys = append(fixture.UnitKeys, DeriveKey("unit", index))
	}
	slices.SortFunc(fixture.UnitKeys, func(a, b *protocol.PrivateKey) int { return a.GetPublicKey().Compare(b.GetPublicKey()) })
	for index, key := range fixture.UnitKeys {
		genesis.Units = append(genesis.Units, protocol.Unit{Key: key.GetPublicKey(), Name: fmt.Sprintf("stop-%d", index)})
	}
	for index := range options.ExtraUnitCount {
		key := protocol.PublicKey(protocol.HashValue(index))
		genesis.Units = append(genesis.Units, protocol.Unit{Key: key, Name: fmt.Sprintf("unit-%.12s", key)})
	}
	slices.SortFunc(genesis.Units, protocol.CompareUnits)
	fixture.Network = testutil.RequireValue(protocol.NewNetwork(genesis))
	for _, key := range fixture.OperatorKeys {
		if err := fixture.Network.AddSignature(key); err != nil {
			panic(err)
		}
	}
	return fixture
}

// The thresholds of a fixture have their own formulas, so tests do not depend on those that they check.

// CountDepots returns n.
func (f *Fixture) CountDepots() int { return len(f.OperatorKeys) }

// GetMaxFaultyCount returns f.
func (f *Fixture) GetMaxFaultyCount() int { return (f.CountDepots() - 1) / 3 }

// GetQuorum returns n - f.
func (f *Fixture) GetQuorum() int { return f.CountDepots() - f.GetMaxFaultyCount() }

// GetFirstQuorum returns the first n - f depots.
func (f *Fixture) GetFirstQuorum() protocol.DepotSet { return 1<<f.GetQuorum() - 1 }

// SignMessage returns the signatures of the keys of signers on message.
func SignMessage(keys []*protocol.PrivateKey, signers protocol.DepotSet, message []byte) protocol.MultiSignature {
	var signatures protocol.MultiSignature
	for depotIndex := range signers.All() {
		signatures = signatures.Add(depotIndex, keys[depotIndex].Sign(message))
	}
	return signatures
}
