// Package peers connects a store to the other stores of the current roster. It keeps
// separate connection pools for bulk and control traffic, tracks which stores are live and
// how fast they are, measures the queueing delay of the own link, and fetches blobs from
// their holders.
//
// Liveness and speed only order the choices of a caller. A hostile store controls both,
// so no result may depend on them.
//
// A Pool is safe for concurrent use.
package peers

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Peer is one store of the roster.
type Peer struct {
	DepotIndex    int
	Name, Address string
	Key           protocol.PublicKey
}

// GetOwner implements hedge.OwnedSource.
func (p Peer) GetOwner() any { return p.Key }

// GetTarget returns the pinned target of p.
func (p Peer) GetTarget() transport.Target { return transport.NewPinnedTarget(p.Address, p.Key) }

// Class selects a connection pool.
type Class int

// Classes of requests.
const (
	// Control is for small requests, which must not wait for a transfer.
	Control Class = iota
	// Bulk is for blobs, sums and models.
	Bulk
)

// Options configures a Pool.
type Options struct {
	// Key is the store key of the own depot, and Name the name of this store within it.
	Key  *protocol.PrivateKey
	Name string
	// GetRoster returns the current roster. It is called often.
	GetRoster func() *protocol.Roster
	// GetPeerRoster, which may be nil, adds a joining depot. It may fetch models before it is a member.
	GetPeerRoster func() *protocol.Roster
	// ListFormerStores returns the stores that earlier rosters listed, without names. It may be nil.
	ListFormerStores func() []Peer
	Stack            transport.Stack
	Logger           *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
}

// Pool holds the connections to the other stores and what is known about them.
type Pool struct {
	options Options
	clients [Bulk + 1]*httpclient.Client
	// probeClient is separate, so that exhausted pools do not make a store appear down.
	probeClient *httpclient.Client
	isLiveGauge *prometheus.GaugeVec
	balancer    hedge.Balancer[Peer]
	activity    activity
	// livenessChanges announces each store that goes down.
	livenessChanges notify.Signal

	mutex  sync.Mutex
	states map[Peer]*peerState
}

// NewPool returns a pool in which every store counts as live until Run has probed it.
func NewPool(options Options) *Pool {
	newClient := func(maxConnections int, timeout time.Duration) *httpclient.Client {
		return httpclient.New(options.Stack, httpclient.Options{
			Key: options.Key, MaxConnectionsPerHost: maxConnections, StallTimeout: timeout,
		})
	}
	return &Pool{
		options: options,
		clients: [...]*httpclient.Client{
			Control: newClient(maxControlConnections, stallTimeout),
			Bulk:    newClient(maxBulkConnections, stallTimeout),
		},
		probeClient: newClient(1, probeTimeout),
		isLiveGauge: promauto.With(options.Registerer).NewGaugeVec(prometheus.GaugeOpts{
			Name: "fedledger_store_peer_live", Help: "1 if the last probe of another store succeeded.",
		}, []string{"depot", "store"}),
		states: map[Peer]*peerState{},
	}
}

// GetSelf returns this store. isMember is false while the roster lacks its key. The
// address is empty while the roster lacks its name.
func (p *Pool) GetSelf() (self Peer, isMember bool) {
	roster := p.options.GetRoster()
	self = Peer{Name: p.options.Name, Key: p.options.Key.GetPublicKey()}
	self.DepotIndex, isMember = roster.GetStoreKeys().FindDepot(self.Key)
	if !isMember {
		return self, false
	}
	for _, store := range roster[self.DepotIndex].Endpoints.Stores {
		if store.Name == self.Name {
			self.Address = store.Address
		}
	}
	return self, true
}

// GetCommittee returns the committee of the current roster.
func (p *Pool) GetCommittee() protocol.Committee { return p.options.GetRoster().GetCommittee() }

// IsSelf reports whether peer is this store.
func (p *Pool) IsSelf(peer Peer) bool {
	return peer.Name == p.options.Name && peer.Key == p.options.Key.GetPublicKey()
}

// ListStores returns the stores of a depot in roster order, including this one.
func (p *Pool) ListStores(depotIndex int) []Peer {
	depot := &p.options.GetRoster()[depotIndex]
	return ConvertStores(depotIndex, depot, depot.Endpoints.Stores)
}

