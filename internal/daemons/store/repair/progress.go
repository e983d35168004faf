package repair

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// progressVersion is the format version of the progress file.
const progressVersion = 1

// progress is saved, so that deletion, checks and scrubbing do not start over after a restart. All work is
// idempotent: an old or missing file costs time only.
type progress struct {
	_ struct{} `cbor:",toarray"`
	// The rounds below PrunedBelow hold no uncommitted blob.
	PrunedBelow uint64
	// The expired content of the default task in the rounds below these numbers has been deleted.
	BlobsDeletedBelow, ModelsDeletedBelow uint64
	// Each round below QueuedBelow is complete, expired, in Unchecked or in Incomplete.
	QueuedBelow uint64
	// Unchecked is in ascending order.
	Unchecked  []roundRange
	Incomplete []incompleteRound
	// Placement is the hash of this depot's index and store names when the rounds were queued.
	Placement protocol.Hash
	// ScrubRound is the next round to scrub.
	ScrubRound uint64
	Suspects   []suspect
	// recheckBelow is the end of the checked rounds that get another check, which the status does not await.
	// resumedBelow is that of the rounds whose result may stem from an earlier process. Neither is saved.
	recheckBelow, resumedBelow uint64
	// uncheckedAtStart holds the rounds below resumedBelow that have no such result.
	uncheckedAtStart []roundRange
	// siblings is saved beside the identifier of the progress file.
	siblings *siblingProgress
	// taskCursors holds BlobsDeletedBelow and ModelsDeletedBelow of the other tasks. Unless it is empty, its
	// encoding follows that of the progress.
	taskCursors map[protocol.TaskName]*[2]uint64
}

// getDeletionCursors returns BlobsDeletedBelow and ModelsDeletedBelow of task. The pointers stay valid.
func (p *progress) getDeletionCursors(task protocol.TaskName) (blobs, models *uint64) {
	if task == protocol.DefaultTask {
		return &p.BlobsDeletedBelow, &p.ModelsDeletedBelow
	}
	if p.taskCursors == nil {
		p.taskCursors = map[protocol.TaskName]*[2]uint64{}
	}
	if p.taskCursors[task] == nil {
		p.taskCursors[task] = &[2]uint64{}
	}
	return &p.taskCursors[task][0], &p.taskCursors[task][1]
}

// roundRange holds the round numbers Start to End-1.
type roundRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End uint64
}

// incompleteRound is a round whose last check left work.
type incompleteRound struct {
	_            struct{} `cbor:",toarray"`
	Round        uint64
	Shortfall    shortfall
	FailureCount uint32
	RetryTime    protocol.Timestamp
}

