// Package audit verifies the history and the models of a fedledger network from public
// data, given only its genesis file.
//
// Open a client.Client and pass it to Run, which audits up to the current head, or to
// Follow, which audits each round as it finishes. Export and FollowExport write an archive
// that Run verifies offline.
//
// The ledger audit applies every block with the rules that validators use, so it detects
// an invalid history even if five validators signed it. The content audit also checks the
// hash and norms of every blob, and recomputes every model bit for bit. The client fails
// over between depots and reports each failed one to its observer, so an audit fails only
// if no source has a valid copy.
//
// An error matches client.ErrVerification, and is then a *Failure, or
// client.ErrUnavailable or client.ErrExpired, unless it is a local one. The functions are
// safe for concurrent use with distinct directories. The callbacks of one call never run
// concurrently.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/protocol"
)

// Run compares the checkpoints of all reachable sources and audits the rounds that options
// selects. Without a selection it also verifies the blocks of the unfinished round.
//
// The report is never nil, and after an error it covers the work that was completed. If the
// content of a round that options or the export of an archive selected has expired, Run audits the other rounds and then fails
// with client.ErrExpired. So does, once, an audit with Options.StateDirectory for the rounds
// that have expired unchecked since the directory's first checkpoint. Other expired rounds are
// only reported.
func Run(ctx context.Context, lightClient *client.Client, options Options) (*Report, error) {
	a := newAuditor(lightClient, options)
	return a.execute(ctx, a.auditToHead)
}

// Follow audits each round as soon as it finishes, so that a short retention does not
// expire its content first. It returns after options.LastRound, on an error, or when ctx
// ends. It waits for a stalled or unreachable network without limit, and for five minutes for data that
// reachable sources lack. It fails with client.ErrExpired as soon as it is too late for a round. It supports
// no selection other than FirstRound and LastRound.
func Follow(ctx context.Context, lightClient *client.Client, options Options) (*Report, error) {
	a := newAuditor(lightClient, options)
	if options.SampleSize > 0 || options.hasTimeRange() || options.IsArchive {
		return &Report{}, fmt.Errorf("%w: Follow selects rounds only by FirstRound and LastRound", ErrInvalidOptions)
	}
	a.isFollowing = true
	return a.execute(ctx, a.followHead)
}

// auditor holds the state of one call of Run, Follow or Export.
type auditor struct {
	options  Options
	source   *source
	progress *progressFile
	replayer *replayer
	content  *contentAuditor
	// isFollowing is true in Follow and FollowExport.
	isFollowing bool
	// isExporting is true in Export and FollowExport.
	isExporting bool
	// appender is nil except in FollowExport.
	appender *appender
	// tracker is nil unless options.FindsSuspects.
	tracker *suspect.Tracker
	// nextRound follows the last reported round.
	nextRound uint64
	// firstKeptRound is the first round whose content the audit requests, and firstKeptVoidRound a
	// further limit for void rounds.
	firstKeptRound, firstKeptVoidRound uint64
	// isPartialArchive is true for an archive that was exported with a selection.
	isPartialArchive bool
	// undrawnExpiredCount counts the expired rounds in the explicit range of a sample.
	undrawnExpiredCount uint64
	// recomputedExpiredCount counts the reported rounds that expired after an earlier release had verified them.
	recomputedExpiredCount uint64

	// mutex guards report and serializes the callbacks.
	mutex  sync.Mutex
	report Report
	// reportedCounts is report.Counts without the work on rounds that are not yet reported.
	reportedCounts Counts
}

func newAuditor(lightClient *client.Client, options Options) *auditor {
	if options.getLocalTime == nil {
		options.getLocalTime = time.Now
	}
	a := &auditor{options: options, source: &source{client: lightClient, task: lightClient.SelectTask(options.Task),
		isArchive: options.IsArchive}}
	a.replayer = &replayer{source: a.source}
	a.content = &contentAuditor{source: a.source, onBlob: a.countBlob, skipsModelDownloads: options.SkipsModelDownloads}
	if options.FindsSuspects {
		a.tracker = suspect.NewTracker()
		a.content.tracker = a.tracker
	}
	return a
}

