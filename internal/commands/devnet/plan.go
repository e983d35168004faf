package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Files in the directory of a network.
const (
	GenesisFileName      = "genesis.json"
	initialModelFileName = "initial-model.safetensors"
)

// RoleOperator selects the operator key in DeriveKey.
const RoleOperator Role = "operator"

// Plan determines a test network, including all its private keys. Equal plans give equal
// genesis files on every machine.
type Plan struct {
	Name string
	// Version is the protocol version of the genesis, by default the latest.
	Version uint64
	// KeySeed determines the keys of the depots.
	KeySeed protocol.Hash
	Layout  *Layout
	// SpareDepotCount is the number of the last depots of Layout that the genesis omits.
	SpareDepotCount int
	Config          protocol.Config
	// Model is the initial model, a safetensors file.
	Model     []byte
	Retention protocol.Retention
	// Units is sorted by key.
	Units []protocol.Unit

	// source has the frozen base of Model, if any.
	source modelfile.Source
}

// DeriveKey returns the validator or store key of a depot.
func (p *Plan) DeriveKey(role Role, depotIndex int) *protocol.PrivateKey {
	return protocol.NewPrivateKey(protocol.HashValue([]any{p.KeySeed, role, depotIndex}))
}

// DeriveUnitKey returns the key of a simulated unit. Anyone who knows seed knows the key.
func DeriveUnitKey(seed uint64, unitIndex int) *protocol.PrivateKey {
	return protocol.NewPrivateKey(protocol.HashValue([]any{"fleet unit key", seed, unitIndex}))
}

// DeriveUnitPublicKeys returns the public keys of the first count units, by index.
func DeriveUnitPublicKeys(seed uint64, count int) []protocol.PublicKey {
	keys := make([]protocol.PublicKey, count)
	_ = parallel.ForEach(context.Background(), count, runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		keys[index] = DeriveUnitKey(seed, index).GetPublicKey()
		return nil
	})
	return keys
}

// ListUnits returns the first count units, sorted by key for a genesis.
func ListUnits(seed uint64, count int) []protocol.Unit {
	units := make([]protocol.Unit, count)
	for unitIndex, key := range DeriveUnitPublicKeys(seed, count) {
		units[unitIndex] = protocol.Unit{Key: key, Name: fmt.Sprintf("stop-%d", unitIndex)}
	}
	slices.SortFunc(units, protocol.CompareUnits)
	return units
}

// SignProposal returns proposal with the signatures of a quorum of the operators.
func (p *Plan) SignProposal(networkID protocol.Hash, proposal protocol.Proposal) *protocol.SignedProposal {
	signed := &protocol.SignedProposal{Proposal: proposal}
	for depotIndex := range protocol.NewCommittee(p.Layout.DepotCount - p.SpareDepotCount).GetQuorum() {
		signed.AddSignature(networkID, p.DeriveKey(RoleOperator, depotIndex))
	}
	return signed
}

// BuildNetwork returns the genesis, signed by all operators.
func (p *Plan) BuildNetwork() (*protocol.Network, error) {
	roster, depotCount := p.BuildRoster(), p.Layout.DepotCount-p.SpareDepotCount
	clear(roster[depotCount:])
	if err := p.Config.Validate(roster.GetCommittee()); err != nil {
		return nil, err
	}
	modelFiles, err := aggregate.NewInitialFiles(&p.Config.Schema, p.Model)
	if err != nil {
		return nil, fmt.Errorf("initial model: %w", err)
	}
	network, err := protocol.NewNetwork(protocol.Genesis{
		Version:   cmp.Or(p.Version, protocol.LatestVersion),
		Name:      p.Name,
		Depots:    roster,
		Config:    p.Config,
		Model:     modelFiles.Hashes,
		Retention: p.Retention,
		Units:     p.Units,
	})
	for depotIndex := 0; err == nil && depotIndex < depotCount; depotIndex++ {
		err = network.AddSignature(p.DeriveKey(RoleOperator, depotIndex))
	}
	return network, err
}