// ListAllStores returns the stores of all depots, including this one.
func (p *Pool) ListAllStores() []Peer { return ConvertRoster(p.options.GetRoster()) }

// ConvertRoster returns the stores of all depots of roster as peers.
func ConvertRoster(roster *protocol.Roster) (stores []Peer) {
	for depotIndex := range roster.All() {
		depot := &roster[depotIndex]
		stores = append(stores, ConvertStores(depotIndex, depot, depot.Endpoints.Stores)...)
	}
	return stores
}

// RankStores returns the stores of a depot in rendezvous order, live stores first. The
// first is responsible for the update of unit in round.
func (p *Pool) RankStores(depotIndex int, round uint64, unit protocol.PublicKey) []Peer {
	roster := p.options.GetRoster()
	var liveStores, downStores []Peer
	for _, peer := range ConvertStores(depotIndex, &roster[depotIndex], roster.RankStores(depotIndex, round, unit)) {
		if p.IsLive(peer) {
			liveStores = append(liveStores, peer)
		} else {
			downStores = append(downStores, peer)
		}
	}
	return append(liveStores, downStores...)
}

// SelectHolder returns the first of RankStores that is live and has disk space, or else the first. A store
// that gets replicas is probed once per liveProbeInterval.
func (p *Pool) SelectHolder(depotIndex int, round uint64, unit protocol.PublicKey) Peer {
	stores := p.RankStores(depotIndex, round, unit)
	isUsable := func(peer Peer) bool { return p.IsLive(peer) && !p.IsDiskFull(peer) }
	holder := stores[max(slices.IndexFunc(stores, isUsable), 0)]
	p.triggerProbe(holder, liveProbeInterval)
	return holder
}

// ListNeighbors returns the siblings of this store, and one store of each other depot. That is the same while it is
// live, and differs among the siblings.
func (p *Pool) ListNeighbors() (stores []Peer) {
	self, _ := p.GetSelf()
	key := protocol.PublicKey(protocol.HashValue([]any{self.Key, self.Name}))
	for depotIndex := range p.GetCommittee().All() {
		if depotIndex == self.DepotIndex {
			stores = append(stores, slices.DeleteFunc(p.ListStores(depotIndex), p.IsSelf)...)
		} else if ranked := p.RankStores(depotIndex, 0, key); len(ranked) > 0 {
			stores = append(stores, ranked[0])
		}
	}
	return stores
}

// ConvertStores returns stores, which belong to depot, as peers.
func ConvertStores(depotIndex int, depot *protocol.Depot, stores []protocol.Store) []Peer {
	converted := make([]Peer, len(stores))
	for storeIndex, store := range stores {
		converted[storeIndex] = Peer{DepotIndex: depotIndex, Name: store.Name, Address: store.Address, Key: depot.StoreKey}
	}
	return converted
}

// GetLiveDepots returns the depots that have a live store.
func (p *Pool) GetLiveDepots() protocol.DepotSet {
	var depots protocol.DepotSet
	for depotIndex := range p.GetCommittee().All() {
		if slices.ContainsFunc(p.ListStores(depotIndex), p.IsLive) {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}

// Send is httpclient.Client.Send to peer, over mutual TLS.
func (p *Pool) Send(ctx context.Context, peer Peer, class Class, request httpclient.Request) (*http.Response, error) {
	response, err := p.clients[class].Send(ctx, peer.GetTarget(), request)
	p.recordResult(ctx, peer, err)
	return response, err
}

// OpenStream is httpclient.Client.OpenStream to peer, over mutual TLS.
func (p *Pool) OpenStream(ctx context.Context, peer Peer, path string) (io.ReadWriteCloser, error) {
	stream, err := p.clients[Bulk].OpenStream(ctx, peer.GetTarget(), path)
	p.recordResult(ctx, peer, err)
	return stream, err
}

func (p *Pool) recordResult(ctx context.Context, peer Peer, err error) {
	if _, isResponse := errors.AsType[*httpclient.ResponseError](err); err != nil && ctx.Err() == nil && !isResponse {
		p.recordUnreachableStore(peer)
	}
}

// Fetch is Send followed by reading a response body of at most maxSize bytes.
func (p *Pool) Fetch(ctx context.Context, peer Peer, class Class, request httpclient.Request, maxSize int) ([]byte, error) {
	response, err := p.Send(ctx, peer, class, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return httpclient.ReadLimited(response.Body, maxSize)
}
