package protocol

import (
	"cmp"
	"slices"
)

// Action is a union of the governance actions: exactly one field is set.
type Action struct {
	// These actions take effect when the next round opens.
	EnrollUnits      *EnrollUnits  `cbor:"1,keyasint,omitempty" json:"enroll_units,omitempty"`
	RevokeUnits      *RevokeUnits  `cbor:"2,keyasint,omitempty" json:"revoke_units,omitempty"`
	ChangeParameters *Parameters   `cbor:"3,keyasint,omitempty" json:"change_parameters,omitempty"`
	ReplaceDepot     *ReplaceDepot `cbor:"4,keyasint,omitempty" json:"replace_depot,omitempty"`
	RollBackModel    *RollBack     `cbor:"5,keyasint,omitempty" json:"roll_back_model,omitempty"`
	ReplaceModel     *ReplaceModel `cbor:"6,keyasint,omitempty" json:"replace_model,omitempty"`
	SetDelegate      *SetDelegate  `cbor:"7,keyasint,omitempty" json:"set_delegate,omitempty"`
	SwapUnit         *SwapUnit     `cbor:"8,keyasint,omitempty" json:"swap_unit,omitempty"`

	// These actions take effect at commit.
	SetRetention *Retention    `cbor:"9,keyasint,omitempty" json:"set_retention,omitempty"`
	AbandonRound *AbandonRound `cbor:"10,keyasint,omitempty" json:"abandon_round,omitempty"`
	SetEndpoints *SetEndpoints `cbor:"11,keyasint,omitempty" json:"set_endpoints,omitempty"`

	// These actions are valid in every version, because they lead to the next.
	Upgrade        *Upgrade        `cbor:"12,keyasint,omitempty" json:"upgrade,omitempty"`
	SupportUpgrade *SupportUpgrade `cbor:"13,keyasint,omitempty" json:"support_upgrade,omitempty"`
	SetTimeOffset  *SetTimeOffset  `cbor:"14,keyasint,omitempty" json:"set_time_offset,omitempty" version:"2"`

	// These actions take effect when the next round opens. The operators who sign ForceRelease,
	// and auditors, check it against the summary of its round.
	HoldRelease  *HoldRelease `cbor:"15,keyasint,omitempty" json:"hold_release,omitempty" version:"2"`
	ForceRelease *RoundModel  `cbor:"16,keyasint,omitempty" json:"force_release,omitempty" version:"2"`
	SetEncoding  *SetEncoding `cbor:"17,keyasint,omitempty" json:"set_encoding,omitempty" version:"2"`

	// These actions take effect when the next round opens.
	AddTask       *AddTask       `cbor:"18,keyasint,omitempty" json:"add_task,omitempty" version:"5"`
	SetTaskStatus *SetTaskStatus `cbor:"19,keyasint,omitempty" json:"set_task_status,omitempty" version:"5"`

	// These actions lead to a DepotChange. AddDepot with the name and keys of a leaving depot cancels its removal.
	AddDepot           *Depot          `cbor:"20,keyasint,omitempty" json:"add_depot,omitempty" version:"5"`
	RemoveDepot        *RemoveDepot    `cbor:"21,keyasint,omitempty" json:"remove_depot,omitempty" version:"5"`
	SupportDepotChange *SupportUpgrade `cbor:"22,keyasint,omitempty" json:"support_depot_change,omitempty" version:"5"`

	// This action takes effect at commit.
	CancelReplacement *CancelReplacement `cbor:"23,keyasint,omitempty" json:"cancel_replacement,omitempty" version:"5"`
}

// Validate checks that exactly one field is set.
func (a *Action) Validate() error {
	return CheckUnion("action", a.EnrollUnits != nil, a.RevokeUnits != nil, a.ChangeParameters != nil,
		a.ReplaceDepot != nil, a.RollBackModel != nil, a.ReplaceModel != nil, a.SetDelegate != nil,
		a.SwapUnit != nil, a.SetRetention != nil, a.AbandonRound != nil, a.SetEndpoints != nil, a.SetTimeOffset != nil,
		a.Upgrade != nil, a.SupportUpgrade != nil, a.HoldRelease != nil, a.ForceRelease != nil, a.SetEncoding != nil,
		a.AddTask != nil, a.SetTaskStatus != nil, a.AddDepot != nil, a.RemoveDepot != nil, a.SupportDepotChange != nil,
		a.CancelReplacement != nil)
}

// GetSupport returns the field of an action that a validator signs, or nil.
func (a *Action) GetSupport() *SupportUpgrade { return cmp.Or(a.SupportUpgrade, a.SupportDepotChange) }

// EnrollUnits activates units that are not active.
type EnrollUnits struct {
	_     struct{} `cbor:",toarray"`
	Units []Unit   `json:"units"`
}

// RevokeUnits revokes active units.
type RevokeUnits struct {
	_    struct{}    `cbor:",toarray"`
	Keys []PublicKey `json:"keys"`
}

// ReplaceDepot replaces the descriptor of a depot, which rotates its keys.
type ReplaceDepot struct {
	_          struct{} `cbor:",toarray"`
	DepotIndex uint8    `json:"depot_index"`
	Depot      Depot    `json:"depot"`
}

