package repair

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

var errBlobOfFullSibling = errors.New("blob belongs to a full sibling store, and is left to the check of its round")

// ReportDamagedBlob asks for the repair of a blob that was missing or corrupt when it was
// read. It does not block. key need not be trusted: the report is ignored unless the ledger
// assigns that blob to this store and the replica is indeed damaged.
func (r *Repairer) ReportDamagedBlob(key blobfiles.Key) {
	select {
	case r.damagedBlobs <- key:
	default:
	}
}

// ReportMissingModelFile asks for the repair of a retained model file. It does not block.
func (r *Repairer) ReportMissingModelFile(hash protocol.Hash) {
	for _, task := range r.config.Mirror.GetSnapshot().ListTasks() {
		round, isFound, err := r.config.Mirror.GetDB().SelectTask(task.State.Task).GetModelRound(hash)
		if err == nil && isFound && round < task.State.Round.Number {
			r.requestCheck(max(round, 1))
		}
	}
}

// requestCheck does not shorten the retry delay of a round that is known to be incomplete,
// so that requests cannot drive the rate of checks.
func (r *Repairer) requestCheck(round uint64) {
	r.accessProgress(func(state *progress) {
		if state.findIncomplete(round) < 0 {
			state.scheduleCheck(round)
		}
	})
	r.checkRequests.Broadcast()
}

// repairReportedBlobs leaves a blob that it has recently failed to fetch to the checks. Each request
// for a missing blob makes the other holders report it too, so they would otherwise ask each other forever.
func (r *Repairer) repairReportedBlobs(ctx context.Context) {
	retryTimes, _ := lru.New[blobfiles.Key, time.Time](protocol.MaxSampleSize) // Fails only for a size below 1.
	for {
		select {
		case key := <-r.damagedBlobs:
			if retryTime, _ := retryTimes.Get(key); time.Now().Before(retryTime) {
				continue
			}
			switch err := r.restoreBlob(ctx, key, false); {
			case protocol.GetErrorCode(err) == protocol.CodeDiskFull: // It has asked nobody, and a rebuilt sibling awaits it once there is space.
				retryTimes.Add(key, time.Now().Add(maxSiblingRetryInterval))
			case errors.Is(err, errBlobOfFullSibling):
				retryTimes.Add(key, time.Now().Add(maxRetryInterval))
			case err != nil && protocol.GetErrorCode(err) != protocol.CodeNotFound:
				retryTimes.Add(key, time.Now().Add(maxRetryInterval))
				r.logFailure(ctx, "damaged blob was not repaired yet", err, "round", key.Round, "unit", key.Unit)
			}
		case <-ctx.Done():
			return
		}
	}
}

// restoreBlob verifies the local replica of a committed blob, and replaces it if it is
// corrupt. It fetches a missing one if this store is responsible for it and either this
// depot attested it or isHandover is set.
func (r *Repairer) restoreBlob(ctx context.Context, key blobfiles.Key, isHandover bool) error {
	holders, size, err := r.findCommittedBlob(key)
	if err != nil {
		return err
	}
	isAssigned := false
	if layout := r.getPlacement(); layout != nil {
		isHolder := holders.Contains(layout.self.depotIndex)
		isAssigned = layout.isResponsible(key) && (isHandover || isHolder)
		if isHolder && !isHandover && !r.config.Blobs.Has(key) && key.Round < r.config.Mirror.GetSnapshot().State.Round.Number &&
			slices.Contains(r.listFullSiblings(layout), layout.getResponsibleStore(layout.self.depotIndex, key).name) {
			r.requestCheck(key.Round) // The full sibling may be searching for the blob.
			return errBlobOfFullSibling
		}
	}
	if !isAssigned && !r.config.Blobs.Has(key) {
		return nil
	}
	return r.verifyOrFetchBlob(ctx, key, holders, make([]byte, size))
}

// verifyOrFetchBlob keeps a corrupt replica until its replacement is durable: the read error
// may be transient, and the replica may be the last. buffer has the size of the blob.
func (r *Repairer) verifyOrFetchBlob(ctx context.Context, key blobfiles.Key, holders protocol.DepotSet, buffer []byte) error {
	readErr := r.config.Blobs.ReadBlob(key, buffer)
	if readErr == nil || vfs.IsResourceError(readErr) {
		return readErr
	}
	isMissing := errors.Is(readErr, fs.ErrNotExist)
	if !isMissing {
		r.metrics.corruptBlobs.Inc()
		r.config.Logger.Warn("replacing a corrupt blob", "round", key.Round, "unit", key.Unit, "error", readErr)
	}
	err := r.fetchBlob(ctx, key, holders, len(buffer))
	if isMissing || err != nil { // A blob is seldom lost alone, and a failed repair must show in the status.
		r.openRound.invalidate()
		if key.Round < r.config.Mirror.GetSnapshot().State.Round.Number {
			r.requestCheck(key.Round)
		}
	}
	return err
}

// findCertificate fails with protocol.CodeNotFound unless key is on the ledger.
func (r *Repairer) findCertificate(key blobfiles.Key) (*protocol.AvailabilityCertificate, error) {
	db := r.config.Mirror.GetDB()
	location, err := db.FindUpdate(key.Round, key.Unit)
	if err != nil {
		return nil, err
	}
	certificate, err := db.GetUpdateCertificate(location)
	if err == nil && blobfiles.NewEnvelopeKey(&certificate.Envelope.Envelope) != key {
		return nil, protocol.Errorf(protocol.CodeNotFound, "unit %s committed another blob in round %d", key.Unit, key.Round)
	}
	return certificate, err
}

// findTask returns the task of a committed blob, or the default task if the stored blocks do not tell.
func (r *Repairer) findTask(key blobfiles.Key) protocol.TaskName {
	if r.config.Mirror.GetSnapshot().State.HasTasks() {
		if certificate, err := r.findCertificate(key); err == nil {
			return certificate.Envelope.Envelope.Task
		}
	}
	return protocol.DefaultTask
}

func (r *Repairer) hasExpiredBlob(key blobfiles.Key) bool {
	return r.config.Mirror.HasExpiredBlobs(r.findTask(key), key.Round)
}

// findCommittedBlob fails like findCertificate.
func (r *Repairer) findCommittedBlob(key blobfiles.Key) (holders protocol.DepotSet, size int, err error) {
	root, db := r.config.Mirror.GetSnapshot(), r.config.Mirror.GetDB()
	certificate, err := r.findCertificate(key)
	if err != nil {
		return 0, 0, err
	}
	snapshot := root.SelectTask(certificate.Envelope.Envelope.Task)
	if snapshot == nil { // The database has advanced since.
		return 0, 0, protocol.Errorf(protocol.CodeNotFound, "the task of the blob of unit %s has just been added", key.Unit)
	}
	config := snapshot.Config
	if key.Round != snapshot.State.Round.Number {
		summary, err := db.SelectTask(snapshot.State.Task).FindSummary(key.Round)
		if err != nil {
			return 0, 0, err
		}
		if config, err = ledgerdb.LoadObject[protocol.Config](db, summary.Config); err != nil {
			return 0, 0, err
		}
	}
	return certificate.Attestations.Signers, config.Schema.GetBlobSize(), nil
}
