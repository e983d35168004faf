package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// probeStores downloads one random blob from every other store per interval. An inventory
// would be cheaper, but a store that discarded a blob can still report it. A failed blob is
// requested again until the store returns it, which an honest store does after repairing it.
// Each store decides alone, so no depot can accuse another.
func (r *Repairer) probeStores(ctx context.Context) {
	for notify.WaitForDuration(ctx, r.getProbeInterval()) == nil {
		l := r.getLayout()
		if l == nil {
			continue
		}
		samples, err := r.sampleBlobs(l)
		r.logFailure(ctx, "no blobs were selected for probing", err)
		r.accessQueue(func(*queue) { r.progress.Suspects = l.transferSuspects(r.progress.Suspects) })
		var probes sync.WaitGroup
		for _, store := range l.listOtherStores() {
			probes.Go(func() { r.probeStore(ctx, store, samples[storeID{store.DepotIndex, store.Name}]) })
		}
		probes.Wait()
	}
}

func (s suspect) isAbout(store peers.Peer) bool {
	return s.DepotIndex == store.DepotIndex && s.StoreName == store.Name
}

func findSuspect(suspects []suspect, store peers.Peer) int {
	return slices.IndexFunc(suspects, func(entry suspect) bool { return entry.isAbout(store) })
}

// transferSuspects returns a copy of suspects in which the record of a store that the roster no
// longer lists has passed to its successors in the depot, so that a new name does not reset the
// downtime. The successor is the store that must now hold the withheld blob, or else every store,
// until its next probe succeeds.
func (l *layout) transferSuspects(suspects []suspect) []suspect {
	if len(suspects) == 0 {
		return nil
	}
	stores := l.listOtherStores()
	isRemoved := func(entry suspect) bool { return !slices.ContainsFunc(stores, entry.isAbout) }
	current := slices.DeleteFunc(slices.Clone(suspects), isRemoved)
	for _, entry := range suspects {
		if !isRemoved(entry) {
			continue
		}
		for _, store := range stores {
			if store.DepotIndex != entry.DepotIndex ||
				entry.Evidence != nil && l.getResponsibleStore(store.DepotIndex, *entry.Evidence).name != store.Name {
				continue
			}
			entry.StoreName = store.Name
			if index := findSuspect(current, store); index < 0 {
				current = append(current, entry)
			} else if entry.Since < current[index].Since {
				current[index] = entry
			}
		}
	}
	return current
}

// sampleBlobs selects a finished round, and from it one random blob for each store that must
// hold one. Half of the time it takes a round near the newest, to find a new fault early.
func (r *Repairer) sampleBlobs(l *layout) (map[storeID]*blobfiles.Key, error) {
	retention := r.config.Ledger.GetRetention()
	tasks := slices.DeleteFunc(slices.Clone(r.config.Ledger.GetSnapshot().ListTasks()), func(task *chain.Snapshot) bool {
		return task.GetTaskSpec().Status == protocol.TaskRemoved || max(retention[task.State.Task].BlobsFrom, 1) >= task.State.Round.Number
	})
	if len(tasks) == 0 {
		return nil, nil
	}
	state := &tasks[rand.IntN(len(tasks))].State
	firstRound := max(retention[state.Task].BlobsFrom, 1)
	// It draws a summary, because most round numbers may be skipped ones.
	db := r.config.Ledger.GetDB().SelectTask(state.Task)
	first, err := db.FindSummary(firstRound)
	if err != nil {
		return nil, err
	}
	summaryCount := state.SummaryCount - first.Index
	if rand.IntN(2) == 0 {
		summaryCount = min(summaryCount, recentRoundCount)
	}
	end := state.SummaryCount - rand.Uint64N(summaryCount)
	summaries, err := db.ListSummaries(end-1, end)
	if err != nil {
		return nil, err
	}
	closed, err := r.loadClosedRound(summaries[0].Round, retention)
	if err != nil {
		return nil, err
	}
	samples, items := map[storeID]*blobfiles.Key{}, r.listContent(closed, retention).items
	for _, index := range rand.Perm(len(items))[:min(len(items), maxProbedUpdateCount)] {
		key := items[index].blob
		for depotIndex := range (items[index].attesters & l.placement.Committee.GetMembers()).All() {
			samples[l.getResponsibleStore(depotIndex, key)] = &key
		}
	}
	return samples, nil
}

