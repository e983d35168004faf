package store

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// forwardedPrefixes covers what a client reads to verify a head and to learn its roster.
var forwardedPrefixes = []string{httpapi.PathHead, "/v1/consistency/", "/v1/transitions/", "/v1/summaries/", "/v1/objects/"}

// forwardingRoutes lets a removed store without space for the ledger answer from its successor. It cannot serve the
// block that names the successor, so clients that know only such stores would never find the current ones.
type forwardingRoutes struct {
	store  *Store
	routes server.RouteGroup
	mux    httpserver.Mux
}

func (f forwardingRoutes) RegisterRoutes(mux httpserver.Mux) {
	f.mux = mux
	f.routes.RegisterRoutes(f)
}

func (f forwardingRoutes) Handle(pattern string, class flow.Class, handler httpserver.HandlerFunc) {
	if !slices.ContainsFunc(forwardedPrefixes, func(prefix string) bool { return strings.HasPrefix(pattern, "GET "+prefix) }) {
		f.mux.Handle(pattern, class, handler)
		return
	}
	f.mux.Handle(pattern, class, func(writer http.ResponseWriter, request *http.Request) error {
		if successor, isFound := f.store.findSuccessor(request); isFound && f.store.forwardRequest(writer, request, successor) == nil {
			return nil
		}
		return handler(writer, request)
	})
}

// findSuccessor finds none for the request of a store, which could otherwise be forwarded in a cycle.
func (s *Store) findSuccessor(request *http.Request) (successor peers.Peer, isFound bool) {
	if s.ledger.GetUnstoredLedger() == nil {
		return successor, false
	}
	if key, hasKey := httpserver.GetPeerKey(request); hasKey && s.peers.IsStoreKey(key) {
		return successor, false
	}
	self, isMember := s.peers.GetSelf()
	stored := peers.ConvertRoster(s.ledger.GetSnapshot().Roster)
	if index := slices.IndexFunc(stored, s.peers.IsSelf); index >= 0 { // A successor may have this name, or another key.
		self = stored[index]
	}
	if self.DepotIndex < 0 || slices.Contains(s.peers.ListStores(self.DepotIndex), self) {
		return successor, false
	}
	stores := s.peers.ListStores(self.DepotIndex)
	if len(stores) == 0 { // The depot is removed.
		stores = s.peers.ListAllStores()
	}
	if !isMember { // All stores refuse the probes of a retired key.
		return stores[rand.IntN(len(stores))], true
	}
	stores = slices.DeleteFunc(stores, func(store peers.Peer) bool { return !s.peers.IsLive(store) })
	if len(stores) == 0 {
		return successor, false
	}
	return stores[max(slices.IndexFunc(stores, func(store peers.Peer) bool { return !s.peers.IsDiskFull(store) }), 0)], true
}

// forwardRequest writes nothing if it fails. A long poll does not wait, so that it holds no connection to successor.
func (s *Store) forwardRequest(writer http.ResponseWriter, request *http.Request, successor peers.Peer) error {
	ctx, cancel := context.WithTimeout(request.Context(), forwardingTimeout)
	defer cancel()
	query := request.URL.Query()
	query.Del(httpapi.QueryAfterRound)
	response, err := s.peers.Send(ctx, successor, peers.Bulk, httpclient.Request{Path: request.URL.EscapedPath() + "?" + query.Encode()})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := httpclient.ReadLimited(response.Body, maxForwardedSize)
	if err != nil {
		return err
	}
	if extension := response.Header.Get(httpapi.HeaderHeadExtension); extension != "" {
		writer.Header().Set(httpapi.HeaderHeadExtension, extension)
	}
	defer httpserver.TrackResponseBuffer(request, body)()
	httpserver.WriteBody(writer, httpapi.ContentTypeCBOR, httpserver.CacheNever, body)
	return nil
}
