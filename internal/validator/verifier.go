package validator

import (
	"runtime"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// entryVerifier verifies the signatures of each entry once, although it arrives from a
// store, in a block and perhaps forwarded. It is safe for concurrent use.
type entryVerifier struct {
	// verifications is keyed by the hash of the entry and the store keys.
	verifications *lru.Cache[protocol.Hash, *verification]
	verifiedCount prometheus.Counter
}

// verification makes concurrent callers wait for the first one.
type verification struct {
	once sync.Once
	err  error
}

func newEntryVerifier(verifiedCount prometheus.Counter) *entryVerifier {
	verifications, _ := lru.New[protocol.Hash, *verification](verificationCacheLength) // New fails only for a length below 1.
	return &entryVerifier{verifications: verifications, verifiedCount: verifiedCount}
}

// verifyEntry is a chain.EntryVerifier for one network.
func (v *entryVerifier) verifyEntry(networkID protocol.Hash, storeKeys *protocol.DepotKeys, entry *protocol.Entry) error {
	key, result := protocol.HashValue([]any{storeKeys, entry}), &verification{}
	if cached, isCached, _ := v.verifications.PeekOrAdd(key, result); isCached {
		result = cached
	}
	result.once.Do(func() {
		v.verifiedCount.Inc()
		if result.err = chain.VerifyEntrySignatures(networkID, storeKeys, entry); result.err != nil {
			v.verifications.Remove(key) // Invalid entries must not evict valid ones.
		}
	})
	return result.err
}

// checkEntry applies the checks that need only snapshot, the cheap ones first.
func (v *entryVerifier) checkEntry(snapshot *chain.Snapshot, entry *protocol.Entry, now protocol.Timestamp) error {
	if entry.Proposal != nil {
		return snapshot.CheckProposal(entry.Proposal, now)
	}
	if entry.Update != nil {
		if err := snapshot.CheckEnvelope(&entry.Update.Envelope.Envelope); err != nil {
			return err
		}
	}
	return v.verifyEntry(snapshot.NetworkID, snapshot.StoreKeys, entry)
}

// filterEntries verifies entries in parallel and returns those that may be valid after
// snapshot. Only a faulty depot sends an invalid signature, so the first one ends the work.
func (v *entryVerifier) filterEntries(snapshot *chain.Snapshot, entries []protocol.Entry, now protocol.Timestamp) []protocol.Entry {
	isValid := make([]bool, len(entries))
	var nextIndex atomic.Int64
	verifyRemaining := func() {
		for index := nextIndex.Add(1) - 1; index < int64(len(entries)); index = nextIndex.Add(1) - 1 {
			err := v.checkEntry(snapshot, &entries[index], now)
			if isValid[index] = err == nil; protocol.GetErrorCode(err) == protocol.CodeInvalidSignature {
				nextIndex.Store(int64(len(entries)))
			}
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(entries)) - 1 {
		workers.Go(verifyRemaining)
	}
	verifyRemaining()
	workers.Wait()
	var valid []protocol.Entry
	for index := range entries {
		if isValid[index] {
			valid = append(valid, entries[index])
		}
	}
	return valid
}
