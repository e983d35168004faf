package repair

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// PathTakeovers is a peer path. It serves the result of RecordTakeovers for the TakeoverReport in HeaderTakeovers.
const (
	PathTakeovers   = httpapi.PathPeerPrefix + "takeovers"
	HeaderTakeovers = "Fedledger-Takeovers"
)

// TakeoverReport states how often a store has fetched blobs of a finished round for a full sibling. Neither the
// ledger nor an earlier snapshot of its disk shows such a takeover, so the other stores remember the count for it.
type TakeoverReport struct {
	_         struct{} `cbor:",toarray"`
	StoreName string
	Count     uint64
}

// takeoverFileName holds an encoded []takeoverRecord in the blob directory. The name carries the version of the format.
const takeoverFileName = "takeovers-1"

// takeoverRecord is the greatest count above zero that the store with Key and StoreName has reported.
type takeoverRecord struct {
	_         struct{} `cbor:",toarray"`
	Key       protocol.PublicKey
	StoreName string
	Count     uint64
}

func (t takeoverRecord) isAbout(store peers.Peer) bool {
	return t.Key == store.Key && t.StoreName == store.Name
}

// takeoverRecords holds a record for at most each store of the roster.
type takeoverRecords struct {
	mutex     sync.Mutex
	records   []takeoverRecord
	isChanged bool
}

// RecordTakeovers returns the greatest count so far of a store of the depot, or zero if the roster lacks its name.
func (r *Repairer) RecordTakeovers(depotIndex int, report *TakeoverReport) uint64 {
	stores := r.config.Peers.ListAllStores()
	storeIndex := slices.IndexFunc(stores, func(store peers.Peer) bool { return store.DepotIndex == depotIndex && store.Name == report.StoreName })
	if storeIndex < 0 {
		return 0
	}
	sender, known := stores[storeIndex], &r.takeovers
	known.mutex.Lock()
	defer known.mutex.Unlock()
	index := slices.IndexFunc(known.records, func(record takeoverRecord) bool { return record.isAbout(sender) })
	if index >= 0 && known.records[index].Count >= report.Count {
		return known.records[index].Count
	}
	if report.Count > 0 {
		known.records = slices.DeleteFunc(known.records, func(record takeoverRecord) bool {
			return record.isAbout(sender) || !slices.ContainsFunc(stores, record.isAbout)
		})
		known.records, known.isChanged = append(known.records, takeoverRecord{Key: sender.Key, StoreName: sender.Name, Count: report.Count}), true
	}
	return report.Count
}

// loadTakeoverRecords ignores a missing or damaged file, because the reports repeat.
func (r *Repairer) loadTakeoverRecords() {
	data, _ := vfs.ReadFile(r.config.FS, r.config.FS.PathJoin(r.config.BlobDirectory, takeoverFileName)) // No data fails to decode.
	if records, err := protocol.Decode[[]takeoverRecord](data); err == nil {
		r.takeovers.records = *records
	}
}

// saveTakeoverRecords leaves a failed write to the next call.
func (r *Repairer) saveTakeoverRecords() {
	known := &r.takeovers
	known.mutex.Lock()
	records, isChanged := slices.Clone(known.records), known.isChanged
	known.isChanged = false
	known.mutex.Unlock()
	if isChanged && vfs.WriteFileAtomic(r.config.FS, r.config.FS.PathJoin(r.config.BlobDirectory, takeoverFileName), protocol.Encode(records)) != nil {
		known.mutex.Lock()
		defer known.mutex.Unlock()
		known.isChanged = true
	}
}

// countTakeover precedes and follows a takeover, because a snapshot may be taken or restored during it.
func (r *Repairer) countTakeover() {
	r.accessProgress(func(state *progress) { state.siblings.TakeoverCount++ })
	r.takeoverChanges.Broadcast()
}

