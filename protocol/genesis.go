package protocol

import "crypto/sha256"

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

// computeHash returns HashValue(g) without holding the encoding of all units. Units is the
// last field, so its elements follow the rest of the encoding.
func (g *Genesis) computeHash() Hash {
	withoutUnits := *g
	withoutUnits.Units = nil
	prefix := Encode(&withoutUnits)
	// The head of an array is that of its length as an integer, with another major type.
	arrayHead := Encode(len(g.Units))
	arrayHead[0] |= cborArrayType
	digest := sha256.New()
	digest.Write(append(prefix[:len(prefix)-1], arrayHead...))
	for index := range g.Units {
		digest.Write(Encode(&g.Units[index]))
	}
	return Hash(digest.Sum(nil))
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
	return &Network{ID: genesis.computeHash(), Genesis: genesis}, nil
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
