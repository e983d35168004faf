package repair

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// PatternInventory is a peer path within a depot. It serves the result of BuildInventory.
const PatternInventory = inventoryPrefix + "{round}"

const inventoryPrefix = httpapi.PathPeerPrefix + "inventories/"

// siblingProgress is the position of confirmSiblingRounds. A store takes the uploads of a sibling that is full or
// down, so the ledger does not tell which blobs it has lost with its disk. It must find each at some store of the depot.
type siblingProgress struct {
	_ struct{} `cbor:",toarray"`
	// Stores is the hash of the store key, names and addresses of the depot.
	Stores protocol.Hash
	// RemovalHeight is the greatest placement.removalHeight so far.
	RemovalHeight uint64
	// IsHandoverPending is true from the removal of a store until ConfirmedBelow has reached the open round again,
	// and while a former store may have a blob that it has passed as lost.
	IsHandoverPending bool
	// TakeoverCount is that of the TakeoverReport.
	TakeoverCount uint64
	// The depot had all its blobs of the rounds below ConfirmedBelow when they were compared.
	ConfirmedBelow uint64
	// HasCaughtUp is true once that included the open round. A later gap is the loss of a sibling, which reports it.
	HasCaughtUp bool
	// IntactBelow is the open round while the store runs. After a restart, the disk may be a snapshot that lacks the
	// rounds from there. isResuming is then true, and IntactBelow is the cursor until it has caught up again.
	IntactBelow uint64
	isResuming  bool
	// confirmedHeight is that of the last successful comparison of the open round. It and isResuming are not saved.
	confirmedHeight uint64
}

func (p *siblingProgress) isAwaited() bool { return !p.HasCaughtUp || p.isResuming }

// resumeAfterRestart repeats the confirmation, because the losses that it has passed are not saved.
func (p *siblingProgress) resumeAfterRestart() {
	p.ConfirmedBelow, p.isResuming = 0, p.HasCaughtUp
	p.awaitPendingHandover()
}

// awaitPendingHandover treats a restarted store as rebuilt. A snapshot lacks what the handover has brought since, of any round.
func (p *siblingProgress) awaitPendingHandover() {
	if p.isResuming && p.IsHandoverPending {
		p.HasCaughtUp, p.isResuming = false, false
	}
}

// rewindSiblingProgress repeats the confirmation from round. The new pointer discards the result of a running confirmNextRound.
func (p *progress) rewindSiblingProgress(round uint64) {
	p.siblings = new(*p.siblings)
	p.siblings.ConfirmedBelow, p.siblings.confirmedHeight = min(p.siblings.ConfirmedBelow, round), 0
}

func (p *siblingProgress) getCursor() *uint64 {
	if p.isResuming {
		return &p.IntactBelow
	}
	return &p.ConfirmedBelow
}

// getSiblingProgress rewinds the cursor if the stores of the depot have changed, since it may rely on a former one.
func (p *progress) getSiblingProgress(layout *placement) *siblingProgress {
	depot := &layout.roster[layout.self.depotIndex]
	if stores := protocol.HashValue([]any{depot.StoreKey, depot.Endpoints.Stores}); p.siblings.Stores != stores {
		p.rewindSiblingProgress(0)
		p.siblings.Stores = stores
	}
	if layout.removalHeight > p.siblings.RemovalHeight {
		p.rewindSiblingProgress(0)
		p.siblings.RemovalHeight, p.siblings.IsHandoverPending = layout.removalHeight, true
		p.siblings.awaitPendingHandover()
	}
	return p.siblings
}

func hashKey(key blobfiles.Key) string {
	hash := sha256.Sum256([]byte(key.FormatName()))
	return string(hash[:])
}

// BuildInventory concatenates the SHA-256 of the name of each blob of round that is stored and not known to be corrupt.
func (r *Repairer) BuildInventory(round uint64) (inventory []byte, err error) {
	keys, err := r.config.Blobs.ListBlobs(round)
	for _, key := range slices.DeleteFunc(keys, r.config.Blobs.IsCorrupt) {
		inventory = append(inventory, hashKey(key)...)
	}
	return inventory, err
}

func removeListedBlobs(blobs []committedBlob, inventory []byte) []committedBlob {
	isListed := map[string]bool{}
	for hash := range slices.Chunk(inventory, sha256.Size) {
		isListed[string(hash)] = true
	}
	return slices.DeleteFunc(blobs, func(blob committedBlob) bool { return isListed[hashKey(blob.key)] })
}

