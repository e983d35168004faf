package repair

import (
	"context"
	"encoding/json"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// watchListedName finds out whether the roster lists this store under another name. The store would
// then take uploads, but not hold the blobs that the roster assigns to its address.
func (r *Repairer) watchListedName(ctx context.Context) {
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, nameCheckInterval) {
		r.listedName.Store(r.findListedName(ctx))
	}
}

// findListedName returns nil if the roster lists this store under its configured name, or not at all, as before
// its proposal and after its removal. A store does not know its public address, so it asks each one of its depot.
func (r *Repairer) findListedName(ctx context.Context) *string {
	self, isMember := r.config.Peers.GetSelf()
	if !isMember {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	for _, store := range r.config.Peers.ListStores(self.DepotIndex) {
		var status httpapi.Status
		if store.Name == self.Name || !r.config.Peers.IsLive(store) {
			continue
		}
		body, err := r.config.Peers.Fetch(ctx, store, peers.Control, transport.Request{Path: httpapi.PathStatus}, httpapi.MaxProofSize)
		if err == nil && json.Unmarshal(body, &status) == nil && status.InstanceID == r.config.InstanceID {
			return &store.Name
		}
	}
	return nil
}
