package protocol

import (
	"cmp"
	"crypto/sha256"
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
	if err := CheckVersion("genesis", g.Version, LatestVersion); err != nil {
		return err
	}
	if err := CheckFieldVersions("genesis", g, g.Version); err != nil {
		return err
	}
	if err := validateName("network name", g.Name, MaxNameSize); err != nil {
		return err
	}
	if err := g.Depots.Validate(); err != nil {
		return err
	}
	committee := g.Depots.GetCommittee()
	if err := CheckDepotCount(committee.Len(), g.Version); err != nil {
		return err
	} else if committee != NewCommittee(committee.Len()) {
		return Errorf(CodeInvalidValue, "depots has a vacant slot")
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
	return cmp.Or(g.Config.Validate(committee), g.Config.Parameters.CheckEvaluators(nil, &g.Depots))
}

// computeID returns the network ID, and the hash of the unit list if the ID covers the list through that.
func (g *Genesis) computeID() (id, unitListHash Hash) {
	if (&UnitRegistry{Active: g.Units}).IsPaged(g.Version) {
		unitListHash = g.hashUnits(nil)
		return g.combineWithUnitListHash(unitListHash), unitListHash
	}
	// This is HashValue(g). Units is the last field, so it follows the rest of the encoding.
	prefix := g.encodeWithoutUnits()
	return g.hashUnits(prefix[:len(prefix)-1]), Hash{}
}

func (g *Genesis) combineWithUnitListHash(unitListHash Hash) Hash {
	return HashValue([]Hash{HashBytes(g.encodeWithoutUnits()), unitListHash})
}

func (g *Genesis) encodeWithoutUnits() []byte {
	withoutUnits := *g
	withoutUnits.Units = nil
	return Encode(&withoutUnits)
}

// hashUnits returns the hash of prefix and the encoding of g.Units, which it never holds as a whole.
func (g *Genesis) hashUnits(prefix []byte) Hash {
	// The head of an array is that of its length as an integer, with another major type.
	arrayHead := Encode(len(g.Units))
	arrayHead[0] |= cborArrayType
	digest := sha256.New()
	digest.Write(append(prefix, arrayHead...))
	for index := range g.Units {
		digest.Write(Encode(&g.Units[index]))
	}
	return Hash(digest.Sum(nil))
}

// Network is the content of the genesis file, the trust root of every role.
type Network struct {
	// ID is a hash of Genesis, which is shown to users as the fingerprint.
	ID Hash `json:"network_id"`
	// Signatures holds the operators' signatures on ID.
	Signatures MultiSignature `json:"signatures"`
	// UnitListHash is zero unless the registry of Genesis is paged. ID then verifies without Genesis.Units.
	UnitListHash Hash    `json:"unit_list_hash,omitzero"`
	Genesis      Genesis `json:"genesis"`
}

// CheckUnitList fails if n comes from a file without the unit list, which suffices only for a light client.
func (n *Network) CheckUnitList() error {
	if n.UnitListHash != (Hash{}) && len(n.Genesis.Units) == 0 {
		return Errorf(CodeInvalidValue, "the genesis file omits the unit list; use the complete file, which stores serve at /v1/genesis")
	}
	return nil
}

// NewNetwork validates genesis and returns an unsigned network.
func NewNetwork(genesis Genesis) (*Network, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	id, unitListHash := genesis.computeID()
	return &Network{ID: id, UnitListHash: unitListHash, Genesis: genesis}, nil
}

func (n *Network) buildSignedMessage() []byte {
	return BuildSignedMessage(DomainGenesis, n.ID, n.Genesis.Version)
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

// GetInitialValidators returns the validator set of epoch 0.
func (n *Network) GetInitialValidators() ValidatorSet {
	return ValidatorSet{Keys: *n.Genesis.Depots.GetValidatorKeys()}
}
