package repair

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// fetchContent stores a verified and durable copy from another store, unless content has expired. A corrupt replica
// stays until then, because the read error may be transient. Unless isUrgent, the download yields to the open round.
func (r *Repairer) fetchContent(ctx context.Context, content item, isUrgent bool) error {
	// Neighboring rounds share model files, and a handover may fetch the blob of a job.
	_, err, _ := r.fetches.Do(fmt.Sprint(content.contentID), func() (any, error) {
		if err := r.checkFetch(content); err != nil || r.hasExpired(content) {
			return nil, err
		}
		if err := waitForRate(ctx, r.downloadLimiter, content.size); err != nil {
			return nil, err
		} else if !isUrgent {
			r.yieldToRound(ctx)
		}
		if content.isBlob() {
			return nil, r.fetchBlob(ctx, content)
		}
		return nil, r.fetchModelFile(ctx, content)
	})
	return err
}

// checkFetch fails if the disk has no space for content, or if the model syncer fetches it.
func (r *Repairer) checkFetch(content item) error {
	if content.isBlob() {
		return r.config.Blobs.CheckSpace(content.size)
	}
	if r.isFetchedBySyncer(content.modelFile) {
		r.config.Models.AnnounceChange() // The syncer does not notice a deletion by another program.
		return fmt.Errorf("model file %s has not been fetched or computed yet", content.modelFile)
	}
	// An earlier model must not take the space of the next one.
	return r.config.Models.CheckSpace(uint64(content.size) + localledger.GetNextModelSize(r.config.Ledger.GetSnapshot()))
}

func (r *Repairer) fetchModelFile(ctx context.Context, file item) error {
	if r.config.Models.HasFile(file.modelFile) {
		return nil
	}
	if err := r.runUntilExpiry(ctx, file, func(ctx context.Context) error {
		return r.config.ModelSyncer.FetchModelFile(ctx, file.getModelFile(), r.config.Peers.GetCommittee().GetMembers())
	}); err != nil {
		return err
	}
	r.metrics.restoredModels.Inc()
	return r.deleteModelFileIfExpired(file.modelFile) // The deletion may have passed it during the download.
}

func (r *Repairer) fetchBlob(ctx context.Context, blob item) error {
	buffer := make([]byte, blob.size)
	if r.config.Blobs.ReadBlob(blob.blob, buffer) == nil {
		return r.config.Blobs.SyncBlob(blob.blob)
	}
	if err := r.downloadBlob(ctx, blob, blob.attesters, buffer); err != nil {
		return err
	}
	if err := r.config.Blobs.PutBlob(blob.blob, buffer); err != nil {
		return err
	}
	if r.metrics.restoredBlobs.Inc(); !r.hasExpired(blob) {
		return nil
	}
	deletable, _ := r.getDeletableRetention() // The deletion may have passed the round during the download.
	return r.pruneRound(blob.blob.Round, deletable)
}

func (r *Repairer) downloadBlob(ctx context.Context, blob item, holders protocol.DepotSet, buffer []byte) error {
	return r.runUntilExpiry(ctx, blob, func(ctx context.Context) error {
		return r.config.Peers.FetchBlobWithin(ctx, blob.blob, holders, buffer, getTransferTimeout(blob.size))
	})
}

func getTransferTimeout(size int) time.Duration {
	return probeTimeout + time.Duration(size/minProbeBytesPerSecond)*time.Second
}

// runUntilExpiry cancels download once content has expired. The honest stores then lack it, and the silent
// stores of one depot would each hold the download for a timeout.
func (r *Repairer) runUntilExpiry(ctx context.Context, content item, download func(context.Context) error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for notify.WaitForDuration(ctx, expiryInterval) == nil {
			if r.hasExpired(content) {
				cancel()
			}
		}
	})
	return download(ctx)
}

// verifyBlob reads the local replica into buffer, after which the inventory omits a corrupt one.
func (r *Repairer) verifyBlob(blob item, buffer []byte) error {
	wasCorrupt, err := r.config.Blobs.IsCorrupt(blob.blob), r.config.Blobs.ReadBlob(blob.blob, buffer)
	if err != nil && !wasCorrupt && !errors.Is(err, fs.ErrNotExist) && !vfs.IsResourceError(err) {
		r.metrics.corruptBlobs.Inc()
		r.config.Logger.Warn("replacing a corrupt blob", "round", blob.blob.Round, "unit", blob.blob.Unit, "error", err)
	}
	return err
}
