package publication

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// tally counts the verified attestations about one manifest. Only the first statement of a
// depot about each subject counts, which bounds its memory. It is safe for concurrent use.
type tally struct {
	changes notify.Signal

	mutex  sync.Mutex
	sums   map[protocol.DepotSet]*ballot[SumStatement]
	models ballot[protocol.ModelStatement]
	// busySources holds the depots that acquireSource has reserved.
	busySources protocol.DepotSet
	isClosed    bool
}

// ballot holds the statements of the depots about one subject.
type ballot[S comparable] struct {
	statements [protocol.DepotCount]S
	signatures protocol.MultiSignature
	// stores lists the stores that sent the statement of their depot.
	stores []peers.Peer
}

// quorum is a statement that at least one honest depot has signed.
type quorum[S comparable] struct {
	statement  S
	signatures protocol.MultiSignature
	stores     []peers.Peer
}

func (b *ballot[S]) addStatement(store peers.Peer, statement S, signature protocol.Signature) {
	if !b.signatures.Signers.Contains(store.DepotIndex) {
		b.statements[store.DepotIndex] = statement
		b.signatures = b.signatures.Add(store.DepotIndex, signature)
	}
	if b.statements[store.DepotIndex] == statement && !slices.Contains(b.stores, store) {
		b.stores = append(b.stores, store)
	}
}

// findQuorum returns the statement of at least protocol.WeakQuorum depots, or nil.
func (b *ballot[S]) findQuorum() *quorum[S] {
	for candidateIndex := range b.signatures.Signers.All() {
		result := quorum[S]{statement: b.statements[candidateIndex]}
		for depotIndex, signature := range b.signatures.All() {
			if b.statements[depotIndex] == result.statement {
				result.signatures = result.signatures.Add(depotIndex, signature)
			}
		}
		if result.signatures.Signers.Len() >= protocol.WeakQuorum {
			result.stores = slices.DeleteFunc(slices.Clone(b.stores), func(store peers.Peer) bool {
				return !result.signatures.Signers.Contains(store.DepotIndex)
			})
			return &result
		}
	}
	return nil
}

// findDissenters returns the depots that signed a statement other than the quorum's.
func (b *ballot[S]) findDissenters() protocol.DepotSet {
	if result := b.findQuorum(); result != nil {
		return b.signatures.Signers &^ result.signatures.Signers
	}
	return 0
}

func newTally(holderSets []protocol.DepotSet) *tally {
	t := &tally{sums: map[protocol.DepotSet]*ballot[SumStatement]{TotalHolders: {}}}
	for _, holders := range holderSets {
		t.sums[holders] = &ballot[SumStatement]{}
	}
	return t
}

// addAttestation counts a verified attestation, unless its holder set is not in the manifest.
func (t *tally) addAttestation(store peers.Peer, attestation *Attestation) {
	defer t.changes.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if attestation.Model != nil {
		t.models.addStatement(store, *attestation.Model, attestation.Signature)
	} else if ballot := t.sums[attestation.Sum.Holders]; ballot != nil {
		ballot.addStatement(store, *attestation.Sum, attestation.Signature)
	}
}

func (t *tally) findDissenters() protocol.DepotSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	dissenters := t.models.findDissenters()
	for _, ballot := range t.sums {
		dissenters |= ballot.findDissenters()
	}
	return dissenters
}

var errAggregationFinished = protocol.Errorf(protocol.CodeRoundClosed, "aggregation of the manifest has finished")

// closeBallots ends the waits for quorums that have not been reached.
func (t *tally) closeBallots() {
	defer t.changes.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
}

// waitForQuorum waits until ballot, which belongs to t, has a quorum.
func waitForQuorum[S comparable](ctx context.Context, t *tally, ballot *ballot[S]) (result *quorum[S], err error) {
	err = t.changes.WaitUntil(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		result = ballot.findQuorum()
		return result != nil || t.isClosed
	})
	if err == nil && result == nil {
		return nil, errAggregationFinished
	}
	return result, err
}

// acquireSource waits for a quorum on the sum of holders with a signer that serves no other
// download of this store, and reserves it. Downloads thereby spread over the depots, and fast
// ones serve more. It chooses among preferredDepots if one of them has signed.
func (t *tally) acquireSource(ctx context.Context, holders, preferredDepots protocol.DepotSet) (signed *quorum[SumStatement], depotIndex int, err error) {
	err = t.changes.WaitUntil(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if signed = t.sums[holders].findQuorum(); signed == nil {
			return false
		}
		signers := signed.signatures.Signers
		candidates := slices.Collect((cmp.Or(signers&preferredDepots, signers) &^ t.busySources).All())
		if len(candidates) == 0 {
			return false
		}
		depotIndex = candidates[rand.IntN(len(candidates))]
		t.busySources = t.busySources.Add(depotIndex)
		return true
	})
	return signed, depotIndex, err
}

func (t *tally) releaseSource(depotIndex int) {
	defer t.changes.Broadcast()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.busySources = t.busySources.Remove(depotIndex)
}
