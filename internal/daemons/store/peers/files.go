package peers

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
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

// DownloadFile writes the verified content of file to output. It downloads from all depots at once.
func (p *Pool) DownloadFile(ctx context.Context, file *File, observer Observer, output io.WriterAt) error {
	striped := hedge.StripedFile[[]Peer]{
		Hash: file.Hash, Size: file.Size, Sources: p.groupByDepot(file.Stores, file.PreferredDepots),
		RequestsPerSource: (stripesPerDepot + file.OtherCount) / (1 + file.OtherCount),
		ReadFrames: func(ctx context.Context, stores []Peer, query string, frames []byte) (err error) {
			ctx, cancel := context.WithTimeout(ctx, stripeTimeout*time.Duration(hedge.GetPieceScale(file.Size)))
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
	return striped.Download(ctx, func(segment []byte, offset int64) error {
		_, err := output.WriteAt(segment, offset)
		return err
	})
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
	response, err := p.Send(ctx, store, Bulk, httpclient.Request{Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	size, err := io.ReadFull(response.Body, frames)
	observer.RecordDownload(size)
	return err
}