// BuildRoster returns the depots with their keys and addresses.
func (p *Plan) BuildRoster() (roster protocol.Roster) {
	for _, node := range p.Layout.ListNodes() {
		depot, key := &roster[node.DepotIndex], p.DeriveKey(node.Role, node.DepotIndex)
		if node.Role == RoleStore {
			depot.StoreKey = key.GetPublicKey()
			depot.Endpoints.Stores = append(depot.Endpoints.Stores, protocol.Store{Name: node.formatBaseName(), Address: p.Layout.GetAddress(node)})
			continue
		}
		depot.Name = FormatDepotName(node.DepotIndex)
		depot.OperatorKey = p.DeriveKey(RoleOperator, node.DepotIndex).GetPublicKey()
		depot.ValidatorKey, depot.VRFKey = key.GetPublicKey(), key.GetVRFKey()
		depot.Endpoints.ValidatorAddress = p.Layout.GetAddress(node)
	}
	return roster
}

// WriteFiles writes the model, the keys and configuration files of nodes, and last the
// genesis file, to directory. It keeps existing keys and data, so it may be repeated.
func (p *Plan) WriteFiles(directory string, network *protocol.Network, nodes []Node) error {
	for _, node := range nodes {
		if err := p.WriteNodeFiles(directory, node); err != nil {
			return fmt.Errorf("%s: %w", node, err)
		}
	}
	if err := vfs.WriteFileAtomic(vfs.Default, filepath.Join(directory, initialModelFileName), p.Model); err != nil {
		return err
	}
	if err := p.source.WriteFrozenBase(directory); err != nil {
		return err
	}
	genesisFile, err := network.FormatFile()
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.Default, filepath.Join(directory, GenesisFileName), genesisFile)
}

// GetConfigPath returns the configuration file of node in the network at directory.
func GetConfigPath(directory string, node Node) string {
	return filepath.Join(directory, node.String()+".toml")
}

// GetDataDirectory returns the data directory of node in the network at directory.
func GetDataDirectory(directory string, node Node) string {
	return filepath.Join(directory, node.String()+"-data")
}

// WriteNodeFiles writes the configuration file and the missing keys of node.
func (p *Plan) WriteNodeFiles(directory string, node Node) error {
	depotDirectory := filepath.Join(directory, FormatDepotName(node.DepotIndex))
	if err := vfs.MakeDirectory(vfs.Default, depotDirectory); err != nil {
		return err
	}
	key, keyPath := p.DeriveKey(node.Role, node.DepotIndex), filepath.Join(depotDirectory, string(node.Role)+".key")
	// Only a key that has never signed may get an empty signing record.
	if node.Role == RoleValidator && isMissing(keyPath) {
		if err := validator.Initialize(vfs.Default, GetDataDirectory(directory, node), key.GetPublicKey()); err != nil {
			return err
		}
	}
	return errors.Join(
		writeMissingKey(keyPath, key),
		writeMissingKey(filepath.Join(depotDirectory, string(RoleOperator)+".key"), p.DeriveKey(RoleOperator, node.DepotIndex)),
		config.Write(GetConfigPath(directory, node), p.buildNodeSettings(node)),
	)
}

func (p *Plan) buildNodeSettings(node Node) config.File {
	setCommonKeys := func(settings *config.Common) {
		settings.GenesisFile = filepath.Join("..", GenesisFileName)
		settings.DataDirectory = filepath.Base(GetDataDirectory("", node))
		settings.MonitoringAddress = p.Layout.GetMonitoringAddress(node)
	}
	listenAddress := p.Layout.getListenAddress(node, mainPortOffset)
	if node.Role == RoleValidator {
		settings := config.NewValidator()
		setCommonKeys(&settings.Common)
		settings.ListenAddress = listenAddress
		return settings
	}
	settings := config.NewStore()
	setCommonKeys(&settings.Common)
	settings.Name = node.formatBaseName()
	settings.ListenAddress, settings.PlainListenAddress = listenAddress, p.Layout.getListenAddress(node, plainPortOffset)
	settings.InitialModelFile = filepath.Join("..", initialModelFileName)
	return settings
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}

func writeMissingKey(path string, key *protocol.PrivateKey) error {
	if !isMissing(path) {
		return nil
	}
	return keyfile.Write(path, key)
}
