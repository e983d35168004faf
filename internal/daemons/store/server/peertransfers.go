package server

import (
	"net/http"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// peerTransferLimiter bounds the concurrent requests of each depot. The zero value is ready.
type peerTransferLimiter struct {
	activeCounts [protocol.MaxDepotCount]atomic.Int32
}

func (l *peerTransferLimiter) limitHandler(handler httpserver.HandlerFunc) httpserver.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		activeCount := &l.activeCounts[peers.GetCallerDepot(request.Context())]
		defer activeCount.Add(-1)
		if activeCount.Add(1) > maxTransfersPerDepot {
			return protocol.Errorf(protocol.CodeRateLimited, "depot has more than %d concurrent transfers", maxTransfersPerDepot)
		}
		return handler(writer, request)
	}
}