// execute calls auditRounds with a verified head, and completes the report.
func (a *auditor) execute(ctx context.Context, auditRounds func(context.Context) error) (*Report, error) {
	if err := a.options.Validate(); err != nil {
		return &a.report, err
	}
	defer a.content.replaceLatest(nil)
	// The progress is loaded first, because the sync replaces the stored checkpoint.
	var err error
	if a.progress, err = loadProgressFile(&a.options, a.source.client); err != nil {
		return &a.report, err
	}
	if a.isFollowing {
		err = a.retryUntilAvailable(ctx, func() error { return a.syncFirstView(ctx) })
	} else {
		err = a.syncFirstView(ctx)
	}
	if err != nil {
		return &a.report, err
	}

	if err = auditRounds(ctx); err == nil {
		err = a.checkExpiry()
	} else if errors.Is(err, client.ErrUnavailable) && !a.options.IsArchive {
		err = a.source.explainContinuousMirror(ctx, err)
	}
	err = cmp.Or(err, a.progress.save())
	if a.tracker != nil && a.replayer.chain != nil {
		a.report.Suspects = listSuspects(a.tracker, a.replayer.chain.GetSnapshot().Units)
	}
	return &a.report, err
}

func (a *auditor) syncFirstView(ctx context.Context) error {
	result, err := a.source.client.SyncAll(ctx)
	if err != nil {
		return fmt.Errorf("verify the head: %w", err)
	}
	a.report.ComparedCount = result.ComparedCount
	if a.options.IsArchive && result.View.GetState().HasTasks() { // An archive lacks the objects of other tasks.
		if _, err := fetchArchiveIndex(ctx, a.source, math.MaxUint64); err != nil {
			return err
		}
	}
	if err := a.setView(ctx, result.View); err != nil {
		return err
	}
	a.progress.setFirstView(a.source.view)
	if !a.options.IsArchive && (a.isExporting || !a.options.EndTime.IsZero()) {
		return a.source.loadMirrorIndex(ctx)
	}
	return nil
}

// checkExpiry fails if content that the caller relies on this audit to verify has expired.
func (a *auditor) checkExpiry() error {
	if a.isWholeLedger(&a.options) {
		if missedCount := a.progress.takeMissedCount(); missedCount > 0 {
			return fmt.Errorf("%w: the ledger is verified, but the blobs of %d rounds expired before an audit checked them; audit more often",
				client.ErrExpired, missedCount)
		}
	} else if expiredCount := a.report.ExpiredCount + a.undrawnExpiredCount - a.recomputedExpiredCount; expiredCount > 0 {
		return fmt.Errorf("%w: the blobs of %d selected rounds are past their retention; select later rounds, or only the ledger",
			client.ErrExpired, expiredCount)
	}
	return nil
}

// setView makes the head of networkView the one that the audit covers.
func (a *auditor) setView(ctx context.Context, networkView *client.View) error {
	directory, err := a.source.client.ListTasks(ctx, networkView)
	if err != nil {
		return fmt.Errorf("list the tasks: %w", err)
	} else if _, err := directory.FindTask(a.options.Task); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	view, err := a.source.task.LoadView(ctx, networkView)
	if err != nil {
		return fmt.Errorf("state of task %s: %w", a.options.Task, err)
	}
	a.source.view, a.source.viewTime, a.source.writerTime = view, a.options.getLocalTime(), 0
	a.source.networkView, a.source.directory = networkView, directory
	a.source.summaries = newSummaryLog(a.source, view.GetState())
	a.report.Checkpoint, a.report.Task = view.Head.Checkpoint.Checkpoint, a.options.Task
	if networkView.GetState().HasTasks() {
		a.report.OtherTasks = slices.DeleteFunc(directory.ListLiveTasks(), func(name protocol.TaskName) bool {
			return name == a.options.Task
		})
	}
	return nil
}

func (a *auditor) auditToHead(ctx context.Context) error {
	_, err := a.auditSelection(ctx, &a.options)
	if err == nil && a.options.SampleSize > 0 {
		a.progress.finishSample()
	}
	return err
}

// auditSelection audits the rounds that selection names in the current view, and returns
// their summaries.
func (a *auditor) auditSelection(ctx context.Context, selection *Options) ([]*protocol.Summary, error) {
	summaries := a.source.summaries
	selected, err := a.selectRounds(ctx, summaries, selection)
	if err != nil {
		return nil, err
	}
	steps, err := planSteps(ctx, summaries, selected, a.replayer.getHeight(), a.isWholeLedger(selection))
	if err != nil {
		return nil, err
	}
	if a.options.OnPlan != nil {
		plan, err := a.estimatePlan(ctx, steps)
		if err != nil {
			return nil, err
		}
		a.options.OnPlan(plan)
	}
	if a.source.archive.holdsResponses() && a.isWholeLedger(selection) {
		if err := a.prefetchContent(ctx, selected); err != nil {
			return nil, err
		}
	}
	return selected, a.runSteps(ctx, steps)
}
