package validator

import (
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// entryVerifier verifies the signatures of each entry once, although it arrives from a
// store, in a block and perhaps forwarded. It is safe for concurrent use.
type entryVerifier struct {
	verifications *lru.Cache[verificationKey, *verification]
	// verifiedValues is keyed by the pointers of an entry.
	verifiedValues *lru.Cache[protocol.Entry, *protocol.DepotKeys]
	knownUpdates   *lru.Cache[updateKey, struct{}]
	// submissionSlots limits concurrent verifications, so that the engine keeps a core.
	submissionSlots chan struct{}
	verifiedCount   prometheus.Counter
}

// verificationKey holds the hash of an entry and the immutable store keys. For the check of a proposal,
// it holds only the hash of the entry and the block hash of the snapshot.
type verificationKey struct {
	hash      protocol.Hash
	storeKeys *protocol.DepotKeys
}

type updateKey struct {
	round uint64
	unit  protocol.PublicKey
}

// verification makes concurrent callers wait for the first one.
type verification struct {
	once sync.Once
	err  error
	// update is that of the entry, for as long as the pool or a block holds it.
	update weak.Pointer[protocol.AvailabilityCertificate]
}

func newEntryVerifier(verifiedCount prometheus.Counter) *entryVerifier {
	v := &entryVerifier{submissionSlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1)), verifiedCount: verifiedCount}
	// lru.New fails only for a length below 1.
	v.verifications, _ = lru.New[verificationKey, *verification](verificationCacheLength)
	v.verifiedValues, _ = lru.New[protocol.Entry, *protocol.DepotKeys](2 * protocol.MaxBlockEntries)
	v.knownUpdates, _ = lru.New[updateKey, struct{}](verificationCacheLength)
	return v
}

// verifyEntry is a chain.EntryVerifier for one network.
func (v *entryVerifier) verifyEntry(networkID protocol.Hash, storeKeys *protocol.DepotKeys, entry *protocol.Entry) error {
	// The engine gets the same immutable values that a connection has verified, and need not encode them again.
	if verifiedKeys, isCached := v.verifiedValues.Peek(*entry); isCached && verifiedKeys == storeKeys {
		return nil
	}
	err := v.verifyOnce(verificationKey{hash: protocol.HashValue(entry), storeKeys: storeKeys}, entry, func() error {
		v.verifiedCount.Inc()
		return chain.VerifyEntrySignatures(networkID, storeKeys, entry)
	})
	if err == nil && entry.Update != nil {
		v.verifiedValues.Add(*entry, storeKeys)
	}
	return err
}

// verifyOnce calls verify, unless a call with the same key is running or has succeeded.
func (v *entryVerifier) verifyOnce(key verificationKey, entry *protocol.Entry, verify func() error) error {
	result := &verification{update: weak.Make(entry.Update)}
	if cached, isCached, _ := v.verifications.PeekOrAdd(key, result); isCached {
		result = cached
	}
	result.once.Do(func() {
		result.err = verify()
		if result.err != nil {
			v.verifications.Remove(key) // Invalid entries must not evict valid ones.
		}
	})
	return result.err
}

// findUpdate returns the update whose entry has hash, or nil. Its verification may not have ended.
func (v *entryVerifier) findUpdate(storeKeys *protocol.DepotKeys, hash protocol.Hash,
) *protocol.AvailabilityCertificate {
	if cached, isCached := v.verifications.Peek(verificationKey{hash: hash, storeKeys: storeKeys}); isCached {
		return cached.update.Value()
	}
	return nil
}

// checkEntry applies the checks that need only snapshot, the cheap ones first.
func (v *entryVerifier) checkEntry(snapshot *chain.Snapshot, entry *protocol.Entry, now protocol.Timestamp) error {
	if entry.Proposal != nil {
		// CheckProposal may copy the unit list, and each peer and store sends a pending
		// proposal. The key omits now, which the engine checks again.
		key := verificationKey{hash: protocol.HashValue([]any{snapshot.BlockHash, entry})}
		return v.verifyOnce(key, entry, func() error { return snapshot.CheckProposal(entry.Proposal, now) })
	}
	if entry.Update != nil {
		if err := snapshot.CheckEnvelope(&entry.Update.Envelope.Envelope); err != nil {
			return err
		}
	}
	if entry.Evaluation != nil { // Anyone can sign an evaluation with another key.
		if err := snapshot.CheckEvaluation(&entry.Evaluation.Evaluation); err != nil {
			return err
		}
	}
	return v.verifyEntry(snapshot.NetworkID, snapshot.StoreKeys, entry)
}

// markUpdateKnown records that the unit of envelope has a pending or committed update.
func (v *entryVerifier) markUpdateKnown(envelope *protocol.Envelope) {
	v.knownUpdates.Add(updateKey{envelope.Round, envelope.Unit}, struct{}{})
}

func (v *entryVerifier) isUpdateKnown(entry *protocol.Entry) bool {
	return entry.Update != nil && v.knownUpdates.Contains(updateKey{entry.Update.Envelope.Envelope.Round, entry.Update.Envelope.Envelope.Unit})
}

// clearCaches frees the entries of a finished round, whose updates checkEntry refuses unverified.
func (v *entryVerifier) clearCaches() {
	v.verifications.Purge()
	v.verifiedValues.Purge()
	v.knownUpdates.Purge()
}

// filterSubmission returns the entries that may be valid after snapshot and are not known.
// A unit that fails over has several certificates, of which one suffices.
func (v *entryVerifier) filterSubmission(snapshot *chain.Snapshot, entries []protocol.Entry, now protocol.Timestamp) (accepted []protocol.Entry, hasForgery bool) {
	isAccepted := make([]bool, len(entries))
	hasForgery = checkInParallel(len(entries), func(index int) error {
		v.submissionSlots <- struct{}{}
		defer func() { <-v.submissionSlots }()
		if v.isUpdateKnown(&entries[index]) {
			return nil
		}
		err := v.checkEntry(snapshot, &entries[index], now)
		isAccepted[index] = err == nil
		return err
	})
	for index := range entries {
		if isAccepted[index] {
			accepted = append(accepted, entries[index])
		}
	}
	return accepted, hasForgery
}

// verifyBlockEntries fills the cache for a proposed block. It does not queue behind
// submissions, because the view timer runs.
func (v *entryVerifier) verifyBlockEntries(snapshot *chain.Snapshot, block *protocol.Block, now protocol.Timestamp) (hasForgery bool) {
	return checkInParallel(min(len(block.Entries), protocol.MaxBlockEntries), func(index int) error {
		return v.checkEntry(snapshot, &block.Entries[index], now)
	})
}

// checkInParallel calls check for the indexes below count. Only a faulty depot sends an
// invalid signature, so the first one ends the work.
func checkInParallel(count int, check func(index int) error) (hasForgery bool) {
	var nextIndex atomic.Int64
	var isForged atomic.Bool
	checkRemaining := func() {
		for index := nextIndex.Add(1) - 1; index < int64(count); index = nextIndex.Add(1) - 1 {
			if protocol.GetErrorCode(check(int(index))) == protocol.CodeInvalidSignature {
				nextIndex.Store(int64(count))
				isForged.Store(true)
			}
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) - 1 {
		workers.Go(checkRemaining)
	}
	checkRemaining()
	workers.Wait()
	return isForged.Load()
}
