package repair

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// contentID identifies a blob or a model file. The other field is zero.
type contentID struct {
	blob      blobfiles.Key
	modelFile protocol.Hash
}

// newRoundID returns the identifier that stands for all blobs of round.
func newRoundID(round uint64) contentID { return contentID{blob: blobfiles.Key{Round: round}} }

func (id contentID) isBlob() bool { return id.modelFile == protocol.Hash{} }

// loss describes content that this store must hold, and that every store of the roster has denied having.
type loss struct {
	// round is that of the blob, or a round that needs the model file.
	round uint64
	// task is that of a blob.
	task protocol.TaskName
	// denyingStores is the hash of the last result of listRemovedStores that has denied it too, or zero.
	denyingStores protocol.Hash
	// hasExpiredInState is true if only this release retains the content. Releases before 0.3 deleted by the
	// fields of the state, so its absence is no loss.
	hasExpiredInState bool
}

// lossSet is kept in memory, so a restart asks the other stores again.
type lossSet struct {
	mutex  sync.Mutex
	losses map[contentID]loss
	// blobCount and modelFileCount count the losses without hasExpiredInState.
	blobCount, modelFileCount int
}

func (s *lossSet) contains(id contentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isLost := s.losses[id]
	return isLost
}

// addLoss reports whether id is new. Beyond maxLosses, content stays missing.
func (s *lossSet) addLoss(id contentID, added loss) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, isKnown := s.losses[id]
	if !isKnown && len(s.losses) >= maxLosses {
		return false
	}
	added.denyingStores = cmp.Or(added.denyingStores, previous.denyingStores)
	s.losses[id] = added
	if isKnown {
		s.adjustCount(id, previous, -1)
	}
	s.adjustCount(id, added, 1)
	return !isKnown
}

// adjustCount requires the mutex.
func (s *lossSet) adjustCount(id contentID, entry loss, difference int) {
	switch {
	case entry.hasExpiredInState:
	case id.isBlob():
		s.blobCount += difference
	default:
		s.modelFileCount += difference
	}
}

// hasExpiredInState reports whether id is recorded with that flag.
func (s *lossSet) hasExpiredInState(id contentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.losses[id].hasExpiredInState
}

func (s *lossSet) removeLoss(id contentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, isKnown := s.losses[id]; isKnown {
		s.adjustCount(id, entry, -1)
	}
	delete(s.losses, id)
}

func (s *lossSet) copyLosses() map[contentID]loss {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.losses)
}

func (s *lossSet) countLosses() (blobCount, modelFileCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return uint64(s.blobCount), uint64(s.modelFileCount)
}

// mayBeOnFormerStore reports whether removedStores have not denied a lost model file, or a lost blob of
// a round up to lastRound. A denial from before the list changed does not count.
func (s *lossSet) mayBeOnFormerStore(removedStores []ledgerdb.FormerStore, lastRound uint64) bool {
	storesHash := hashFormerStores(removedStores)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, entry := range s.losses {
		if entry.denyingStores != storesHash && !entry.hasExpiredInState && (!id.isBlob() || entry.round <= lastRound) {
			return true
		}
	}
	return false
}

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
	path, denials := peers.FormatBlobPath(id.blob), []protocol.ErrorCode{protocol.CodeNotFound}
	if !id.isBlob() {
		path, denials = modelsync.FormatModelFilePath(id.modelFile), append(denials, protocol.CodeNotYetAvailable, protocol.CodeExpired)
	}
	request := transport.Request{Method: http.MethodHead, Path: path}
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

// checkForLoss follows a failed repair, and reports whether the content is newly found to be lost. A
// silent store may have it, and a ledger that is behind may not show yet that it has expired.
func (r *Repairer) checkForLoss(ctx context.Context, layout *placement, id contentID, round uint64) (isNewlyLost bool) {
	stores := layout.listOtherStores()
	if r.config.Mirror.GetStatus().IsCatchingUp || slices.ContainsFunc(stores, func(store peers.Peer) bool { return !r.config.Peers.IsLive(store) }) {
		return false
	}
	removedStores := r.listRemovedStores(layout)
	current, former := r.queryPresence(ctx, stores, id), presenceUnknown
	if current == presenceDenied {
		former = r.queryPresence(ctx, selectFormerSources(removedStores, id), id)
	}
	if max(current, former) == presenceClaimed || r.hasContent(id) {
		r.accessProgress(func(state *progress) {
			if id.isBlob() && r.losses.contains(id) { // The confirmation has passed the blob, which no store of the depot may have yet.
				state.rewindSiblingProgress(round)
			}
			r.losses.removeLoss(id)
		})
		return false
	}
	if current != presenceDenied || !r.losses.contains(id) && !r.isRetainedAfterDenials(ctx, layout, id) {
		return false
	}
	found := loss{round: round, hasExpiredInState: r.isDeletedByEarlierReleases(id)}
	if id.isBlob() {
		found.task = r.findTask(id.blob)
	}
	if former == presenceDenied {
		found.denyingStores = hashFormerStores(removedStores)
	}
	if found.hasExpiredInState && id.isBlob() {
		id = newRoundID(round)
	}
	return r.losses.addLoss(id, found) && !found.hasExpiredInState
}