// reportTakeovers calls exchangeTakeoverCount at the start, after each change, and periodically for the stores that missed it.
func (r *Repairer) reportTakeovers(ctx context.Context) {
	for ctx.Err() == nil {
		changed := r.takeoverChanges.Watch()
		if layout := r.getPlacement(); layout != nil && len(layout.listSiblings()) > 0 {
			r.exchangeTakeoverCount(ctx, layout)
		}
		select {
		case <-changed:
		case <-time.After(takeoverReportInterval):
		case <-ctx.Done():
		}
	}
}

// restoreEvidence compares the takeover count at the start with what each depot remembered before this process
// reported a greater one. A later answer shows no restore: a successor reports under the same name.
type restoreEvidence struct {
	startCount uint64

	mutex sync.Mutex
	// greaterDepots holds those of answeredDepots whose first answer exceeded startCount.
	answeredDepots, greaterDepots protocol.DepotSet
}

// recordFirstAnswer returns true once, when three depots have answered with a greater count.
func (e *restoreEvidence) recordFirstAnswer(committee protocol.Committee, depotIndex int, count uint64) (isRestored bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.answeredDepots = e.answeredDepots.Add(depotIndex)
	if count <= e.startCount || e.greaterDepots.Contains(depotIndex) {
		return false
	}
	e.greaterDepots = e.greaterDepots.Add(depotIndex)
	return e.greaterDepots.Len() == committee.GetWeakQuorum()
}

func (e *restoreEvidence) getAnsweredDepots() protocol.DepotSet {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.answeredDepots
}

// exchangeTakeoverCount treats a restored store as rebuilt, and raises its count to the one that three depots remember.
func (r *Repairer) exchangeTakeoverCount(ctx context.Context, layout *placement) {
	r.takeoverLock <- struct{}{}
	defer func() { <-r.takeoverLock }()
	var currentCount uint64
	r.accessProgress(func(state *progress) { currentCount = state.siblings.TakeoverCount })
	answeredDepots := r.restore.getAnsweredDepots()
	var isRestored atomic.Bool
	stores := slices.DeleteFunc(layout.listOtherStores(), func(store peers.Peer) bool { return !r.config.Peers.IsLive(store) })
	rememberedCount := r.queryWeakQuorum(ctx, stores, func(ctx context.Context, store peers.Peer) uint64 {
		if answeredDepots.Contains(store.DepotIndex) {
			count, _ := r.sendTakeoverReport(ctx, store, &TakeoverReport{StoreName: layout.self.name, Count: currentCount}) // The report repeats.
			return count
		}
		count, err := r.sendTakeoverReport(ctx, store, &TakeoverReport{StoreName: layout.self.name, Count: r.restore.startCount})
		if err == nil && r.restore.recordFirstAnswer(r.config.Peers.GetCommittee(), store.DepotIndex, count) {
			isRestored.Store(true)
			r.accessProgress((*progress).awaitAllRounds)
		}
		return count
	})
	r.accessProgress(func(state *progress) {
		// The takeovers of this process follow the remembered ones. One more stands for those that an earlier process on this disk did not report.
		if isRestored.Load() && rememberedCount > r.restore.startCount {
			state.siblings.TakeoverCount += rememberedCount - r.restore.startCount + 1
		}
		state.siblings.TakeoverCount = max(state.siblings.TakeoverCount, rememberedCount)
	})
}

// sendTakeoverReport returns the count that store remembers.
func (r *Repairer) sendTakeoverReport(ctx context.Context, store peers.Peer, report *TakeoverReport) (uint64, error) {
	request := transport.Request{Path: PathTakeovers, Header: http.Header{HeaderTakeovers: {httpapi.FormatHeaderValue(report)}}}
	body, err := r.config.Peers.Fetch(ctx, store, peers.Control, request, maxEncodedCountSize)
	if err != nil {
		return 0, err
	}
	count, err := protocol.Decode[uint64](body)
	if err != nil {
		return 0, err
	}
	return *count, nil
}

// awaitAllRounds leaves the cursor of a store that already awaits them.
func (p *progress) awaitAllRounds() {
	if p.siblings.HasCaughtUp {
		p.rewindSiblingProgress(0)
		p.siblings.HasCaughtUp, p.siblings.isResuming = false, false
	}
}