// RollBack restores the model and optimizer state of an earlier round. The operators
// who sign, and auditors, check that Model is the one in that round's summary.
type RollBack struct {
	_     struct{}    `cbor:",toarray"`
	Round uint64      `json:"round"`
	Model ModelHashes `json:"model"`
	// Schema is HashWithoutEncodings of the schema of Model, and of the schema in force.
	Schema Hash `json:"schema"`
}

// ReplaceModel installs a new model with its schema and parameters.
type ReplaceModel struct {
	_      struct{}    `cbor:",toarray"`
	Config Config      `json:"config"`
	Model  ModelHashes `json:"model"`
}

// SetDelegate lets Key sign SwapsPerDay SwapUnit actions per UTC day of block time.
// Zero withdraws the key.
type SetDelegate struct {
	_           struct{}  `cbor:",toarray"`
	Key         PublicKey `json:"key"`
	SwapsPerDay uint32    `json:"swaps_per_day"`
}

// SwapUnit revokes OldKey and enrolls NewKey under the same stop name. Delegate alone
// signs it.
type SwapUnit struct {
	_        struct{}  `cbor:",toarray"`
	Delegate PublicKey `json:"delegate"`
	OldKey   PublicKey `json:"old_key"`
	NewKey   PublicKey `json:"new_key"`
}

// AbandonRound records the current round, whose number is Round, as void.
type AbandonRound struct {
	_     struct{} `cbor:",toarray"`
	Round uint64   `json:"round"`
}

// SetEndpoints changes the addresses and stores of a depot. That depot's operator
// alone signs it.
type SetEndpoints struct {
	_          struct{}  `cbor:",toarray"`
	DepotIndex uint8     `json:"depot_index"`
	Endpoints  Endpoints `json:"endpoints"`
}

// Proposal is a governance action with its replay protection.
type Proposal struct {
	_       struct{} `cbor:",toarray"`
	Version uint64   `json:"version"`
	// Sequence is one more than the last sequence number of the signing authority; see
	// Governance.GetNextSequence.
	Sequence uint64 `json:"sequence"`
	// ExpiryRound is the last round number in which the proposal can commit.
	ExpiryRound uint64 `json:"expiry_round"`
	Action      Action `json:"action"`

	ProposalExtension `cbor:"extension" version:"2"`
}

// ProposalExtension holds the fields that later versions add to Proposal.
type ProposalExtension struct {
	// Base is set exactly if the action changes the configuration.
	Base *ConfigBase `cbor:"1,keyasint,omitempty,omitzero" json:"base,omitzero"`
	// ExpiryTime, unless zero, is the last block time at which the proposal can commit. Unlike
	// ExpiryRound, it does not depend on the round period.
	ExpiryTime Timestamp `cbor:"2,keyasint,omitempty,omitzero" json:"expiry_time_ms,omitzero" version:"4"`
	// BaseEndpoints, unless zero, is the hash of the Endpoints that the author of a SetEndpoints or
	// ReplaceDepot action means to overwrite.
	BaseEndpoints Hash `cbor:"3,keyasint,omitempty,omitzero" json:"base_endpoints,omitzero" version:"4"`
	// Task is the subject of an action for which IsPerTask holds.
	Task TaskName `cbor:"4,keyasint,omitempty,omitzero" json:"task,omitzero" version:"5"`
	// DelayRounds is the number of rounds that open before a ReplaceModel or AddTask action takes effect.
	DelayRounds uint32 `cbor:"5,keyasint,omitempty,omitzero" json:"delay_rounds,omitzero" version:"5"`
}

// BuildMessage returns the message that an operator or delegate signs for p.
func (p *Proposal) BuildMessage(networkID Hash) []byte {
	return BuildSignedMessage(DomainProposal, networkID, p)
}

