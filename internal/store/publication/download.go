package publication

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// remoteFile describes content whose hash and size are trusted.
type remoteFile struct {
	path string
	hash protocol.Hash
	size int
}

// downloadFile returns the verified content of file from one of stores. It prefers this
// depot, then the live depots among preferredDepots, and otherwise chooses at random. The
// stores of a depot are tried in turn, so that a faulty depot occupies one attempt.
func (p *Publisher) downloadFile(ctx context.Context, file remoteFile, stores []peers.Peer, preferredDepots protocol.DepotSet) ([]byte, error) {
	self, _ := p.config.Peers.GetSelf()
	var storesByDepot [protocol.DepotCount][]peers.Peer
	for _, index := range rand.Perm(len(stores)) {
		if store := stores[index]; !p.config.Peers.IsSelf(store) {
			storesByDepot[store.DepotIndex] = append(storesByDepot[store.DepotIndex], store)
		}
	}
	liveDepots := p.config.Peers.GetLiveDepots()
	getRank := func(depotIndex int) int {
		switch {
		case !liveDepots.Contains(depotIndex):
			return 3
		case !preferredDepots.Contains(depotIndex):
			return 2
		case depotIndex != self.DepotIndex:
			return 1
		default:
			return 0
		}
	}
	depotIndexes := rand.Perm(protocol.DepotCount)
	slices.SortStableFunc(depotIndexes, func(a, b int) int { return getRank(a) - getRank(b) })

	var attempts []attempt[[]byte]
	for _, depotIndex := range depotIndexes {
		if depotStores := storesByDepot[depotIndex]; len(depotStores) > 0 {
			attempts = append(attempts, func(ctx context.Context) (data []byte, err error) {
				for _, store := range depotStores {
					if data, err = p.downloadFromStore(ctx, file, store); err == nil {
						break
					}
				}
				return data, err
			})
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return runHedged(ctx, p.downloads.startHedgeTimer(ctx, file.size), attempts...)
}

// downloadMeter counts the bytes of all downloads. It is safe for concurrent use.
type downloadMeter struct{ size atomic.Int64 }

func (m *downloadMeter) Write(data []byte) (int, error) {
	m.size.Add(int64(len(data)))
	return len(data), nil
}

// startHedgeTimer returns a timer that fires when a download of size bytes is overdue and the
// downloads together leave the link idle. On a busy link, more sources would only repeat bytes.
func (m *downloadMeter) startHedgeTimer(ctx context.Context, size int) <-chan time.Time {
	timer := make(chan time.Time)
	go func() {
		delay := minHedgeDelay + computeTransferTime(size, hedgeBytesPerSecond)
		for previousSize := m.size.Load(); notify.WaitForDuration(ctx, delay) == nil; previousSize, delay = m.size.Load(), minHedgeDelay {
			if computeTransferTime(int(m.size.Load()-previousSize), busyBytesPerSecond) < delay {
				close(timer)
				return
			}
		}
	}()
	return timer
}

func computeTransferTime(size, bytesPerSecond int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(bytesPerSecond)
}

func (p *Publisher) downloadFromStore(ctx context.Context, file remoteFile, store peers.Peer) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, minDownloadTimeout+computeTransferTime(file.size, minBytesPerSecond))
	defer cancel()
	response, err := p.config.Peers.Do(ctx, store, peers.Bulk, http.MethodGet, file.path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data := make([]byte, file.size)
	size, err := io.ReadFull(io.TeeReader(response.Body, &p.downloads), data)
	p.metrics.downloadedBytes.Add(float64(size))
	if err != nil {
		return nil, fmt.Errorf("read %s from depot %d: %w", file.path, store.DepotIndex, err)
	}
	if actual := protocol.HashBytes(data); actual != file.hash {
		p.recordMisbehavior(store.DepotIndex, "download has the wrong hash")
		return nil, protocol.Errorf(protocol.CodeHashMismatch, "%s from depot %d has hash %s, expected %s",
			file.path, store.DepotIndex, actual, file.hash)
	}
	return data, nil
}
