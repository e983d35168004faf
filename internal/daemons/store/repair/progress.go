package repair

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// progressVersion is the format version of the progress file.
const progressVersion = 2

// progress is all that outlasts a restart. It takes no part in a deletion and replaces no comparison, so an old or
// missing file costs only time.
type progress struct {
	_ struct{} `cbor:",toarray"`
	// ScrubBelow is the end of the rounds that the scrubbing pass has yet to visit, or zero between passes.
	ScrubBelow uint64
	// Suspects holds the outages of the other stores.
	Suspects []suspect
	// IntactBelow is the round at which this store's own outage starts. After a restart, readiness awaits only the
	// later rounds, so that it does not depend on the length of the ledger. See queue.getIntactBelow.
	IntactBelow uint64
	// Handover is the last one that was complete, so its files need not be read again. Any other voids IntactBelow.
	Handover handoverID
}

// suspect is a store whose probes have failed since a time.
type suspect struct {
	_          struct{} `cbor:",toarray"`
	DepotIndex int
	StoreName  string
	Since      protocol.Timestamp
	// Evidence is the blob that the store did not return, or nil if it was unreachable.
	Evidence *blobfiles.Key
	// IsLost is true once Since is older than repair_delay.
	IsLost bool
}

// progressFile is the encoding of the progress file.
type progressFile struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	// Checksum is the SHA-256 of Content, the encoded progress.
	Checksum protocol.Hash
	Content  []byte
}

func encodeProgress(state *progress) []byte {
	content, hash := protocol.Encode(state), protocol.HashValue(state)
	return protocol.Encode(&progressFile{Version: progressVersion, Checksum: hash, Content: content})
}

func decodeProgress(data []byte) (*progress, error) {
	file, err := protocol.Decode[progressFile](data)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(protocol.CheckVersion("repair progress", file.Version, progressVersion),
		protocol.CheckHash("repair progress", protocol.HashBytes(file.Content), file.Checksum)); err != nil {
		return nil, err
	}
	return protocol.Decode[progress](file.Content)
}

func (r *Repairer) getProgressPath() string {
	return r.config.FS.PathJoin(r.config.BlobDirectory, "repair-progress")
}

// computeProgressID returns the content of the file that tells the original of the progress file from a copy, which
// may be newer than the files beside it. It returns nil if the filesystem does not identify files.
func (r *Repairer) computeProgressID() []byte {
	fileID := vfs.GetFileID(r.config.FS, r.getProgressPath())
	if fileID == "" {
		return nil
	}
	self, _ := r.config.Peers.GetSelf()
	return protocol.Encode(protocol.HashValue([]any{[]byte(fileID), self.Name}))
}

// loadProgress starts over if the file is missing, corrupt or of another version.
func (r *Repairer) loadProgress() {
	_ = r.config.FS.Remove(r.config.FS.PathJoin(r.config.BlobDirectory, "takeovers-1")) // Only 0.4.0 has written it.
	data, err := vfs.ReadFile(r.config.FS, r.getProgressPath())
	var state *progress
	if err == nil {
		state, err = decodeProgress(data)
	}
	if err == nil {
		r.progress = *state
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Info("repair progress is ignored; checking all retained rounds", "reason", err)
	}
	savedID, _ := vfs.ReadFile(r.config.FS, r.getProgressPath()+"-id") // No data is no match.
	if len(savedID) == 0 || !slices.Equal(savedID, r.computeProgressID()) {
		r.progress.IntactBelow, r.progress.Handover = 0, handoverID{}
	}
}

// saveProgressPeriodically also saves when ctx ends. A failure, as on a full disk, stops nothing.
func (r *Repairer) saveProgressPeriodically(ctx context.Context) {
	var saved, data []byte
	for isRunning := true; isRunning; {
		isRunning = notify.WaitForDuration(ctx, saveInterval) == nil
		l, verdict := r.refreshQueue(), &httpapi.Handover{}
		if l != nil {
			verdict, _ = r.assessContent(l, max(r.config.Ledger.GetSnapshot().State.Round.Number, 1)-1)
		}
		r.accessQueue(func(q *queue) {
			if verdict.IsComplete {
				q.completed = l.handover
			}
			r.progress.IntactBelow, r.progress.Handover = q.getIntactBelow(), q.completed
			data = encodeProgress(&r.progress)
		})
		if slices.Equal(data, saved) {
			continue
		}
		err := vfs.WriteFileAtomic(r.config.FS, r.getProgressPath(), data)
		if err == nil {
			err = vfs.WriteFileAtomic(r.config.FS, r.getProgressPath()+"-id", r.computeProgressID())
		}
		if r.logFailure(ctx, "repair progress was not saved", err); err == nil {
			saved = data
		}
	}
}