// probeStore requests the blob that store failed to return before, else sample, which may be nil.
func (r *Repairer) probeStore(ctx context.Context, store peers.Peer, sample *blobfiles.Key) {
	var evidence *blobfiles.Key
	r.accessQueue(func(*queue) {
		if index := findSuspect(r.progress.Suspects, store); index >= 0 {
			evidence = r.progress.Suspects[index].Evidence
		}
	})
	if evidence != nil {
		if blob, err := r.findCommittedBlob(*evidence); err != nil || !r.hasExpired(blob) {
			sample = evidence
		}
	}
	switch isLive := r.config.Peers.ConfirmLiveness(ctx, store); {
	case ctx.Err() != nil:
	case !isLive:
		r.recordFailedProbe(store, evidence)
	case sample != nil && r.isWithheld(ctx, store, *sample):
		r.recordFailedProbe(store, sample)
	case ctx.Err() == nil && (sample != nil || evidence == nil):
		r.accessQueue(func(*queue) {
			if index := findSuspect(r.progress.Suspects, store); index >= 0 {
				r.progress.Suspects = slices.Delete(r.progress.Suspects, index, index+1)
			}
		})
	}
}

// isWithheld reports whether store fails to return a blob that exists elsewhere. A blob that
// is lost everywhere says nothing about one holder, and a sibling may hold it for a full store.
func (r *Repairer) isWithheld(ctx context.Context, store peers.Peer, key blobfiles.Key) bool {
	blob, err := r.findCommittedBlob(key)
	size := blob.size
	if err != nil || r.waitForQuota(ctx, r.scrubLimiter, size) != nil {
		return false
	}
	probeContext, cancel := context.WithTimeout(ctx, getTransferTimeout(size))
	defer cancel()
	siblings := slices.DeleteFunc(r.config.Peers.RankStores(store.DepotIndex, key.Round, key.Unit), func(sibling peers.Peer) bool {
		return sibling == store || !r.config.Peers.IsDiskFull(store) || !r.config.Peers.IsLive(sibling)
	})
	for _, source := range append([]peers.Peer{store}, siblings...) {
		body, err := r.config.Peers.Fetch(probeContext, source, peers.Bulk, httpclient.Request{Path: peers.FormatBlobPath(key)}, size)
		if err == nil && protocol.HashBytes(body) == key.Blob || ctx.Err() != nil || vfs.IsResourceError(err) {
			return false
		}
	}
	return r.config.Blobs.Has(key) || r.downloadBlob(ctx, blob, blob.attesters.Remove(store.DepotIndex), make([]byte, size)) == nil
}

func (r *Repairer) recordFailedProbe(store peers.Peer, evidence *blobfiles.Key) {
	now := protocol.NewTimestamp(r.config.Now())
	repairDelay := r.config.Ledger.GetSnapshot().Config.Parameters.RepairDelay
	isNewlyLost := false
	r.accessQueue(func(*queue) {
		index := findSuspect(r.progress.Suspects, store)
		if index < 0 {
			index = len(r.progress.Suspects)
			added := suspect{DepotIndex: store.DepotIndex, StoreName: store.Name, Since: now}
			r.progress.Suspects = append(r.progress.Suspects, added)
		}
		entry := &r.progress.Suspects[index]
		// Since is in the future if it was read from a wrong clock.
		entry.Evidence, entry.Since = evidence, min(entry.Since, now)
		isNewlyLost = !entry.IsLost && now >= entry.Since.Add(repairDelay)
		entry.IsLost = entry.IsLost || isNewlyLost
	})
	if isNewlyLost {
		r.config.Logger.Warn("store is lost; substitute depots rebuild its replicas",
			"depot", store.DepotIndex, "store", store.Name, "is_reachable", r.config.Peers.IsLive(store))
	}
}
