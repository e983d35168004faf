package repair

import (
	"context"
	"net/http"
	"slices"
	"sync"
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

// reportTakeovers calls exchangeTakeoverCount at the start, before a takeover can hide a restore, then after each
// change, and periodically for the stores that missed it.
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

// exchangeTakeoverCount treats the store as rebuilt if three depots remember a greater count than it reports.
func (r *Repairer) exchangeTakeoverCount(ctx context.Context, layout *placement) {
	r.takeoverLock <- struct{}{}
	defer func() { <-r.takeoverLock }()
	report := TakeoverReport{StoreName: layout.self.name}
	r.accessProgress(func(state *progress) { report.Count = state.siblings.TakeoverCount })
	stores := slices.DeleteFunc(layout.listOtherStores(), func(store peers.Peer) bool { return !r.config.Peers.IsLive(store) })
	rememberedCount := queryWeakQuorum(ctx, stores, func(ctx context.Context, store peers.Peer) uint64 {
		request := transport.Request{Path: PathTakeovers, Header: http.Header{HeaderTakeovers: {httpapi.FormatHeaderValue(&report)}}}
		body, _ := r.config.Peers.Fetch(ctx, store, peers.Control, request, maxEncodedCountSize) // No data fails to decode.
		count, err := protocol.Decode[uint64](body)
		if err != nil { // Release 0.3 lacks the path.
			return 0
		}
		return *count
	})
	if rememberedCount > report.Count {
		r.accessProgress(func(state *progress) { state.adoptTakeoverCount(rememberedCount) })
	}
}

// adoptTakeoverCount exceeds rememberedCount, which a snapshot of the previous disk may have too.
func (p *progress) adoptTakeoverCount(rememberedCount uint64) {
	if p.siblings.HasCaughtUp {
		p.rewindSiblingProgress(0)
		p.siblings.HasCaughtUp, p.siblings.isResuming = false, false
	}
	p.siblings.TakeoverCount = max(p.siblings.TakeoverCount, rememberedCount) + 1
}
