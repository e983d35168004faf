package protocol

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
)

// Store is one store process of a depot. All stores of a depot share its store key.
type Store struct {
	_ struct{} `cbor:",toarray"`
	// Name is unique within the depot and is the input of rendezvous hashing.
	Name string `json:"name"`
	// Address is the host:port of the TLS listener for units, readers and peers.
	Address string `json:"address"`
}

// Endpoints holds the addresses of a depot, which its operator changes alone.
type Endpoints struct {
	_                struct{} `cbor:",toarray"`
	ValidatorAddress string   `json:"validator_address"`
	Stores           []Store  `json:"stores"`
}

// Depot is the public descriptor of one depot.
type Depot struct {
	_            struct{}  `cbor:",toarray"`
	Name         string    `json:"name"`
	OperatorKey  PublicKey `json:"operator_key"`
	ValidatorKey PublicKey `json:"validator_key"`
	VRFKey       PublicKey `json:"vrf_key"`
	StoreKey     PublicKey `json:"store_key"`
	Endpoints    Endpoints `json:"endpoints"`
}

// NewDepot returns the descriptor of a depot whose servers hold validatorKey and storeKey.
func NewDepot(name string, operatorKey PublicKey, validatorKey, storeKey *PrivateKey, endpoints Endpoints) Depot {
	return Depot{
		Name:         name,
		OperatorKey:  operatorKey,
		ValidatorKey: validatorKey.GetPublicKey(),
		VRFKey:       validatorKey.GetVRFKey(),
		StoreKey:     storeKey.GetPublicKey(),
		Endpoints:    endpoints,
	}
}

// Validate checks the name and the endpoints.
func (d *Depot) Validate() error {
	if err := validateName("depot name", d.Name, MaxNameSize); err != nil {
		return err
	}
	if err := d.Endpoints.Validate(); err != nil {
		return fmt.Errorf("depot %q: %w", d.Name, err)
	}
	return nil
}

// isZero reports whether d is that of a vacant slot. Its Stores are nil, or empty once it is decoded.
func (d *Depot) isZero() bool {
	return d.Name == "" && d.Endpoints.ValidatorAddress == "" && len(d.Endpoints.Stores) == 0 &&
		cmp.Or(d.OperatorKey, d.ValidatorKey, d.VRFKey, d.StoreKey) == PublicKey{}
}

// Roster lists the depots by index. Keys change only when a round opens; endpoints
// change in any block. A vacant slot holds the zero Depot, so loops use All.
type Roster SlotArray[Depot]

// MarshalCBOR implements cbor.Marshaler.
func (r Roster) MarshalCBOR() ([]byte, error) { return SlotArray[Depot](r).MarshalCBOR() }

// MarshalJSON implements json.Marshaler.
func (r Roster) MarshalJSON() ([]byte, error) { return SlotArray[Depot](r).MarshalJSON() }

// GetCommittee returns the occupied slots.
func (r *Roster) GetCommittee() (committee Committee) {
	for depotIndex := range r.All() {
		committee |= 1 << depotIndex
	}
	return committee
}

// All iterates over the occupied slots in ascending order.
func (r *Roster) All() iter.Seq2[int, *Depot] {
	return func(yield func(int, *Depot) bool) {
		for depotIndex := range r {
			if r[depotIndex].Name != "" && !yield(depotIndex, &r[depotIndex]) {
				return
			}
		}
	}
}

// GetOperatorKeys returns the operator key of each depot.
func (r *Roster) GetOperatorKeys() *DepotKeys {
	return r.collectKeys(func(depot *Depot) PublicKey { return depot.OperatorKey })
}

// GetValidatorKeys returns the validator key of each depot.
func (r *Roster) GetValidatorKeys() *DepotKeys {
	return r.collectKeys(func(depot *Depot) PublicKey { return depot.ValidatorKey })
}

// GetStoreKeys returns the store key of each depot.
func (r *Roster) GetStoreKeys() *DepotKeys {
	return r.collectKeys(func(depot *Depot) PublicKey { return depot.StoreKey })
}

func (r *Roster) collectKeys(selectKey func(*Depot) PublicKey) *DepotKeys {
	var keys DepotKeys
	for depotIndex := range r.All() {
		keys[depotIndex] = selectKey(&r[depotIndex])
	}
	return &keys
}

// FindDepot returns the index of the depot that has key.
func (keys *DepotKeys) FindDepot(key PublicKey) (depotIndex int, isFound bool) {
	if key == (PublicKey{}) {
		return -1, false
	}
	depotIndex = slices.Index(keys[:], key)
	return depotIndex, depotIndex >= 0
}

// Validate checks the number of depots, every depot, and that no name or key occurs twice.
func (r *Roster) Validate() error {
	names := map[string]bool{}
	keys := map[PublicKey]bool{{}: true}
	for depotIndex := range r {
		depot := &r[depotIndex]
		if depot.isZero() {
			continue
		} else if err := depot.Validate(); err != nil {
			return err
		}
		if names[depot.Name] {
			return Errorf(CodeInvalidValue, "depot name %q occurs twice", depot.Name)
		}
		names[depot.Name] = true
		for _, key := range []PublicKey{depot.OperatorKey, depot.ValidatorKey, depot.VRFKey, depot.StoreKey} {
			if keys[key] {
				return Errorf(CodeInvalidValue, "depot %q: key %s is zero or occurs twice", depot.Name, key)
			}
			keys[key] = true
		}
	}
	return CheckDepotCount(len(names), LatestVersion)
}

