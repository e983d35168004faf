// Package mockstore serves a testchain ledger from seven mock stores over pinned TLS,
// for tests of clients. An upload commits at once, and the test ends each round. A store is
// honest until the test gives it another history, freezes it or installs a Fault.
//
// All methods are safe for concurrent use.
package mockstore

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// RoundPeriod is long enough that no deadline passes during a test.
const RoundPeriod = 5 * time.Minute

// Scope is the lifetime of a Network, usually a testing.TB.
type Scope interface{ Cleanup(func()) }

// Options selects the genesis. Zero fields have defaults.
type Options struct {
	// Model is one tensor of 300 zeros by default.
	Model *tensor.Model
	// Schema is inferred from Model by default.
	Schema *protocol.Schema
	// Units replaces the eight units of the fixture.
	Units []protocol.Unit
	// SampleSize is all units by default.
	SampleSize int
	Retention  protocol.Retention
	// Version is protocol.LatestVersion by default.
	Version         uint64
	ReleaseInterval uint32
	// MinRoundDuration is that of the fixture by default.
	MinRoundDuration time.Duration
	// RoundPeriod is the constant of that name by default.
	RoundPeriod time.Duration
}

// Network is seven stores that serve History.
type Network struct {
	*History
	Stores [testcommittee.DepotCount]*Store
	// DialContext connects to the stores of RunInVirtualTime. It is nil after Start.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Memory is the network of DialContext, to which a test may add mirrors.
	Memory *memnet.Network

	openListener func() net.Listener
	stack        transport.Stack
}

// NewModel returns a model with one tensor of elementCount zeros.
func NewModel(elementCount int) *tensor.Model {
	return &tensor.Model{Tensors: []tensor.Tensor{{
		Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{uint32(elementCount)}, Floats: make([]float32, elementCount),
	}}}
}

// Start returns a network on loopback ports in which round 1 is open. It stops when the test ends.
// It is for clients that need sockets, such as other processes; all other tests use RunInVirtualTime.
func Start(scope Scope, options Options) *Network {
	return startNetwork(scope, options, transport.Stack{}, openLoopbackListener)
}

func startNetwork(scope Scope, options Options, stack transport.Stack, openListener func() net.Listener) *Network {
	model := cmp.Or(options.Model, NewModel(300))
	config := testchain.NewConfig(cmp.Or(options.SampleSize, len(options.Units), 8))
	config.Schema = *cmp.Or(options.Schema, testutil.RequireValue(tensor.InferSchema(model, tensor.SchemaOptions{})))
	config.Parameters.RoundPeriod = protocol.NewMilliseconds(cmp.Or(options.RoundPeriod, RoundPeriod))
	config.Parameters.MinUpdates = 1
	config.Parameters.MinRoundDuration = cmp.Or(protocol.NewMilliseconds(options.MinRoundDuration), config.Parameters.MinRoundDuration)
	config.Parameters.ReleaseInterval = options.ReleaseInterval
	files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
	var listeners [testcommittee.DepotCount]*socket
	fixture := testchain.NewFixture(testchain.Options{
		Version: options.Version, Config: config, Model: files.Hashes, Retention: options.Retention,
		Endpoints: func(depotIndex int) protocol.Endpoints {
			listeners[depotIndex] = openSocket(scope, openListener())
			return newEndpoints(listeners[depotIndex].Addr().String())
		},
	})
	if options.Units != nil {
		fixture.Network.Genesis.Units = options.Units
		fixture.Network = testutil.RequireValue(protocol.NewNetwork(fixture.Network.Genesis))
		for _, key := range fixture.OperatorKeys {
			requireSuccess(fixture.Network.AddSignature(key))
		}
	}
	network := &Network{History: newHistory(fixture, files), openListener: openListener, stack: stack}
	network.AppendEntries()
	for depotIndex, listener := range listeners {
		network.Stores[depotIndex] = network.startStore(scope, listener, fixture.StoreKeys[depotIndex])
	}
	return network
}

// ReplaceDepot starts a store with new keys, at the old address or a new one, and commits the
// proposal that installs it when the next round opens.
func (n *Network) ReplaceDepot(scope Scope, depotIndex int, name string, shouldKeepAddress bool) {
	n.Stores[depotIndex].Stop()
	operatorKey, validatorKey, storeKey := testchain.DeriveKey(name, 0), testchain.DeriveKey(name, 1), testchain.DeriveKey(name, 2)
	listener := n.Stores[depotIndex].socket
	if !shouldKeepAddress {
		listener = openSocket(scope, n.openListener())
	}
	n.Stores[depotIndex] = n.startStore(scope, listener, storeKey)
	depot := testchain.NewDepot(name, operatorKey, validatorKey, storeKey)
	depot.Endpoints = newEndpoints(listener.Addr().String())
	n.Modify(func(ledger *testchain.Ledger) {
		ledger.AddKeys(operatorKey, validatorKey, storeKey)
		ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: uint8(depotIndex), Depot: depot}}))
	})
}

// AddStore starts a further store of a depot, and commits the proposal that lists it.
func (n *Network) AddStore(scope Scope, depotIndex int, name string) (store *Store) {
	listener := openSocket(scope, n.openListener())
	store = n.startStore(scope, listener, n.StoreKeys[depotIndex])
	n.Modify(func(ledger *testchain.Ledger) {
		endpoints := ledger.Chain.GetSnapshot().Roster[depotIndex].Endpoints
		endpoints.Stores = append(slices.Clip(endpoints.Stores), protocol.Store{Name: name, Address: listener.Addr().String()})
		ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: uint8(depotIndex), Endpoints: endpoints}}))
	})
	return store
}

func newEndpoints(address string) protocol.Endpoints {
	return protocol.Endpoints{ValidatorAddress: "validator.invalid:7400", Stores: []protocol.Store{{Name: "store-0", Address: address}}}
}

func (n *Network) startStore(scope Scope, listener *socket, key *protocol.PrivateKey) *Store {
	store := newStore(n.History, listener, key, n.stack)
	attached := listener.attachStore()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		requireSuccess(httpserver.Serve(ctx, transport.Stack{}, attached, httpserver.Options{
			Handler: store, Key: key, PlainPaths: httpapi.PlainPaths, RedeemToken: store.redeemToken,
		}))
	})
	store.Stop = func() {
		store.stopNotices()
		cancel()
		group.Wait()
	}
	scope.Cleanup(store.Stop)
	return store
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// AddDepot starts the store of a new depot, and commits what makes it join when the next round opens.
func (n *Network) AddDepot(scope Scope, name string) *Store {
	listener := openSocket(scope, n.openListener())
	n.Modify(func(ledger *testchain.Ledger) {
		depot := ledger.DeriveDepot(name)
		depot.Endpoints = newEndpoints(listener.Addr().String())
		ledger.AppendDepotChange(ledger.SignProposal(protocol.Action{AddDepot: &depot}))
	})
	return n.startStore(scope, listener, testchain.DeriveKey(name, 2))
}

// RemoveDepot commits what makes the depot with name leave when the next round opens. Its store keeps running.
func (n *Network) RemoveDepot(name string) {
	n.Modify(func(ledger *testchain.Ledger) { ledger.AppendDepotChange(ledger.SignDepotRemoval(name)) })
}
