// Package sumexchange decides how a store obtains the sums of one manifest, and counts the
// attestations of the depots. A sum is assembled from running sums and blobs, or downloaded once
// three depots have signed it. The cheaper method starts first, and the other beside it if it is late.
// The blobs of a small holder set are always fetched.
//
// An Exchange has no goroutines, clock or I/O, and is not safe for concurrent use. Its caller runs
// this loop:
//
//	exchange.AddAttestation(store, attestation) // any number of inputs
//	exchange.RecordSum(holders)
//	ready := exchange.Step(now, liveDepots)
//	// start the work of ready, wait for input or ready.Wakeup
package sumexchange

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Never is the monotonic time of an event that is not scheduled.
const Never time.Duration = math.MaxInt64

// Config describes a manifest to one store.
type Config struct {
	Committee  protocol.Committee
	DepotIndex int
	// BlobSizes holds, for each holder set, the total size of its included blobs.
	BlobSizes map[protocol.DepotSet]int64
	// MinExchangedSize is the size of the blobs below which no depot signs or serves their sum.
	MinExchangedSize int64
}

// Exchange is the state machine of one store and one manifest.
type Exchange struct {
	config Config
	// sums has the keys of holderSets, which is sorted and starts with TotalHolders.
	sums        map[protocol.DepotSet]*sumState
	holderSets  []protocol.DepotSet
	models      ballot[protocol.ModelStatement]
	isCertified bool
	// progressTime is that of the last Step after a RecordSum.
	progressTime  time.Duration
	hasProgressed bool
}

type sumState struct {
	ballot[SumStatement]
	isRequested, isAssembling, isDownloading, hasDownloadFailed, isResolved bool
	// requestTime and quorumTime are those of the first Step after each event, or Never.
	requestTime, quorumTime time.Duration
}

// Download is a sum that three depots have signed, with the stores that sent those signatures.
type Download struct {
	Statement SumStatement
	Signers   protocol.DepotSet
	Stores    []Store
}

// Ready holds the effects of one Step. Each is returned once. The caller repeats an assembly or a
// download until either has produced the sum.
type Ready struct {
	Assemblies []protocol.DepotSet
	Downloads  []Download
	// Certificate, unless nil, is to be submitted, also if this store has not attested the model.
	Certificate *protocol.ModelCertificate
	// Wakeup is the monotonic time at which Step must run even without input.
	Wakeup time.Duration
}

// New returns an exchange in which only the total is requested.
func New(config Config) *Exchange {
	e := &Exchange{config: config, sums: map[protocol.DepotSet]*sumState{}}
	e.holderSets = append([]protocol.DepotSet{TotalHolders}, slices.Sorted(maps.Keys(config.BlobSizes))...)
	for _, holders := range e.holderSets {
		e.sums[holders] = &sumState{isRequested: holders == TotalHolders, requestTime: Never, quorumTime: Never}
	}
	return e
}

// AddAttestation counts a verified attestation, unless its holder set is not in the manifest.
func (e *Exchange) AddAttestation(store Store, attestation *Attestation) {
	if attestation.Model != nil {
		e.models.addStatement(store, *attestation.Model, attestation.Signature)
	} else if sum := e.sums[attestation.Sum.Holders]; sum != nil {
		sum.addStatement(store, *attestation.Sum, attestation.Signature)
	}
}

// RequestSum records that this store needs the sum of holders, a holder set of the manifest.
func (e *Exchange) RequestSum(holders protocol.DepotSet) { e.sums[holders].isRequested = true }

// RecordSum records that this store has the sum of holders.
func (e *Exchange) RecordSum(holders protocol.DepotSet) {
	e.sums[holders].isResolved, e.hasProgressed = true, true
}

// RecordDownloadFailure records that no store served the sum of holders.
func (e *Exchange) RecordDownloadFailure(holders protocol.DepotSet) {
	e.sums[holders].hasDownloadFailed = true
}

// Step applies the rules at the monotonic time now.
func (e *Exchange) Step(now time.Duration, liveDepots protocol.DepotSet) Ready {
	ready := Ready{Wakeup: Never}
	if e.hasProgressed {
		e.progressTime, e.hasProgressed = now, false
	}
	for _, holders := range e.holderSets {
		if sum := e.sums[holders]; sum.isRequested && !sum.isResolved {
			e.stepSum(now, holders, liveDepots, &ready)
		}
	}
	if signed := e.models.findQuorum(e.config.Committee); signed != nil && !e.isCertified {
		e.isCertified, ready.Certificate = true, &protocol.ModelCertificate{Statement: signed.statement, Attestations: signed.signatures}
	}
	return ready
}

func (e *Exchange) stepSum(now time.Duration, holders, liveDepots protocol.DepotSet, ready *Ready) {
	sum := e.sums[holders]
	sum.requestTime = min(sum.requestTime, now)
	isLocal := holders == TotalHolders || holders.Contains(e.config.DepotIndex)
	needsAssembly := isLocal || sum.hasDownloadFailed
	if holders != TotalHolders && e.config.BlobSizes[holders] < e.config.MinExchangedSize {
		needsAssembly = true
	} else if signed := sum.findQuorum(e.config.Committee); signed == nil {
		needsAssembly = needsAssembly || ready.hasElapsed(now, e.getSignatureDeadline(holders, liveDepots))
	} else {
		sum.quorumTime = min(sum.quorumTime, now)
		needsAssembly = needsAssembly || e.config.BlobSizes[holders] <= int64(signed.statement.Size)
		if !sum.isDownloading && (!needsAssembly || ready.hasElapsed(now, sum.quorumTime+assemblyGracePeriod)) {
			sum.isDownloading, ready.Downloads = true, append(ready.Downloads, Download{signed.statement, signed.signatures.Signers, signed.stores})
		}
	}
	if needsAssembly && !sum.isAssembling {
		sum.isAssembling, ready.Assemblies = true, append(ready.Assemblies, holders)
	}
}

// getSignatureDeadline returns the end of the wait for three matching signatures, after which blobs are
// fetched. Certain signatures are only late under overload, which fetching blobs would worsen, so
// their timeout restarts with each sum that this store obtains.
func (e *Exchange) getSignatureDeadline(holders, liveDepots protocol.DepotSet) time.Duration {
	requestTime := e.sums[holders].requestTime
	if holders.Len() < e.config.Committee.GetWriteQuorum() || (holders&liveDepots).Len() < e.config.Committee.GetWeakQuorum() {
		return requestTime + uncertainSignatureTimeout
	}
	return max(requestTime, e.progressTime) + signatureTimeout
}

// hasElapsed reports whether now has reached deadline, and otherwise schedules a wakeup.
func (r *Ready) hasElapsed(now, deadline time.Duration) bool {
	if now < deadline {
		r.Wakeup = min(r.Wakeup, deadline)
	}
	return now >= deadline
}

// IsTotalReplicated reports whether three honest depots have signed the total. Every store can then
// download it, and needs no other sum.
func (e *Exchange) IsTotalReplicated() bool {
	signed := e.sums[TotalHolders].findQuorum(e.config.Committee)
	return signed != nil && signed.signatures.Signers.Len() >= e.config.Committee.GetWriteQuorum()
}

// ListConflictingSigners returns the depots that signed a statement that three others contradict.
func (e *Exchange) ListConflictingSigners() protocol.DepotSet {
	signers := e.models.listConflictingSigners(e.config.Committee)
	for _, sum := range e.sums {
		signers |= sum.listConflictingSigners(e.config.Committee)
	}
	return signers
}
