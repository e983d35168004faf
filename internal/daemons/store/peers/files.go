package peers

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// File is content that stores serve in segments. Its hash and size are trusted.
type File struct {
	Path string
	Hash protocol.Hash
	Size int
	// Stores may have the file, and those of PreferredDepots probably do.
	Stores          []Peer
	PreferredDepots protocol.DepotSet
	// OtherCount is the number of files that the caller downloads at the same time.
	OtherCount int
}

// Observer counts downloads and their faults. Its methods are called concurrently.
type Observer interface {
	RecordDownload(size int)
	RecordMisbehavior(depotIndex int, reason string)
}

// FetchFile returns the verified content of file, which it downloads from all depots at once.
func (p *Pool) FetchFile(ctx context.Context, file *File, observer Observer) ([]byte, error) {
	striped := hedge.StripedFile[[]Peer]{
		Hash: file.Hash, Size: file.Size, Sources: p.groupByDepot(file.Stores, file.PreferredDepots),
		RequestsPerSource: (stripesPerDepot + file.OtherCount) / (1 + file.OtherCount),
		ReadFrames: func(ctx context.Context, stores []Peer, query string, frames []byte) (err error) {
			ctx, cancel := context.WithTimeout(ctx, stripeTimeout)
			defer cancel()
			for _, store := range stores {
				if err = p.readFrames(ctx, store, file.Path+query, frames, observer); err == nil {
					break
				}
			}
			return err
		},
		OnCorruption: func(stores []Peer, err error) { observer.RecordMisbehavior(stores[0].DepotIndex, err.Error()) },
	}
	content := make([]byte, file.Size)
	if err := striped.Download(ctx, func(segment []byte, offset int64) error {
		copy(content[offset:], segment)
		return nil
	}); err != nil {
		return nil, err
	}
	return content, nil
}

// groupByDepot returns the other stores among stores by depot, so that many stores gain a hostile
// depot nothing. The order is random, except that live stores and preferredDepots come first.
func (p *Pool) groupByDepot(stores []Peer, preferredDepots protocol.DepotSet) (groups [][]Peer) {
	stores, ranks := slices.DeleteFunc(slices.Clone(stores), p.IsSelf), map[Peer]int{}
	for _, store := range stores {
		if !p.IsLive(store) {
			ranks[store] = 2
		} else if !preferredDepots.Contains(store.DepotIndex) {
			ranks[store] = 1
		}
	}
	rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
	slices.SortStableFunc(stores, func(a, b Peer) int { return ranks[a] - ranks[b] })
	for _, store := range stores {
		if index := slices.IndexFunc(groups, func(group []Peer) bool { return group[0].Key == store.Key }); index >= 0 {
			groups[index] = append(groups[index], store)
		} else {
			groups = append(groups, []Peer{store})
		}
	}
	return groups
}

func (p *Pool) readFrames(ctx context.Context, store Peer, path string, frames []byte, observer Observer) error {
	response, err := p.Send(ctx, store, Bulk, transport.Request{Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	size, err := io.ReadFull(response.Body, frames)
	observer.RecordDownload(size)
	return err
}
