package sumexchange

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Store identifies a store of the roster.
type Store struct {
	DepotIndex int
	Name       string
}

// ballot holds the statements of the depots about one subject. Only the first statement of a
// depot counts, which bounds its memory.
type ballot[S comparable] struct {
	statements [protocol.MaxDepotCount]S
	signatures protocol.MultiSignature
	// stores lists the stores that sent the statement of their depot.
	stores []Store
}

// quorum is a statement that at least one honest depot has signed.
type quorum[S comparable] struct {
	statement  S
	signatures protocol.MultiSignature
	stores     []Store
}

func (b *ballot[S]) addStatement(store Store, statement S, signature protocol.Signature) {
	if !b.signatures.Signers.Contains(store.DepotIndex) {
		b.statements[store.DepotIndex] = statement
		b.signatures = b.signatures.Add(store.DepotIndex, signature)
	}
	if b.statements[store.DepotIndex] == statement && !slices.Contains(b.stores, store) {
		b.stores = append(b.stores, store)
	}
}

// findQuorum returns the statement of at least f + 1 depots, or nil.
func (b *ballot[S]) findQuorum(committee protocol.Committee) *quorum[S] {
	for signerIndex := range b.signatures.Signers.All() {
		result := quorum[S]{statement: b.statements[signerIndex]}
		for depotIndex, signature := range b.signatures.All() {
			if b.statements[depotIndex] == result.statement {
				result.signatures = result.signatures.Add(depotIndex, signature)
			}
		}
		if result.signatures.Signers.Len() >= committee.GetWeakQuorum() {
			result.stores = slices.DeleteFunc(slices.Clone(b.stores), func(store Store) bool {
				return !result.signatures.Signers.Contains(store.DepotIndex)
			})
			return &result
		}
	}
	return nil
}

// listConflictingSigners returns the depots that signed a statement other than the quorum's.
func (b *ballot[S]) listConflictingSigners(committee protocol.Committee) protocol.DepotSet {
	if result := b.findQuorum(committee); result != nil {
		return b.signatures.Signers &^ result.signatures.Signers
	}
	return 0
}