// shortfall counts the files of a round that are not where they belong.
type shortfall struct {
	_ struct{} `cbor:",toarray"`
	// HeldBlobs counts the missing blobs that this depot attested, and SubstituteBlobs those
	// that it keeps for a lost holder.
	HeldBlobs, SubstituteBlobs uint64
	ModelFiles                 uint64
	// MisplacedBlobs counts the local blobs that belong to a sibling.
	MisplacedBlobs uint64
	// lostFiles counts the blobs and model files that no store has. The other counts exclude them.
	lostFiles uint64
	// isUnknown is true if the comparison failed. It and lostFiles are not saved.
	isUnknown bool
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

// newProgress starts at round 1, the first that has a summary.
func newProgress() progress {
	return progress{PrunedBelow: 1, ModelsDeletedBelow: 1, QueuedBelow: 1, ScrubRound: 1, siblings: &siblingProgress{}}
}

func encodeProgress(state *progress) []byte {
	content := protocol.Encode(state)
	if len(state.taskCursors) > 0 {
		content = append(content, protocol.Encode(state.taskCursors)...)
	}
	return protocol.Encode(&progressFile{Version: progressVersion, Checksum: protocol.HashBytes(content), Content: content})
}

func decodeProgress(data []byte) (*progress, error) {
	file, err := protocol.Decode[progressFile](data)
	if err != nil {
		return nil, cmp.Or(protocol.CheckEncodedVersion("repair progress", data, progressVersion), err)
	}
	if err := protocol.CheckVersion("repair progress", file.Version, progressVersion); err != nil {
		return nil, err
	}
	if actual := protocol.HashBytes(file.Content); actual != file.Checksum {
		return nil, protocol.Errorf(protocol.CodeHashMismatch, "repair progress has checksum %s, expected %s", actual, file.Checksum)
	}
	var encoded cbor.RawMessage
	rest, _ := cbor.UnmarshalFirst(file.Content, &encoded) // Decode reports the error.
	state, err := protocol.Decode[progress](encoded)
	if err == nil && len(rest) > 0 {
		err = cbor.Unmarshal(rest, &state.taskCursors)
	}
	return state, err
}

// loadProgress starts over if the file is missing, corrupt or of an unknown version, since it holds
// nothing that cannot be derived again.
func (r *Repairer) loadProgress() {
	r.progress = newProgress()
	data, err := vfs.ReadFile(r.config.FS, r.getProgressPath())
	var state *progress
	if err == nil {
		state, err = decodeProgress(data)
	}
	if siblings, isOriginal := r.loadProgressID(); err == nil && isOriginal {
		r.progress = *state
		r.progress.siblings = siblings
		siblings.resumeAfterRestart()
		r.progress.resumeChecks()
	} else if err == nil {
		r.progress = *state
		r.progress.siblings = &siblingProgress{}
		r.progress.requeueAllRounds()
		r.progress.Incomplete = nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.config.Logger.Warn("repair progress is unreadable; checking all retained rounds", "error", err)
	}
}

func (r *Repairer) getProgressPath() string {
	return r.config.FS.PathJoin(r.config.BlobDirectory, "repair-progress")
}

// accessProgress calls access with the mutex held.
func (r *Repairer) accessProgress(access func(*progress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	access(&r.progress)
}

// saveProgressPeriodically also saves when ctx ends. A failure, as on a full disk, stops
// nothing.
func (r *Repairer) saveProgressPeriodically(ctx context.Context) {
	var saved []byte
	var savedSiblings siblingProgress
	for isRunning := true; isRunning; {
		isRunning = notify.WaitForDuration(ctx, saveInterval) == nil
		r.saveTakeoverRecords()
		var data []byte
		var siblings siblingProgress
		r.accessProgress(func(state *progress) { data, siblings = encodeProgress(state), *state.siblings })
		if slices.Equal(data, saved) && siblings == savedSiblings {
			continue
		}
		err := vfs.WriteFileAtomic(r.config.FS, r.getProgressPath(), data)
		if err == nil {
			err = r.saveProgressID(siblings)
		}
		if err != nil {
			r.config.Logger.Warn("repair progress was not saved", "error", err)
			continue
		}
		saved, savedSiblings = data, siblings
	}
}

// queueRounds adds the rounds below end that have not been queued.
func (p *progress) queueRounds(end uint64) {
	if end <= p.QueuedBelow {
		return
	}
	if last := len(p.Unchecked) - 1; last >= 0 && p.Unchecked[last].End == p.QueuedBelow {
		p.Unchecked[last].End = end
	} else {
		p.Unchecked = append(p.Unchecked, roundRange{Start: p.QueuedBelow, End: end})
	}
	p.QueuedBelow = end
}

// requeueAllRounds makes the next queueRounds add every round again.
func (p *progress) requeueAllRounds() {
	if p.resumedBelow > 0 {
		p.recheckBelow = 0
	}
	p.QueuedBelow, p.Unchecked, p.resumedBelow = 1, nil, 0
}

// removeUnchecked removes the rounds start to end-1 from Unchecked.
func (p *progress) removeUnchecked(start, end uint64) {
	var remaining []roundRange
	for _, rounds := range p.Unchecked {
		if rounds.Start < start {
			remaining = append(remaining, roundRange{Start: rounds.Start, End: min(rounds.End, start)})
		}
		if rounds.End > end {
			remaining = append(remaining, roundRange{Start: max(rounds.Start, end), End: rounds.End})
		}
	}
	p.Unchecked = remaining
}

func (p *progress) findIncomplete(round uint64) int {
	return slices.IndexFunc(p.Incomplete, func(entry incompleteRound) bool { return entry.Round == round })
}

// scheduleCheck makes round due for a check. Beyond maxIncompleteRounds it leaves the round
// to the next scrubbing pass, which bounds the progress file.
func (p *progress) scheduleCheck(round uint64) *incompleteRound {
	index := p.findIncomplete(round)
	if index < 0 {
		if len(p.Incomplete) >= maxIncompleteRounds {
			return &incompleteRound{}
		}
		index, p.Incomplete = len(p.Incomplete), append(p.Incomplete, incompleteRound{Round: round})
	}
	p.Incomplete[index].RetryTime = 0
	return &p.Incomplete[index]
}

// recordCheck removes a complete round from Incomplete, and delays the retry of another.
func (p *progress) recordCheck(round uint64, remaining shortfall, isComplete bool, now time.Time) {
	if isComplete {
		if len(p.Incomplete) >= maxIncompleteRounds && p.findIncomplete(round) >= 0 {
			p.requeueAllRounds() // The rounds that did not fit must not count as complete.
		}
		p.Incomplete = slices.DeleteFunc(p.Incomplete, func(entry incompleteRound) bool { return entry.Round == round })
		return
	}
	entry := p.scheduleCheck(round)
	delay := flow.Backoff{Min: minRetryInterval, Max: maxRetryInterval}.GetDelay(int(entry.FailureCount))
	entry.Shortfall, entry.RetryTime = remaining, protocol.NewTimestamp(now.Add(delay))
	entry.FailureCount++
}
