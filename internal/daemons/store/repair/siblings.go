package repair

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Peer paths within a depot.
const (
	// PatternInventory serves the result of BuildInventory.
	PatternInventory = inventoryPrefix + "{round}"
	// PatternHandover succeeds, with an empty body, if the store has the roster with that hash, is responsible for
	// the blob under it, and has just verified and fsynced its replica.
	PatternHandover = handoverPrefix + "{roster}/{round}/{name}"
	// PatternIntactBelow serves an encoded round below which the store lacks no blob that it owns, or zero.
	PatternIntactBelow = intactBelowPrefix + "{layout}"

	intactBelowPrefix = httpapi.PathPeerPrefix + "intact-below/"
	inventoryPrefix   = httpapi.PathPeerPrefix + "inventories/"
	handoverPrefix    = httpapi.PathPeerPrefix + "handovers/"
)

// BuildInventory concatenates the hashKey of each blob of round that is durable and not known to be corrupt.
func (r *Repairer) BuildInventory(round uint64) (inventory []byte, err error) {
	keys, err := r.config.Blobs.ListBlobs(round)
	for _, key := range slices.DeleteFunc(keys, r.config.Blobs.IsCorrupt) {
		hash := hashKey(key)
		inventory = append(inventory, hash[:]...)
	}
	return inventory, err
}

// GetIntactBelow answers PatternIntactBelow.
func (r *Repairer) GetIntactBelow(key protocol.Hash) (round uint64) {
	r.accessQueue(func(q *queue) { round = q.getIntactBelowFor(key) })
	return round
}

func (r *Repairer) fetchInventories(ctx context.Context, l *layout, round uint64) siblingInventory {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	hashes, isComplete := map[protocol.Hash]bool{}, len(l.siblings) > 0
	for _, store := range l.siblings {
		if !store.isLive {
			isComplete = isComplete && store.isCovered
			continue
		}
		request := httpclient.Request{Path: fmt.Sprint(inventoryPrefix, round)}
		body, err := r.config.Peers.Fetch(ctx, store.Peer, peers.Control, request, maxInventorySize)
		if err != nil || len(body)%sha256.Size != 0 {
			isComplete = false
			continue
		}
		for hash := range slices.Chunk(body, sha256.Size) {
			hashes[protocol.Hash(hash)] = true
		}
	}
	return siblingInventory{hashes, isComplete}
}

// handOverBlob deletes the local blob once the responsible sibling has confirmed its own replica. Both act under one
// roster, and a confirmation by this store cancels the deletion, because a later roster may have the same hash.
func (r *Repairer) handOverBlob(ctx context.Context, l *layout, blob item) error {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	path := fmt.Sprintf("%s%s/%d/%s", handoverPrefix, l.rosterHash, blob.blob.Round, blob.blob.FormatName())
	owner := l.findOwner(blob).Peer
	r.pendingHandovers.Store(blob.blob, true)
	defer r.pendingHandovers.Delete(blob.blob)
	if _, err := r.config.Peers.Fetch(ctx, owner, peers.Control, httpclient.Request{Path: path}, 0); err != nil {
		return err
	}
	r.handoverMutex.Lock()
	defer r.handoverMutex.Unlock()
	_, isPending := r.pendingHandovers.Load(blob.blob)
	if !isPending || r.config.Ledger.GetLatestSnapshot().State.Roster != l.rosterHash {
		return fmt.Errorf("roster %s was replaced during a handover", l.rosterHash)
	}
	r.metrics.handedOverBlobs.Inc()
	return r.config.Blobs.DeleteBlob(blob.blob)
}

// ConfirmHandover answers PatternHandover. It fetches the blob first if it lacks it.
func (r *Repairer) ConfirmHandover(ctx context.Context, rosterHash protocol.Hash, key blobfiles.Key) error {
	blob, err := r.findCommittedBlob(key)
	if err != nil {
		return err
	}
	refusal := protocol.Errorf(protocol.CodeNotYetAvailable,
		"store does not hold the blob of unit %s in round %d under roster %s", key.Unit, key.Round, rosterHash)
	if !r.getLayout().confirmsHandover(rosterHash, blob) {
		return refusal
	}
	if r.verifyBlob(blob, make([]byte, blob.size)) != nil {
		// It succeeds without a copy if the blob has expired.
		if err := r.fetchContent(ctx, blob, false); err != nil || r.verifyBlob(blob, make([]byte, blob.size)) != nil {
			return cmp.Or[error](err, refusal)
		}
	}
	if err := r.config.Blobs.SyncBlob(key); err != nil { // The caller deletes its copy.
		return err
	}
	r.handoverMutex.Lock()
	defer r.handoverMutex.Unlock()
	if !r.getLayout().confirmsHandover(rosterHash, blob) || !r.config.Blobs.Has(key) {
		return refusal
	}
	r.pendingHandovers.Delete(key)
	return nil
}

// watchSiblings reads the status of the other stores of the depot during the start, and until all have answered under
// the roster. A store does not know its public address, so it finds out there whether it is listed under another name.
func (r *Repairer) watchSiblings(ctx context.Context) {
	var answeredRoster protocol.Hash
	for isStarting := true; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, maxRefreshInterval) {
		l, listedName, intactBelow := r.getLayout(), "", uint64(math.MaxUint64)
		if l == nil || l.rosterHash == answeredRoster && !isStarting {
			continue
		}
		answeredRoster = l.rosterHash
		for _, store := range l.siblings {
			status, err := r.fetchStatus(ctx, store.Peer)
			if err != nil {
				answeredRoster, intactBelow = protocol.Hash{}, 0
			} else if status.InstanceID == r.config.InstanceID {
				listedName = store.Name
			}
			if intactBelow > 0 {
				intactBelow = min(intactBelow, r.queryRound(ctx, store.Peer, intactBelowPrefix+l.key.String()))
			}
		}
		r.accessQueue(func(q *queue) {
			r.listedName, q.siblingsIntactBelow, isStarting = listedName, intactBelow, q.isStarting
		})
	}
}

func (r *Repairer) fetchStatus(ctx context.Context, store peers.Peer) (status httpapi.Status, _ error) {
	if !r.config.Peers.IsLive(store) {
		return status, fmt.Errorf("store %q of depot %d is unreachable", store.Name, store.DepotIndex)
	}
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	request := httpclient.Request{Path: httpapi.PathStatus}
	body, err := r.config.Peers.Fetch(ctx, store, peers.Control, request, httpapi.MaxProofSize)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}
