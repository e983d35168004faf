package protocol

import (
	"encoding/json"
	"iter"
	"math/bits"
	"slices"
)

// DepotSet is a set of depot indexes: bit i stands for depot i. Its JSON form is an
// array of indexes.
type DepotSet uint16

// Contains reports whether depotIndex is in s.
func (s DepotSet) Contains(depotIndex int) bool { return s>>depotIndex&1 == 1 }

// Add returns s with depotIndex.
func (s DepotSet) Add(depotIndex int) DepotSet { return s | 1<<depotIndex }

// Remove returns s without depotIndex.
func (s DepotSet) Remove(depotIndex int) DepotSet { return s &^ (1 << depotIndex) }

// Len returns the number of depots in s.
func (s DepotSet) Len() int { return bits.OnesCount16(uint16(s)) }

// All iterates over the depot indexes of s in ascending order.
func (s DepotSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for remaining := uint16(s); remaining != 0; remaining &= remaining - 1 {
			if !yield(bits.TrailingZeros16(remaining)) {
				return
			}
		}
	}
}

// MarshalJSON implements json.Marshaler.
func (s DepotSet) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.AppendSeq([]int{}, s.All()))
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *DepotSet) UnmarshalJSON(data []byte) error {
	var depotIndexes []int
	if err := json.Unmarshal(data, &depotIndexes); err != nil {
		return err
	}
	*s = 0
	for _, depotIndex := range depotIndexes {
		if depotIndex < 0 || depotIndex >= MaxDepotCount {
			return Errorf(CodeMalformed, "depot index is %d, expected 0 to %d", depotIndex, MaxDepotCount-1)
		}
		*s = s.Add(depotIndex)
	}
	return nil
}

// DepotKeys holds one key of the same role for each depot. The key of a vacant slot is zero.
type DepotKeys SlotArray[PublicKey]

// MarshalCBOR implements cbor.Marshaler.
func (keys DepotKeys) MarshalCBOR() ([]byte, error) { return SlotArray[PublicKey](keys).MarshalCBOR() }

// MarshalJSON implements json.Marshaler.
func (keys DepotKeys) MarshalJSON() ([]byte, error) { return SlotArray[PublicKey](keys).MarshalJSON() }

// GetCommittee returns the slots that have a key.
func (keys *DepotKeys) GetCommittee() (committee Committee) {
	for depotIndex := range keys {
		if keys[depotIndex] != (PublicKey{}) {
			committee |= 1 << depotIndex
		}
	}
	return committee
}

// ListKeys returns the keys of the members. It omits the zero key, whose signatures anyone can forge.
func (keys *DepotKeys) ListKeys() []PublicKey {
	return slices.DeleteFunc(slices.Clone(keys[:]), func(key PublicKey) bool { return key == PublicKey{} })
}

// MultiSignature holds signatures of distinct depots on one message. The encoding
// cannot express a repeated signer.
type MultiSignature struct {
	_       struct{} `cbor:",toarray"`
	Signers DepotSet `json:"signers"`
	// Signatures has one element per signer, in ascending order of depot index.
	Signatures []Signature `json:"signatures"`
}

// Add returns a copy of m with the signature of depotIndex, or m if it has one.
func (m MultiSignature) Add(depotIndex int, signature Signature) MultiSignature {
	if m.Signers.Contains(depotIndex) {
		return m
	}
	position := (m.Signers & (1<<depotIndex - 1)).Len()
	return MultiSignature{
		Signers:    m.Signers.Add(depotIndex),
		Signatures: slices.Insert(slices.Clone(m.Signatures), position, signature),
	}
}

// All iterates over the depot indexes and their signatures.
func (m MultiSignature) All() iter.Seq2[int, Signature] {
	return func(yield func(int, Signature) bool) {
		position := 0
		for depotIndex := range m.Signers.All() {
			if position >= len(m.Signatures) || !yield(depotIndex, m.Signatures[position]) {
				return
			}
			position++
		}
	}
}

// CheckSigners checks that m is well formed and has at least threshold signers, all of them in committee.
func (m MultiSignature) CheckSigners(committee Committee, threshold int) error {
	if m.Signers&^committee.GetMembers() != 0 || m.Signers.Len() != len(m.Signatures) {
		return Errorf(CodeMalformed, "signer set %08b does not match %d signatures", uint16(m.Signers), len(m.Signatures))
	}
	if m.Signers.Len() < threshold {
		return Errorf(CodeNoQuorum, "%d depots signed, expected at least %d", m.Signers.Len(), threshold)
	}
	return nil
}

// Verify checks that at least threshold depots signed message and that every
// signature is valid.
func (m MultiSignature) Verify(keys *DepotKeys, message []byte, threshold int) error {
	if err := m.CheckSigners(keys.GetCommittee(), threshold); err != nil {
		return err
	}
	for depotIndex, signature := range m.All() {
		if !keys[depotIndex].Verify(message, signature) {
			return Errorf(CodeInvalidSignature, "signature of depot %d (key %s) is invalid", depotIndex, keys[depotIndex])
		}
	}
	return nil
}