// isRetainedAfterDenials reports whether the content is known to be retained at the height that the other
// stores have reached. They may have applied an expiry that this store's ledger lacks.
func (r *Repairer) isRetainedAfterDenials(ctx context.Context, layout *placement, id contentID) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*peerQueryTimeout)
	defer cancel()
	height := r.queryHeight(ctx, layout.listOtherStores())
	snapshot, err := r.config.Mirror.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return next.Header.Height >= height })
	if err != nil {
		return false
	} else if id.isBlob() {
		return !r.hasExpiredBlob(id.blob)
	}
	// While older blocks are missing, GetModelStatus takes every older model for retained.
	for _, task := range snapshot.ListTaskNames() {
		if _, _, err := r.config.Mirror.GetDB().SelectTask(task).GetModelRound(id.modelFile); err != nil {
			return r.isKept(snapshot, id.modelFile)
		}
	}
	status, err := r.GetModelStatus(id.modelFile)
	return err == nil && status == ModelRetained
}

// queryHeight returns the greatest height that three depots state. A store that does not answer may have any height.
func (r *Repairer) queryHeight(ctx context.Context, stores []peers.Peer) uint64 {
	return r.queryWeakQuorum(ctx, stores, func(ctx context.Context, store peers.Peer) uint64 {
		var status struct {
			Height uint64 `json:"height"`
		}
		body, err := r.config.Peers.Fetch(ctx, store, peers.Control, transport.Request{Path: httpapi.PathStatus}, httpapi.MaxProofSize)
		if err != nil || json.Unmarshal(body, &status) != nil {
			return math.MaxUint64
		}
		return status.Height
	})
}

// queryWeakQuorum returns the greatest value that the answers of f + 1 depots reach, of which one is honest.
func (r *Repairer) queryWeakQuorum(ctx context.Context, stores []peers.Peer, queryStore func(context.Context, peers.Peer) uint64) uint64 {
	return r.queryQuorum(ctx, stores, r.config.Peers.GetCommittee().GetWeakQuorum(), math.MaxUint64, queryStore)
}

// isDeletedByEarlierReleases reports whether the state has expired the content. For a blob, this store must
// also lack its whole round, since that is what those releases deleted.
func (r *Repairer) isDeletedByEarlierReleases(id contentID) bool {
	retention := mirror.ReadRetention(r.config.Mirror.GetSnapshot())
	if !id.isBlob() {
		status, err := r.applyModelRetention(id.modelFile, retention)
		return err == nil && status == ModelExpired
	}
	summary, err := r.config.Mirror.GetDB().FindSummary(id.blob.Round)
	if err != nil || r.findTask(id.blob) != protocol.DefaultTask || !retention[protocol.DefaultTask].HasExpiredBlobs(summary) {
		return false
	}
	localKeys, err := r.config.Blobs.ListBlobs(id.blob.Round)
	return err == nil && len(localKeys) == 0
}

func (r *Repairer) hasContent(id contentID) bool {
	if id.isBlob() {
		return r.config.Blobs.Has(id.blob) && !r.config.Blobs.IsCorrupt(id.blob)
	}
	return r.config.Models.HasFile(id.modelFile)
}

// forgetObsoleteLosses removes the content that has expired, or has arrived by other means than a check.
func (r *Repairer) forgetObsoleteLosses(ctx context.Context) {
	for ctx.Err() == nil {
		losses, hasExpiredBlobs := r.losses.copyLosses(), map[loss]bool{}
		for id, entry := range losses {
			var hasExpired, isKnown bool
			if !id.isBlob() {
				status, err := r.GetModelStatus(id.modelFile)
				hasExpired = err == nil && status != ModelRetained || r.hasContent(id)
			} else if hasExpired, isKnown = hasExpiredBlobs[entry]; !isKnown {
				hasExpired = r.config.Mirror.HasExpiredBlobs(entry.task, entry.round)
				hasExpiredBlobs[entry] = hasExpired
			}
			if hasExpired {
				r.losses.removeLoss(id)
			}
		}
		_ = notify.WaitForDuration(ctx, openRoundCheckInterval+time.Duration(len(losses))*lossReviewCost) // Fails only with ctx.
	}
}