// Validate checks the addresses and the store names.
func (e *Endpoints) Validate() error {
	if err := validateAddress("validator_address", e.ValidatorAddress); err != nil {
		return err
	}
	if len(e.Stores) == 0 || len(e.Stores) > MaxStoresPerDepot {
		return Errorf(CodeInvalidValue, "stores has %d elements, expected 1 to %d", len(e.Stores), MaxStoresPerDepot)
	}
	for storeIndex, store := range e.Stores {
		if err := validateName("store name", store.Name, MaxNameSize); err != nil {
			return err
		}
		if err := validateAddress("store address", store.Address); err != nil {
			return err
		}
		if slices.ContainsFunc(e.Stores[:storeIndex], func(other Store) bool {
			return other.Name == store.Name || other.Address == store.Address
		}) {
			return Errorf(CodeInvalidValue, "store %q repeats the name or address of another store", store.Name)
		}
	}
	return nil
}

// RankStores orders the stores of a depot by rendezvous hashing. The first live store of the
// result is responsible for the update of unit in round. Depots that use the same store names
// have independent orders, so load that leaves a slow store spreads over all others. Work for a round can
// outlast the removal of a depot, so a vacant slot has one store without an address, whose requests fail.
func (r *Roster) RankStores(depotIndex int, round uint64, unit PublicKey) []Store {
	stores := r[depotIndex].Endpoints.Stores
	if len(stores) == 0 {
		return []Store{{}}
	} else if len(stores) == 1 {
		return stores
	}
	// A score is the hash of [depotIndex, round, unit, name]. All share the encoding up to the name.
	type scoredStore struct {
		score Hash
		store Store
	}
	input := Encode([]any{depotIndex, round, unit, ""})
	prefixSize, scored := len(input)-1, make([]scoredStore, len(stores))
	for index, store := range stores {
		input = append(input[:prefixSize], Encode(store.Name)...)
		scored[index] = scoredStore{HashBytes(input), store}
	}
	slices.SortFunc(scored, func(a, b scoredStore) int { return a.score.Compare(b.score) })
	ranked := make([]Store, len(stores))
	for index := range scored {
		ranked[index] = scored[index].store
	}
	return ranked
}

var addressPattern = regexp.MustCompile(`^(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4})$`)

func validateAddress(field, address string) error {
	if match := addressPattern.FindStringSubmatch(address); match != nil && len(address) <= MaxAddressSize {
		if _, err := strconv.ParseUint(match[1], 10, 16); err == nil {
			return nil
		}
	}
	return Errorf(CodeInvalidValue, "%s is %q, expected host:port", field, address)
}

// ValidatorSet holds the keys that sign the blocks and checkpoints of one epoch.
type ValidatorSet struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint64   `json:"epoch"`
	// ChangeHeight is the height of the block that installed the set. The previous set
	// signs that block and its checkpoint; this set signs from the next height.
	ChangeHeight uint64    `json:"change_height"`
	Keys         DepotKeys `json:"keys"`
}

// Unit is an enrolled device, identified by its key.
type Unit struct {
	_   struct{}  `cbor:",toarray"`
	Key PublicKey `json:"key"`
	// Name is the name of the stop. It is untrusted text and need not be unique.
	Name string `json:"name"`
}

// Validate checks the key and the name.
func (u Unit) Validate() error {
	if u.Key == (PublicKey{}) {
		return Errorf(CodeInvalidValue, "unit %q has a zero key", u.Name)
	}
	if err := validateName("name", u.Name, MaxNameSize); err != nil {
		return fmt.Errorf("unit %s: %w", u.Key, err)
	}
	return nil
}

// GetSize returns what u counts toward MaxRegistrySize.
func (u Unit) GetSize() int { return unitOverheadSize + len(u.Name) }

// CompareUnits orders units by key.
func CompareUnits(a, b Unit) int { return a.Key.Compare(b.Key) }

// UnitRegistry lists all units. Both lists are sorted by key and are disjoint.
type UnitRegistry struct {
	_       struct{} `cbor:",toarray"`
	Active  []Unit   `json:"active"`
	Revoked []Unit   `json:"revoked"`
}

// FindUnit returns the active unit with key. Otherwise it returns an error with code
// CodeUnknownUnit, or the revoked unit and an error with code CodeRevokedUnit.
func (r *UnitRegistry) FindUnit(key PublicKey) (Unit, error) {
	if index, isFound := slices.BinarySearchFunc(r.Active, Unit{Key: key}, CompareUnits); isFound {
		return r.Active[index], nil
	}
	if index, isFound := slices.BinarySearchFunc(r.Revoked, Unit{Key: key}, CompareUnits); isFound {
		return r.Revoked[index], Errorf(CodeRevokedUnit, "unit %s is revoked", key)
	}
	return Unit{}, Errorf(CodeUnknownUnit, "unit %s is not enrolled", key)
}
