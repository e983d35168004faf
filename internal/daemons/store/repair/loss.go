package repair

import (
	"context"
	"math"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// lossMap holds content that every store of the roster has denied having. The value is the hash of the last result of
// listRemovedStores that has denied it too, or zero. It is not saved, so a restart asks the other stores again.
type lossMap map[contentID]protocol.Hash

// newRoundID returns the identifier that stands for all blobs of the default task in round.
func newRoundID(round uint64) contentID { return contentID{blob: blobfiles.Key{Round: round}} }

// presence is what a group of stores answers about one file. A greater value takes precedence.
type presence int

const (
	presenceDenied presence = iota
	presenceUnknown
	presenceClaimed
)

// queryPresence returns presenceDenied only if each of stores answers that it lacks the content.
func (r *Repairer) queryPresence(ctx context.Context, stores []peers.Peer, id contentID) presence {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	request := httpclient.Request{Method: http.MethodHead, Path: peers.FormatBlobPath(id.blob)}
	denials := []protocol.ErrorCode{protocol.CodeNotFound}
	if !id.isBlob() {
		request.Path = modelsync.FormatModelFilePath(id.modelFile)
		denials = append(denials, protocol.CodeNotYetAvailable, protocol.CodeExpired)
	}
	answers, _ := hedge.AskAll(ctx, stores, func(ctx context.Context, store peers.Peer) (presence, error) {
		if _, err := r.config.Peers.Fetch(ctx, store, peers.Control, request, 0); err == nil {
			return presenceClaimed, nil
		} else if slices.Contains(denials, protocol.GetErrorCode(err)) {
			return presenceDenied, nil
		}
		return presenceUnknown, nil
	}).ListValues()
	return slices.Max(append(answers, presenceDenied))
}

func hashFormerStores(stores []ledgerdb.FormerStore) protocol.Hash {
	return protocol.HashValue(append([]ledgerdb.FormerStore{}, stores...))
}

// selectFormerSources omits the stores of an earlier removal for a blob of a later round, which they have not attested.
func selectFormerSources(removedStores []ledgerdb.FormerStore, id contentID) (sources []peers.Peer) {
	for _, removed := range removedStores {
		if !id.isBlob() || removed.Height == removedStores[0].Height || id.blob.Round <= removed.LastRound {
			sources = append(sources, peers.Peer{DepotIndex: removed.DepotIndex, Address: removed.Address, Key: removed.Key})
		}
	}
	return sources
}

// searchContent updates the losses of state, and reports whether content has become lost or is no longer lost. With
// isOnlyReview, it asks only about a known loss.
func (r *Repairer) searchContent(ctx context.Context, l *layout, state *roundState, content item, isOnlyReview bool,
) (hasChanged bool) {
	id, stores, wasLost := content.contentID, l.listOtherStores(), false
	if r.accessQueue(func(*queue) { _, wasLost = state.losses[id] }); isOnlyReview && !wasLost {
		return false
	}
	// A silent store may have the content, and a ledger that is behind may not show yet that it has expired.
	if r.config.Ledger.GetStatus().IsCatchingUp || l.liveStoreCount < len(stores) {
		r.queryPresence(ctx, slices.DeleteFunc(stores, func(store peers.Peer) bool { // It is only a report.
			return store.DepotIndex != l.self.depotIndex || !r.config.Peers.IsLive(store)
		}), id)
		return false
	}
	removedStores := r.listRemovedStores(l)
	current, former := r.queryPresence(ctx, stores, id), presenceUnknown
	if current == presenceDenied {
		former = r.queryPresence(ctx, selectFormerSources(removedStores, id), id)
	}
	isFound := max(current, former) == presenceClaimed || r.hasContent(id)
	if isFound && !wasLost || !isFound && current != presenceDenied ||
		!isFound && !wasLost && !r.isRetainedAfterDenials(ctx, stores, content) {
		return false
	}
	if !isFound && r.isDeletedByOlderSoftware(content) {
		if id.isBlob() {
			id = newRoundID(state.round)
		}
		r.excusedContent.Store(id, true)
		return true
	}
	r.accessQueue(func(q *queue) {
		q.lossCount -= len(state.losses)
		switch {
		case isFound: // No handover may be complete before the next comparison counts it.
			delete(state.losses, id)
			state.unplacedFiles++
		case !wasLost && q.lossCount+len(state.losses) >= maxLosses: // It stays missing.
		case former == presenceDenied:
			state.losses[id] = hashFormerStores(removedStores)
		case !wasLost:
			state.losses[id] = protocol.Hash{}
		}
		_, isLost := state.losses[id]
		q.lossCount, hasChanged = q.lossCount+len(state.losses), isLost != wasLost
		if isLost && hasChanged && len(state.losses) == 1 {
			r.config.Logger.Error("content is lost: no store of the roster has it", "round", state.round)
		}
	})
	return hasChanged
}

// isRetainedAfterDenials reports whether content is known to be retained at the height that f + 1 depots state. They
// may have applied an expiry that this store's ledger lacks. A store that does not answer may have any height.
func (r *Repairer) isRetainedAfterDenials(ctx context.Context, stores []peers.Peer, content item) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*peerQueryTimeout)
	defer cancel()
	height := r.queryQuorum(ctx, stores, r.config.Peers.GetCommittee().GetWeakQuorum(), math.MaxUint64,
		func(ctx context.Context, store peers.Peer) uint64 {
			if status, err := r.fetchStatus(ctx, store); err == nil {
				return status.Height
			}
			return math.MaxUint64
		})
	snapshot, err := r.config.Ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool {
		return next.Header.Height >= height
	})
	if err == nil && !content.isBlob() && r.config.Ledger.GetDB().GetGap() != nil {
		return r.isKept(snapshot, content.modelFile) // GetModelStatus then takes every older model for retained.
	}
	return err == nil && !r.hasExpired(content)
}

// isDeletedByOlderSoftware reports whether the fields of the state have expired content, by which releases before 0.3
// deleted. For a blob, this store must also lack its whole round, since that is what those releases deleted.
func (r *Repairer) isDeletedByOlderSoftware(content item) bool {
	retention := localledger.ReadRetention(r.config.Ledger.GetSnapshot())
	if !content.isBlob() {
		status, err := r.applyModelRetention(content.modelFile, retention)
		return err == nil && status == ModelExpired
	}
	summary, err := r.config.Ledger.GetDB().FindSummary(content.blob.Round)
	if err != nil || content.task != protocol.DefaultTask || !retention[content.task].HasExpiredBlobs(summary) {
		return false
	}
	localKeys, err := r.config.Blobs.ListBlobs(content.blob.Round)
	return err == nil && len(localKeys) == 0
}
