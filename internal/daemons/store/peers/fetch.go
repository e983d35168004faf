package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// PathBlobPrefix is followed by a round and a blob name. GET returns the store's own copy
// of that blob, also in the open round, or protocol.CodeNotFound.
const PathBlobPrefix = httpapi.PathPeerPrefix + "blobs/"

// FormatBlobPath returns the peer path of the blob of key.
func FormatBlobPath(key blobfiles.Key) string {
	return fmt.Sprintf("%s%d/%s", PathBlobPrefix, key.Round, key.FormatName())
}

// FetchBlob fills buffer, whose length is the blob size, with the verified blob of key
// from another store. It asks the responsible stores of holders first and then all others,
// moving on when one fails or is late. If none has the blob, the error has code
// protocol.CodeNotYetAvailable.
func (p *Pool) FetchBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, buffer []byte) error {
	return p.FetchBlobWithin(ctx, key, holders, buffer, fetchTargetDuration)
}

// FetchBlobWithin is FetchBlob, and keeps a source that sends the blob within targetDuration.
func (p *Pool) FetchBlobWithin(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, buffer []byte,
	targetDuration time.Duration,
) error {
	sources, lastErr := p.rankSources(key, holders), errors.New("the roster has no other store")
	err := hedge.Run(ctx, hedge.Plan[Peer]{
		Race:    flow.NewRace(p.GetCommittee(), flow.RaceConfig{HedgeDelay: fetchHedgeDelay, TargetDuration: targetDuration}),
		Sources: sources, GetGroup: func(peer Peer) int { return peer.DepotIndex },
		Try: func(ctx context.Context, peer Peer, attempt *hedge.Attempt) error {
			return p.balancer.RunRequest(peer, func() error { return p.downloadBlob(ctx, peer, key, buffer, attempt) })
		},
		OnFailure: func(_ Peer, _ int, err error) (time.Duration, bool) {
			lastErr = err
			return fetchRetryDelay, false
		},
	})
	if err == nil || ctx.Err() != nil {
		return err
	}
	return protocol.Errorf(protocol.CodeNotYetAvailable, "no store returned the blob of unit %s in round %d; last error: %v", key.Unit, key.Round, lastErr)
}

func (p *Pool) downloadBlob(ctx context.Context, peer Peer, key blobfiles.Key, buffer []byte, attempt *hedge.Attempt) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout+time.Duration(len(buffer)/minFetchBytesPerSecond)*time.Second)
	defer cancel()
	response, err := p.Send(ctx, peer, Bulk, httpclient.Request{Path: FormatBlobPath(key)})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := attempt.Activate(len(buffer)); err != nil {
		return err
	}
	if _, err := io.ReadFull(io.TeeReader(response.Body, attempt), buffer); err != nil {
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
func (p *Pool) rankSources(key blobfiles.Key, holders protocol.DepotSet) []Peer {
	var sources []Peer
	tiers := map[Peer]int{}
	for _, depotIndex := range p.GetCommittee().ListShuffled() {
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
			sources = append(sources, peer)
		}
	}
	for _, peer := range p.ListFormerStores() {
		tiers[peer], sources = tierFormer, append(sources, peer)
	}
	p.balancer.SortSources(sources)
	slices.SortStableFunc(sources, func(a, b Peer) int { return cmp.Compare(tiers[a], tiers[b]) })
	return sources
}