// KeySignature is a signature with the key that made it.
type KeySignature struct {
	_         struct{}  `cbor:",toarray"`
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

// SignedProposal is a proposal with the signatures collected so far.
type SignedProposal struct {
	_        struct{} `cbor:",toarray"`
	Proposal Proposal `json:"proposal"`
	// Signatures is sorted by key, without repetition.
	Signatures []KeySignature `json:"signatures"`

	SignedProposalExtension `cbor:"extension" version:"2"`
}

// AddSignature signs the proposal with key, unless key has signed it.
func (s *SignedProposal) AddSignature(networkID Hash, key *PrivateKey) {
	s.InsertSignature(KeySignature{Key: key.GetPublicKey(), Signature: key.Sign(s.Proposal.BuildMessage(networkID))})
}

// InsertSignature adds signature without verifying it, unless its key has signed.
func (s *SignedProposal) InsertSignature(signature KeySignature) {
	index, isFound := slices.BinarySearchFunc(s.Signatures, signature, func(a, b KeySignature) int {
		return a.Key.Compare(b.Key)
	})
	if !isFound {
		s.Signatures = slices.Insert(s.Signatures, index, signature)
	}
}

// Delegate is the state of a key that may swap units.
type Delegate struct {
	_   struct{}  `cbor:",toarray"`
	Key PublicKey `json:"key"`
	// SwapsPerDay is the limit in force; NextSwapsPerDay replaces it when a round opens.
	SwapsPerDay     uint32 `json:"swaps_per_day"`
	NextSwapsPerDay uint32 `json:"next_swaps_per_day"`
	Sequence        uint64 `json:"sequence"`
	// SwapCount is the number of swaps on Day, which counts days since the Unix epoch.
	Day       uint64 `json:"day"`
	SwapCount uint32 `json:"swap_count"`
}

// Governance is the ledger object with the last sequence number of each authority.
// Authorities count separately, so that a single key cannot invalidate a proposal
// that five operators are signing.
type Governance struct {
	_              struct{}          `cbor:",toarray"`
	Sequence       uint64            `json:"sequence"`
	DepotSequences SlotArray[uint64] `json:"depot_sequences"`
	// Delegates is in order of first delegation. A withdrawn key stays listed.
	Delegates []Delegate `json:"delegates"`
	// NextConfig is the hash of the Config object that the next round will use.
	NextConfig Hash `json:"next_config"`

	GovernanceExtension `cbor:"extension" version:"2"`
}

// GovernanceExtension holds the fields that later versions add to Governance.
type GovernanceExtension struct {
	// Upgrade is also set in version 1, from the commit of the upgrade.
	Upgrade PendingUpgrade `cbor:"1,keyasint,omitempty,omitzero" json:"upgrade,omitzero"`
	// WaitingUnits is in the order of the swaps. Its keys are in neither list of the UnitRegistry.
	WaitingUnits []WaitingUnit `cbor:"2,keyasint,omitempty,omitzero" json:"waiting_units,omitzero" version:"3"`
	// NextTasks is the hash of the TaskDirectory of the next round, or zero if no proposal has ever changed it.
	NextTasks Hash `cbor:"3,keyasint,omitempty,omitzero" json:"next_tasks,omitzero" version:"5"`
	// DepotChange is nil unless one is pending. Its value is never modified.
	DepotChange *DepotChange `cbor:"4,keyasint,omitempty,omitzero" json:"depot_change,omitzero" version:"5"`
	// DepotChangeRound is the last round of the previous committee, or zero if there is none.
	DepotChangeRound uint64 `cbor:"5,keyasint,omitempty,omitzero" json:"depot_change_round,omitzero" version:"5"`
}

// WaitingUnit is the new unit of a SwapUnit action that is not active yet.
type WaitingUnit struct {
	_    struct{} `cbor:",toarray"`
	Unit Unit     `json:"unit"`
	// RemainingRounds counts the rounds that open before the one in which Unit is active.
	RemainingRounds uint8 `json:"remaining_rounds"`
}

// FindWaitingUnit returns the element of WaitingUnits with key.
func (g *Governance) FindWaitingUnit(key PublicKey) (_ WaitingUnit, isFound bool) {
	index := slices.IndexFunc(g.WaitingUnits, func(waiting WaitingUnit) bool { return waiting.Unit.Key == key })
	if index < 0 {
		return WaitingUnit{}, false
	}
	return g.WaitingUnits[index], true
}

// FindDelegate returns the element of Delegates with key, or nil.
func (g *Governance) FindDelegate(key PublicKey) *Delegate {
	index := slices.IndexFunc(g.Delegates, func(delegate Delegate) bool { return delegate.Key == key })
	if index < 0 {
		return nil
	}
	return &g.Delegates[index]
}

// GetNextSequence returns the sequence number that a proposal of action must carry.
func (g *Governance) GetNextSequence(action *Action) (uint64, error) {
	switch {
	case action.SetEndpoints != nil:
		depotIndex := action.SetEndpoints.DepotIndex
		if err := checkRange("depot_index", depotIndex, 0, MaxDepotCount-1); err != nil {
			return 0, err
		}
		return g.DepotSequences[depotIndex] + 1, nil
	case action.SwapUnit != nil:
		delegate := g.FindDelegate(action.SwapUnit.Delegate)
		if delegate == nil || delegate.SwapsPerDay == 0 {
			return 0, Errorf(CodeForbidden, "key %s is not an active delegate", action.SwapUnit.Delegate)
		}
		return delegate.Sequence + 1, nil
	case action.SupportUpgrade != nil:
		if depotIndex := action.SupportUpgrade.DepotIndex; g.Upgrade.Version == 0 || g.Upgrade.Supporters.Contains(int(depotIndex)) {
			return 0, Errorf(CodeProposalReplayed, "no upgrade awaits the support of depot %d", depotIndex)
		}
		return g.Upgrade.Sequence, nil
	case action.SupportDepotChange != nil:
		depotIndex := action.SupportDepotChange.DepotIndex
		if g.DepotChange == nil || g.DepotChange.Supporters.Contains(int(depotIndex)) {
			return 0, Errorf(CodeProposalReplayed, "no depot change awaits the support of depot %d", depotIndex)
		}
		return g.DepotChange.Sequence, nil
	default:
		return g.Sequence + 1, nil
	}
}
