package publication

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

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
	return runHedged(ctx, minHedgeDelay+computeTransferTime(file.size, hedgeBytesPerSecond), attempts...)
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
	size, err := io.ReadFull(response.Body, data)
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
