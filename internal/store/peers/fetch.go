package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// PathBlobPrefix is followed by a round and a blob name. GET returns the store's own copy
// of that blob, also in the open round, or protocol.CodeNotFound.
const PathBlobPrefix = httpapi.PathPeerPrefix + "blobs/"

// FormatBlobPath returns the peer path of the blob of key.
func FormatBlobPath(key blobfiles.Key) string {
	return fmt.Sprintf("%s%d/%s", PathBlobPrefix, key.Round, key.FormatName())
}

type fetchAttempt struct {
	Peer
	isRetry bool
}

type fetchResult struct {
	attempt fetchAttempt
	buffer  []byte
	err     error
}

// FetchBlob fills buffer, whose length is the blob size, with the verified blob of key
// from another store. It asks the responsible stores of holders first and then all others,
// moving on when one fails or is late. If none has the blob, the error has code
// protocol.CodeNotYetAvailable.
func (p *Pool) FetchBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, buffer []byte) error {
	data, err := p.fetchWithHedging(ctx, key, p.rankSources(key, holders, len(buffer)), buffer)
	if err == nil && &data[0] != &buffer[0] {
		copy(buffer, data)
	}
	return err
}

// fetchWithHedging returns the buffer of the first successful request, after all other
// requests have ended. It allocates a further buffer only for a concurrent request. A depot
// has one request at a time, so that two hostile depots cannot occupy all with their stores.
// While it waits for slow stores it retries those that failed, until each has failed once.
func (p *Pool) fetchWithHedging(ctx context.Context, key blobfiles.Key, sources []Peer, buffer []byte) ([]byte, error) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue, retries []fetchAttempt
	for _, source := range sources {
		queue = append(queue, fetchAttempt{Peer: source})
	}
	results := make(chan fetchResult, maxConcurrentFetches)
	size, activeDepots, lastErr := len(buffer), protocol.DepotSet(0), errors.New("the roster has no other store")
	for remainingCount := len(sources); remainingCount > 0; {
		var hedgeTimeout, retryTimeout <-chan time.Time
		index := slices.IndexFunc(queue, func(attempt fetchAttempt) bool { return !activeDepots.Contains(attempt.DepotIndex) })
		if index < 0 {
			retryTimeout = time.After(fetchRetryDelay)
		} else if activeDepots.Len() < maxConcurrentFetches {
			attempt, target := queue[index], buffer
			if target == nil {
				target = make([]byte, size)
			}
			queue, buffer, activeDepots = slices.Delete(queue, index, index+1), nil, activeDepots.Add(attempt.DepotIndex)
			hedgeTimeout = time.After(max(minFetchHedgeDelay, fetchHedgeFactor*p.EstimateDuration(attempt.Peer, size)))
			requests.Go(func() { results <- fetchResult{attempt, target, p.fetchFromStore(ctx, attempt.Peer, key, target)} })
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-hedgeTimeout:
		case <-retryTimeout:
			queue, retries = append(queue, retries...), nil
		case result := <-results:
			if result.err == nil {
				return result.buffer, nil
			}
			if !result.attempt.isRetry {
				remainingCount--
			}
			retries = append(retries, fetchAttempt{Peer: result.attempt.Peer, isRetry: true})
			buffer, activeDepots, lastErr = result.buffer, activeDepots.Remove(result.attempt.DepotIndex), result.err
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotYetAvailable, "no store returned the blob of unit %s in round %d; last error: %v",
		key.Unit, key.Round, lastErr)
}

// fetchFromStore downloads and verifies one copy, and updates the speed of peer.
func (p *Pool) fetchFromStore(ctx context.Context, peer Peer, key blobfiles.Key, buffer []byte) error {
	startTime := time.Now()
	p.accessState(peer, func(state *peerState) { state.fetchCount++ })
	err := p.downloadBlob(ctx, peer, key, buffer)
	p.accessState(peer, func(state *peerState) {
		state.fetchCount = max(state.fetchCount-1, 0) // A roster change resets the state.
		switch now := time.Now(); {
		case err == nil:
			state.speed.RecordTransfer(now, len(buffer), now.Sub(startTime))
		case protocol.GetErrorCode(err) == protocol.CodeHashMismatch:
			state.speed.RecordLowerBound(now, len(buffer), max(now.Sub(startTime), minFetchHedgeDelay))
		default:
			state.speed.RecordLowerBound(now, len(buffer), now.Sub(startTime))
		}
	})
	return err
}

func (p *Pool) downloadBlob(ctx context.Context, peer Peer, key blobfiles.Key, buffer []byte) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout+time.Duration(len(buffer)/minFetchBytesPerSecond)*time.Second)
	defer cancel()
	response, err := p.Send(ctx, peer, Bulk, transport.Request{Path: FormatBlobPath(key)})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.ReadFull(response.Body, buffer); err != nil {
		return fmt.Errorf("read blob from depot %d: %w", peer.DepotIndex, err)
	}
	return key.CheckHash(protocol.HashBytes(buffer))
}

// Tiers of the sources of a blob, from the most to the least likely to return it.
const (
	tierResponsibleHolder = iota
	tierSiblingHolder
	tierOtherDepot
	tierFormer
	tierDown
)

// rankSources orders all other stores by tier, then by expected duration under their
// current load. Ties are broken at random, which spreads the first requests.
func (p *Pool) rankSources(key blobfiles.Key, holders protocol.DepotSet, size int) []Peer {
	var sources []Peer
	tiers, costs := map[Peer]int{}, map[Peer]time.Duration{}
	for _, depotIndex := range rand.Perm(protocol.DepotCount) {
		for rank, peer := range p.RankStores(depotIndex, key.Round, key.Unit) {
			switch {
			case p.IsSelf(peer):
				continue
			case !p.IsLive(peer):
				tiers[peer] = tierDown
			case !holders.Contains(depotIndex):
				tiers[peer] = tierOtherDepot
			case rank > 0:
				tiers[peer] = tierSiblingHolder
			default:
				tiers[peer] = tierResponsibleHolder
			}
			p.accessState(peer, func(state *peerState) {
				costs[peer] = state.speed.EstimateDuration(time.Now(), size) * time.Duration(1+state.fetchCount)
			})
			sources = append(sources, peer)
		}
	}
	for _, peer := range p.ListFormerStores() {
		tiers[peer], sources = tierFormer, append(sources, peer)
	}
	slices.SortStableFunc(sources, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(tiers[a], tiers[b]), cmp.Compare(costs[a], costs[b]))
	})
	return sources
}