func (r *Repairer) fetchInventory(ctx context.Context, sibling peers.Peer, round uint64) ([]byte, error) {
	if !r.config.Peers.IsLive(sibling) {
		return nil, errors.New("store is unreachable")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return r.config.Peers.Fetch(ctx, sibling, peers.Control, transport.Request{Path: fmt.Sprint(inventoryPrefix, round)}, maxInventorySize)
}

// listAbsentBlobs returns those of blobs that the depot must hold and that none of its stores has, and the names of
// the full siblings. With replacesDownSiblings, one that is down counts as full and empty.
func (r *Repairer) listAbsentBlobs(ctx context.Context, layout *placement, round uint64, blobs []committedBlob, replacesDownSiblings bool,
) (_ []committedBlob, fullNames []string, _ error) {
	inventory, err := r.BuildInventory(round) // It comes first, so a concurrent handover from this store hides no blob.
	if err != nil {
		return nil, nil, err
	}
	blobs = slices.DeleteFunc(removeListedBlobs(blobs, inventory), func(blob committedBlob) bool {
		return !blob.holders.Contains(layout.self.depotIndex) && !layout.isSubstitute(blob.key, blob.holders)
	})
	var queryErr error
	for _, sibling := range layout.listSiblings() {
		if len(blobs) == 0 {
			break
		}
		if replacesDownSiblings && !r.config.Peers.IsLive(sibling) {
			fullNames = append(fullNames, sibling.Name)
			continue
		}
		inventory, err := r.fetchInventory(ctx, sibling, round)
		if err != nil {
			queryErr = fmt.Errorf("list the blobs of sibling store %q: %w", sibling.Name, err)
			continue
		}
		blobs = removeListedBlobs(blobs, inventory)
		if r.config.Peers.IsDiskFull(sibling) {
			fullNames = append(fullNames, sibling.Name)
		}
	}
	if len(blobs) > 0 && queryErr != nil {
		return nil, nil, queryErr
	}
	return blobs, fullNames, nil
}

// listFullSiblings returns the names of the siblings that last stated that they have no space for blobs.
func (r *Repairer) listFullSiblings(layout *placement) (names []string) {
	for _, sibling := range layout.listSiblings() {
		if r.config.Peers.IsDiskFull(sibling) {
			names = append(names, sibling.Name)
		}
	}
	return names
}

// findDownSibling returns the name of a sibling that is unreachable, or "".
func (r *Repairer) findDownSibling(layout *placement) string {
	for _, sibling := range layout.listSiblings() {
		if !r.config.Peers.IsLive(sibling) {
			return sibling.Name
		}
	}
	return ""
}

// coverSiblings fetches the absent blobs of full siblings. Other stores repair their own. It fails unless each of
// blobs that the depot attested is then at a store of the depot or is lost.
func (r *Repairer) coverSiblings(ctx context.Context, layout *placement, round uint64, blobs []committedBlob, replacesDownSiblings bool) error {
	absentBlobs, fullNames, err := r.listAbsentBlobs(ctx, layout, round, blobs, replacesDownSiblings)
	if err != nil || len(absentBlobs) == 0 {
		return err
	}
	plan := &repairPlan{round: round}
	blobSize := slices.MaxFunc(absentBlobs, func(a, b committedBlob) int { return a.size - b.size }).size
	absentCount, isSelfFull := 0, r.config.Blobs.CheckSpace(blobSize) != nil
	for _, blob := range absentBlobs {
		isHolder := blob.holders.Contains(layout.self.depotIndex)
		switch isFull := slices.Contains(fullNames, layout.getResponsibleStore(layout.self.depotIndex, blob.key).name); {
		case r.losses.contains(contentID{blob: blob.key}): // The checks of the round ask for it again.
		case layout.isResponsible(blob.key):
			if isHolder && isSelfFull { // Its checks fetch nothing, and so find no loss. One search per attempt limits the requests.
				plan.awaitedBlobs, isSelfFull = append(plan.awaitedBlobs, blob), false
			} else if isHolder {
				absentCount++
			}
		case isFull && isHolder:
			plan.heldBlobs = append(plan.heldBlobs, blob)
		case isFull:
			plan.substituteBlobs = append(plan.substituteBlobs, blob)
		case isHolder:
			plan.awaitedBlobs = append(plan.awaitedBlobs, blob)
		}
	}
	// A restarted store awaits the rounds since its last save in any case.
	if len(plan.heldBlobs)+len(plan.substituteBlobs) > 0 && !replacesDownSiblings && r.config.Blobs.CheckSpace(blobSize) == nil {
		r.countTakeover()
		defer r.countTakeover()
	}
	err = r.executePlan(ctx, layout, plan)
	var hasLoss bool
	for _, blob := range slices.Concat(plan.heldBlobs, plan.awaitedBlobs) {
		if id := (contentID{blob: blob.key}); r.losses.contains(id) {
			hasLoss = true
		} else if !r.hasContent(id) {
			absentCount++
		}
	}
	if hasLoss && round < r.config.Mirror.GetSnapshot().State.Round.Number {
		r.requestCheck(round)
	}
	if absentCount > 0 {
		return errors.Join(fmt.Errorf("no store of this depot has %d of its blobs of round %d", absentCount, round), err)
	}
	return nil
}

// reportToSibling asks the responsible sibling for a blob, which makes it repair a missing one without its retry delay.
func (r *Repairer) reportToSibling(ctx context.Context, layout *placement, key blobfiles.Key) error {
	name := layout.getResponsibleStore(layout.self.depotIndex, key).name
	stores := slices.DeleteFunc(layout.listSiblings(), func(store peers.Peer) bool { return store.Name != name })
	if r.queryPresence(ctx, stores, contentID{blob: key}) != presenceClaimed {
		return fmt.Errorf("sibling store %q has yet to fetch a blob", name)
	}
	return nil
}

// coverFinishedRound is coverSiblings for the retained blobs of a finished round.
func (r *Repairer) coverFinishedRound(ctx context.Context, layout *placement, content *mirror.ClosedRound, replacesDownSiblings bool) error {
	blobs := r.listRetainedBlobs(content)
	if len(blobs) == 0 {
		return nil
	}
	return r.coverSiblings(ctx, layout, content.Last, blobs, replacesDownSiblings)
}

// coverFullSiblings restores what a full sibling has lost, or must copy for a lost depot, since the round was confirmed.
func (r *Repairer) coverFullSiblings(ctx context.Context, layout *placement, round uint64) {
	if len(r.listFullSiblings(layout)) == 0 || r.findDownSibling(layout) != "" {
		return
	}
	content, err := r.config.Mirror.LoadClosedRound(round)
	if err == nil {
		err = r.coverFinishedRound(ctx, layout, content, false)
	}
	r.logFailure(ctx, "blobs of a full sibling were not restored", err, "round", round)
}

// confirmSiblingRounds calls coverSiblings for each round in turn, until that succeeds.
func (r *Repairer) confirmSiblingRounds(ctx context.Context) {
	backoff := flow.Backoff{Min: minRetryInterval, Max: maxSiblingRetryInterval}
	for failureCount := 0; ctx.Err() == nil; {
		_, viewChanged := r.config.Mirror.Watch()
		hasAdvanced, err := r.confirmNextRound(ctx)
		if err != nil {
			if failureCount++; failureCount >= minLoggedSiblingFailures && failureCount&(failureCount-1) == 0 {
				r.logFailure(ctx, "the stores of this depot do not have all its blobs yet", err)
			}
			_ = notify.WaitForDuration(ctx, backoff.GetDelay(failureCount-1)) // Fails only with ctx.
		} else if failureCount = 0; !hasAdvanced {
			select {
			case <-viewChanged:
			case <-time.After(openRoundCheckInterval):
			case <-ctx.Done():
			}
		}
	}
}

func (r *Repairer) confirmNextRound(ctx context.Context) (hasAdvanced bool, err error) {
	isCurrent := !r.config.Mirror.GetStatus().IsCatchingUp // It is read before the view to which it applies.
	view, _ := r.config.Mirror.Watch()
	layout, snapshot := r.getPlacement(), view.Snapshot
	if layout == nil || len(layout.listSiblings()) == 0 {
		return false, nil
	}
	var position *siblingProgress
	var next siblingProgress
	r.accessProgress(func(state *progress) {
		position = state.getSiblingProgress(layout)
		if !position.isAwaited() {
			position.IntactBelow = snapshot.State.Round.Number
		}
		next = *position
	})
	if round := max(*next.getCursor(), r.getFirstRetainedRound()); round < snapshot.State.Round.Number {
		content, err := r.config.Mirror.LoadClosedRound(round)
		if err == nil {
			err = r.coverFinishedRound(ctx, layout, content, next.isResuming)
		}
		if err != nil {
			return false, err
		}
		*next.getCursor(), hasAdvanced = content.Last+1, true
	} else if next.isAwaited() {
		if next.confirmedHeight != snapshot.Header.Height {
			if err := r.coverSiblings(ctx, layout, snapshot.State.Round.Number, listOpenBlobs(view), next.isResuming); err != nil {
				return false, err
			}
			r.exchangeTakeoverCount(ctx, layout)
		}
		if next.confirmedHeight = snapshot.Header.Height; isCurrent {
			next.HasCaughtUp, next.IntactBelow, next.isResuming = true, snapshot.State.Round.Number, false
		}
	}
	if !hasAdvanced && isCurrent {
		next.IsHandoverPending = r.losses.mayBeOnFormerStore(r.listRemovedStores(layout), snapshot.State.Round.Number)
	}
	r.accessProgress(func(*progress) { // It has no effect if the cursor has been rewound since.
		next.TakeoverCount = position.TakeoverCount
		*position = next
	})
	return hasAdvanced, nil
}

// countUnconfirmedRounds counts the rounds from firstRound that the readiness of a store with siblings awaits. In a stall,
// isCurrent is false, and the count reaches zero although the cursor is still awaited.
func (p *siblingProgress) countUnconfirmedRounds(firstRound uint64, view *mirror.View, isCurrent bool) (count uint64) {
	if !p.isAwaited() {
		return 0
	}
	if isCurrent || p.confirmedHeight != view.Snapshot.Header.Height {
		count++
	}
	end := view.Snapshot.State.Round.Number
	return count + end - min(max(*p.getCursor(), firstRound), end)
}
