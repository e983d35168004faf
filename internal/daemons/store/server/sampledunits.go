package server

import (
	"cmp"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// SampledUnits decides which downloads belong to the open round. It is safe for concurrent use.
type SampledUnits struct {
	// StoreKey is the key to which an authorization must be bound.
	StoreKey protocol.PublicKey

	downloads, prefetches downloadCounter
}

// downloadCounter holds the requests of one kind in the latest round.
type downloadCounter struct {
	mutex sync.Mutex
	// downloads holds those of each unit in round.
	round     uint64
	downloads map[protocol.PublicKey]*unitDownloads
}

type unitDownloads struct {
	count int
	// size is the number of bytes that they have sent, or are about to send.
	size atomic.Int64
}

// AcceptDownload reports whether request is a download of the open round. If so, it gives the response to
// writer flow.ClassDownload, and protects its connection.
func (s *SampledUnits) AcceptDownload(snapshot *chain.Snapshot, writer http.ResponseWriter, request *http.Request) bool {
	authorization, err := httpapi.ParseHeaderValue[protocol.DownloadAuthorization](httpapi.HeaderSampledUnit, request.Header.Get(httpapi.HeaderSampledUnit))
	if err != nil {
		return false
	}
	expected := protocol.Envelope{Round: authorization.Round, Unit: authorization.Unit}
	expected.Task, _ = snapshot.FindSampledTask(authorization.Unit) // CheckEnvelope refuses a unit without one.
	expected.BaseModel = snapshot.SelectTask(expected.Task).State.Round.BaseModel.Model
	if snapshot.CheckEnvelope(&expected) != nil || !authorization.IsValid(snapshot.NetworkID, s.StoreKey) {
		return false
	}
	unitSize, requestCount := s.downloads.countRequest(request, authorization.Round, authorization.Unit)
	if requestCount > maxDownloadsPerUnit {
		return false
	}
	setUnitDownload(writer, unitSize)
	return true
}

// countRequest protects the connection of request, and returns the bytes and the requests of unit in round.
func (c *downloadCounter) countRequest(request *http.Request, round uint64, unit protocol.PublicKey,
) (size *atomic.Int64, requestCount int) {
	httpserver.ProtectConnection(request, unit)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.round < round {
		c.round, c.downloads = round, map[protocol.PublicKey]*unitDownloads{}
	}
	downloads := cmp.Or(c.downloads[unit], &unitDownloads{})
	c.downloads[unit] = downloads
	downloads.count++
	return &downloads.size, downloads.count
}
