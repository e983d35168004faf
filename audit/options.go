package audit

import (
	"errors"
	"fmt"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// ErrInvalidOptions is matched by the error for options that contradict each other.
var ErrInvalidOptions = errors.New("invalid audit options")

// Options configures an audit. The zero value audits every round of the default task in full.
type Options struct {
	// Task selects the task whose rounds are audited. The blocks of those rounds are verified in full, with the
	// entries of all tasks, but no blob or model of another task is downloaded. An archive holds one task.
	Task protocol.TaskName
	// IsLedgerOnly skips blobs and model files.
	IsLedgerOnly bool
	// SkipsModelDownloads compares each recomputed model with the ledger, but does not check that the sources
	// serve it. That saves a quarter of the bytes with the default encoding, so set it on a metered or slow link.
	// It is off because such an audit passes although nobody can get the models; see journal/continuous-archives.md.
	// An export ignores it.
	SkipsModelDownloads bool

	// FirstRound and LastRound select an inclusive range of round numbers. Zero leaves that
	// end open.
	FirstRound, LastRound uint64
	// StartTime and EndTime select the rounds that finished at or after StartTime and before
	// EndTime, by block time. The zero time leaves that end open. An audit fails with
	// client.ErrUnavailable if its source or the local clock has not reached the end, or if the
	// source lacks a round of the range.
	StartTime, EndTime time.Time
	// SampleSize, if positive, selects that many rounds of the range at random. Skipped rounds
	// are never drawn, nor expired ones unless IsLedgerOnly. An explicit range that has expired
	// rounds fails with client.ErrExpired after the sample.
	SampleSize int
	// SampleSeed determines the sample. Zero draws a seed that no depot can predict, or
	// continues the interrupted sample in StateDirectory.
	SampleSeed uint64

	// StateDirectory, if set, must be the client's state directory. The audit records its
	// progress there and omits the rounds of a range that it has verified before. Without a
	// selection, it audits everything since the checkpoint that the directory held before
	// its first audit. A source that is older than that checkpoint is stale, so archives whose
	// heads differ need a directory each.
	StateDirectory string
	// IsArchive restricts the audit to the rounds of the archive that the client reads.
	IsArchive bool
	// ArchiveStorage, unless nil, replaces the directory of Export and FollowExport.
	ArchiveStorage ArchiveStorage
	// ArchiveName identifies the copy of the archive, such as by its location. StateDirectory records
	// the progress of each copy separately, because a verified round may be damaged in another one.
	ArchiveName string

	// FindsSuspects fills Report.Suspects from the rounds of this call. With IsLedgerOnly it
	// finds only repeated exclusions.
	FindsSuspects bool

	// OnPlan receives the amount of work before any block, blob or model is downloaded.
	// Follow calls it for every batch of finished rounds.
	OnPlan func(Plan)
	// OnRound receives each verified round, in order.
	OnRound func(RoundReport)
	// OnProgress receives the counts so far, once per second.
	OnProgress func(Counts)
	// OnOutage receives the first error of each outage through which Follow or FollowExport waits.
	OnOutage func(error)

	// getLocalTime is time.Now, except in tests.
	getLocalTime func() time.Time
}

// Validate returns an error that matches ErrInvalidOptions if the options are contradictory.
func (o *Options) Validate() error {
	switch {
	case o.LastRound != 0 && o.FirstRound > o.LastRound:
		return fmt.Errorf("%w: first round %d is after last round %d", ErrInvalidOptions, o.FirstRound, o.LastRound)
	case !o.EndTime.IsZero() && !o.StartTime.Before(o.EndTime):
		return fmt.Errorf("%w: start time %s is not before end time %s", ErrInvalidOptions,
			o.StartTime.Format(time.RFC3339), o.EndTime.Format(time.RFC3339))
	case o.SampleSize < 0:
		return fmt.Errorf("%w: sample size is %d, expected a positive number", ErrInvalidOptions, o.SampleSize)
	case o.IsArchive && o.StateDirectory != "" && o.ArchiveName == "":
		return fmt.Errorf("%w: the audit of an archive with a StateDirectory needs an ArchiveName", ErrInvalidOptions)
	default:
		return nil
	}
}

func (o *Options) hasTimeRange() bool { return !o.StartTime.IsZero() || !o.EndTime.IsZero() }

func (o *Options) hasEnd() bool { return o.LastRound != 0 || !o.EndTime.IsZero() }

func (o *Options) hasRange() bool { return o.FirstRound != 0 || o.LastRound != 0 || o.hasTimeRange() }

func (o *Options) hasSelection() bool { return o.hasRange() || o.SampleSize > 0 }

func (o *Options) isSingleRound() bool { return o.FirstRound != 0 && o.FirstRound == o.LastRound }
