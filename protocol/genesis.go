package protocol

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Genesis is the initial state of a network. Its hash is the network ID.
type Genesis struct {
	_         struct{}    `cbor:",toarray"`
	Version   uint64      `json:"version"`
	Name      string      `json:"name"`
	Depots    Roster      `json:"depots"`
	Config    Config      `json:"config"`
	Model     ModelHashes `json:"model"`
	Retention Retention   `json:"retention"`
	// Units is sorted by key.
	Units []Unit `json:"units"`
}

// Validate checks every field.
func (g *Genesis) Validate() error {
	if err := CheckVersion("genesis", g.Version); err != nil {
		return err
	}
	if err := validateName("network name", g.Name, MaxNameSize); err != nil {
		return err
	}
	if err := g.Depots.Validate(); err != nil {
		return err
	}
	if err := checkRange("number of units", len(g.Units), 0, MaxUnitCount); err != nil {
		return err
	}
	for index, unit := range g.Units {
		if err := unit.Validate(); err != nil {
			return err
		}
		if index > 0 && CompareUnits(g.Units[index-1], unit) >= 0 {
			return Errorf(CodeInvalidValue, "unit %s is repeated or not sorted by key", unit.Key)
		}
	}
	return g.Config.Validate()
}

// Network is the content of the genesis file, the trust root of every role.
type Network struct {
	// ID is the hash of Genesis, which is shown to users as the fingerprint.
	ID Hash `json:"network_id"`
	// Signatures holds the operators' signatures on ID.
	Signatures MultiSignature `json:"signatures"`
	Genesis    Genesis        `json:"genesis"`
}

// NewNetwork validates genesis and returns an unsigned network.
func NewNetwork(genesis Genesis) (*Network, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	return &Network{ID: HashValue(&genesis), Genesis: genesis}, nil
}

// ParseNetwork parses a genesis file that all operators have signed.
func ParseNetwork(data []byte) (*Network, error) { return parseNetwork(data, DepotCount) }

// ParseDraftNetwork parses a genesis file that may still lack signatures.
func ParseDraftNetwork(data []byte) (*Network, error) { return parseNetwork(data, 0) }

func parseNetwork(data []byte, signatureCount int) (*Network, error) {
	if len(data) > MaxGenesisSize {
		return nil, Errorf(CodeTooLarge, "genesis file has %d bytes, limit is %d", len(data), MaxGenesisSize)
	}
	var network Network
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&network)
	if version := network.Genesis.Version; version != 0 && version != FormatVersion {
		return nil, CheckVersion("genesis", version)
	}
	if err != nil {
		return nil, Errorf(CodeMalformed, "genesis file: %v", err)
	}
	if err := network.Genesis.Validate(); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	if id := HashValue(&network.Genesis); id != network.ID {
		return nil, Errorf(CodeHashMismatch, "genesis file was modified: network_id is %s, but the content hashes to %s", network.ID, id)
	}
	operatorKeys := network.Genesis.Depots.GetOperatorKeys()
	if err := network.Signatures.Verify(operatorKeys, network.buildSignedMessage(), signatureCount); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	return &network, nil
}

func (n *Network) buildSignedMessage() []byte {
	return BuildSignedMessage(DomainGenesis, n.ID, FormatVersion)
}

// AddSignature signs the genesis with the key of one of its operators.
func (n *Network) AddSignature(operatorKey *PrivateKey) error {
	depotIndex, isFound := n.Genesis.Depots.GetOperatorKeys().FindDepot(operatorKey.GetPublicKey())
	if !isFound {
		return Errorf(CodeForbidden, "key %s is not an operator key of the genesis", operatorKey.GetPublicKey())
	}
	n.Signatures = n.Signatures.Add(depotIndex, operatorKey.Sign(n.buildSignedMessage()))
	return nil
}

// FormatFile returns the genesis file.
func (n *Network) FormatFile() ([]byte, error) {
	data, err := json.MarshalIndent(n, "", " ")
	return append(data, '\n'), err
}

// GetInitialValidators returns the validator set of epoch 0.
func (n *Network) GetInitialValidators() ValidatorSet {
	return ValidatorSet{Keys: *n.Genesis.Depots.GetValidatorKeys()}
}
