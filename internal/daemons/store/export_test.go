package store

import (
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
)

// BuildRouteGroups gives the external tests the handlers of s.
func (s *Store) BuildRouteGroups() []server.RouteGroup { return s.buildRouteGroups() }

// GetPeers gives the external tests the peer pool of s.
func (s *Store) GetPeers() *peers.Pool { return s.peers }
