package runningsums

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// BlobSource reads committed blobs from the disk, or else from their holders.
type BlobSource struct {
	Blobs *blobfiles.Store
	Peers *peers.Pool
	// OnDamagedBlob reports a blob whose local replica is unreadable. It does not block.
	OnDamagedBlob func(blobfiles.Key)
	Observer      peers.Observer
	Logger        *slog.Logger
}

// readLocalBlob fills blob with the verified content of key.
func (s *BlobSource) readLocalBlob(key blobfiles.Key, blob []byte) error {
	err := s.Blobs.ReadBlob(key, blob)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !vfs.IsResourceError(err) {
		s.Logger.Warn("committed blob is unreadable", "round", key.Round, "unit", key.Unit, "error", err)
		s.OnDamagedBlob(key)
	}
	return err
}

// readBlob fetches a blob whose local replica is missing or damaged.
func (s *BlobSource) readBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, blob []byte) error {
	if err := s.readLocalBlob(key, blob); err == nil || vfs.IsResourceError(err) {
		return err
	}
	if err := s.Peers.FetchBlob(ctx, key, holders, blob); err != nil {
		return err
	}
	s.Observer.RecordDownload(len(blob))
	return nil
}

// ReadBlobs passes the blobs of updates, which manifest lists, to add, one at a time and in buffers that it
// reuses. It fetches the blobs that are not local, and repeats a failed fetch until ctx ends.
func (s *BlobSource) ReadBlobs(ctx context.Context, config *protocol.Config, manifest *protocol.Manifest,
	updates []protocol.CommittedUpdate, add func(summand protocol.Summand, blobs ...[]byte) error,
) error {
	queue := make(chan *protocol.CommittedUpdate, len(updates))
	for index := range updates {
		queue <- &updates[index]
	}
	close(queue)
	var addMutex sync.Mutex
	addBlob := func(update *protocol.CommittedUpdate, blob []byte) error {
		key := blobfiles.NewUpdateKey(manifest.Round, update)
		if err := hedge.RetryUntilSuccess(ctx, s.Logger, "read blob", func() error { return s.readBlob(ctx, key, update.Holders, blob) }); err != nil {
			return err
		}
		addMutex.Lock()
		defer addMutex.Unlock()
		return errors.Join(ctx.Err(), add(config.ComputeSummand(manifest.Round, manifest.BaseModel.Model, update), blob))
	}
	var workers errgroup.Group
	for range min(len(updates), maxBlobReadsPerSum) {
		workers.Go(func() error {
			blob := make([]byte, config.Schema.GetBlobSize())
			for update := range queue {
				if err := addBlob(update, blob); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
