package server

import (
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// SampledUnits decides which downloads belong to the open round. It is safe for concurrent use.
type SampledUnits struct {
	// StoreKey is the key to which an authorization must be bound.
	StoreKey protocol.PublicKey

	mutex sync.Mutex
	// downloadCounts holds the accepted downloads of each unit in round.
	round          uint64
	downloadCounts map[protocol.PublicKey]int
}

// AcceptDownload reports whether request gets flow.ClassDownload, and then protects its connection.
func (s *SampledUnits) AcceptDownload(snapshot *chain.Snapshot, request *http.Request) bool {
	authorization, err := httpapi.ParseHeaderValue[protocol.DownloadAuthorization](httpapi.HeaderSampledUnit, request.Header.Get(httpapi.HeaderSampledUnit))
	if err != nil {
		return false
	}
	expected := protocol.Envelope{Round: authorization.Round, Unit: authorization.Unit, BaseModel: snapshot.State.Round.BaseModel.Model}
	if snapshot.CheckEnvelope(&expected) != nil || !authorization.IsValid(snapshot.NetworkID, s.StoreKey) {
		return false
	}
	transport.ProtectConnection(request, authorization.Unit)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.round < authorization.Round {
		s.round, s.downloadCounts = authorization.Round, map[protocol.PublicKey]int{}
	}
	s.downloadCounts[authorization.Unit]++
	return s.downloadCounts[authorization.Unit] <= maxDownloadsPerUnit
}
