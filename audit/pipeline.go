package audit

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// runSteps runs five stages concurrently, joined by bounded queues: the download of blocks,
// their replay, the signature workers, the blobs, and the models with the report. Errors travel
// through the queues, so every round before a failure is reported and recorded.
func (a *auditor) runSteps(ctx context.Context, steps []step) error {
	ctx, cancel := context.WithCancel(ctx)
	var stages sync.WaitGroup
	defer stages.Wait()
	defer cancel()

	ranges := make(chan *blockRange, maxPendingDownloads)
	signatureJobs := make(chan func(), maxPendingSignatureJobs)
	replayedSteps := make(chan *replayedStep, maxPendingSteps)
	stages.Go(func() { a.downloadBlocks(ctx, steps, ranges) })
	stages.Go(func() {
		defer close(signatureJobs)
		defer close(replayedSteps)
		for _, step := range steps {
			replayed := a.replayer.replayStep(ctx, step, ranges, signatureJobs)
			replayedSteps <- replayed
			if replayed.replayErr != nil {
				return
			}
		}
	})
	for range runtime.GOMAXPROCS(0) {
		stages.Go(func() {
			for job := range signatureJobs {
				job()
			}
		})
	}
	stages.Go(func() { a.reportProgress(ctx) })

	checkedSteps := make(chan *replayedStep, 1)
	stages.Go(func() { a.auditBlobs(ctx, replayedSteps, checkedSteps) })

	var firstErr error
	for replayed := range checkedSteps {
		err := replayed.waitForChecks()
		if firstErr != nil {
			continue // The loop only drains the queue.
		}
		if err == nil {
			err = a.finishStep(ctx, replayed)
		}
		if firstErr = err; err != nil {
			cancel()
		}
	}
	return firstErr
}

// auditBlobs passes each step on before it audits its blobs, so that the model files arrive beside
// them. The blobs of the next round then keep the link and the cores busy while the model is recomputed.
func (a *auditor) auditBlobs(ctx context.Context, replayedSteps <-chan *replayedStep, checkedSteps chan<- *replayedStep) {
	defer close(checkedSteps)
	for replayed := range replayedSteps {
		if replayed.waitForChecks() != nil || !replayed.isSelected || a.getPlannedStatus(replayed.summary) != ContentVerified {
			checkedSteps <- replayed
			continue
		}
		result := &download[*blobAuditor]{isDone: make(chan struct{})}
		replayed.blobAudit = result
		checkedSteps <- replayed
		result.value, result.err = a.content.auditBlobs(ctx, replayed)
		close(result.isDone)
	}
}

type blockRange = download[[]*protocol.CommittedBlock]

// downloadBlocks starts the downloads of the blocks of steps and sends them to ranges in order.
func (a *auditor) downloadBlocks(ctx context.Context, steps []step, ranges chan<- *blockRange) {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	for _, step := range steps {
		for start := step.openHeight + 1; start <= step.lastHeight && ctx.Err() == nil; start += blocksPerRange {
			end := min(start+blocksPerRange, step.lastHeight+1)
			startDownload(ctx, &downloads, ranges, func() ([]*protocol.CommittedBlock, error) {
				blocks, err := a.source.fetchBlocks(ctx, start, end)
				return blocks, location{step.round, start}.wrapFetchError(fmt.Sprintf("blocks %d to %d", start, end-1), err)
			})
		}
	}
}

// finishStep audits the content of a step whose ledger is verified, and reports it.
func (a *auditor) finishStep(ctx context.Context, replayed *replayedStep) error {
	a.mutex.Lock()
	a.report.BlockCount += replayed.lastHeight - replayed.openHeight
	a.report.SignatureCount += replayed.signatureCount
	a.mutex.Unlock()
	if !replayed.isSelected {
		if a.appender != nil {
			a.appender.leading = replayed.blocks
		}
		return nil
	}
	round := RoundReport{Summary: *replayed.summary, Content: a.getPlannedStatus(replayed.summary), Exclusions: []protocol.Exclusion{}}
	round.Proposals, round.SignerNames = append([]client.ProposalRecord{}, governance.MarkReplacements(replayed.proposals)...), replayed.signerNames
	if round.Content == ContentVerified {
		switch err := a.content.auditRound(ctx, replayed); {
		case err == nil:
			round.BlobBytes = uint64(round.CommittedCount) * uint64(replayed.config.Schema.GetBlobSize())
		case a.hasExpiredSince(ctx, replayed.summary, err):
			round.Content = ContentExpired
		default:
			return err
		}
	}
	if round.Content == ContentNone && a.source.archive != nil && !a.options.IsLedgerOnly {
		if err := a.content.archiveSkippedModel(ctx, replayed.summary); err != nil {
			return err
		}
	}
	if a.appender != nil {
		if round.Content == ContentExpired {
			a.nextRound = round.Round + 1
			return a.appender.omitExpiredRound(replayed)
		}
		if err := a.appender.appendRound(ctx, replayed); err != nil {
			return err
		}
	}
	if manifest := replayed.manifest; manifest != nil {
		round.Exclusions = append(round.Exclusions, manifest.Exclusions...)
		if a.tracker != nil {
			a.tracker.AddManifest(manifest)
		}
	}
	if round.Content == ContentExpired && a.progress.isRecomputed(round.Index) && !a.options.isSingleRound() {
		a.recomputedExpiredCount++
	}
	a.reportRound(round)
	a.nextRound = round.Round + 1
	return a.progress.recordRound(&round)
}

// hasExpiredSince reports whether the download of round failed with err because its blobs
// expired during the audit. Only a verified head proves that; a store's answer does not.
func (a *auditor) hasExpiredSince(ctx context.Context, round *protocol.Summary, err error) bool {
	if a.source.archivedIndexes != nil {
		return false
	}
	isMissing := client.MayBeDeleted(err)
	if isMissing && a.source.view.GetState().HasExpiredBlobs(round) {
		return ctx.Err() == nil
	}
	// The head in an archive would contradict the missing blobs.
	if !isMissing || a.source.archive.holdsResponses() {
		return false
	}
	return a.source.hasExpiredAtLatestHead(ctx, round)
}

func (a *auditor) reportRound(round RoundReport) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report.RoundCount++
	if round.Content == ContentExpired {
		a.report.ExpiredCount++
	}
	earlier := a.reportedCounts
	a.reportedCounts = a.report.Counts
	a.reportedCounts.BlobCount, a.reportedCounts.BlobBytes = earlier.BlobCount, earlier.BlobBytes+round.BlobBytes
	if round.Content == ContentVerified {
		a.reportedCounts.BlobCount += uint64(round.CommittedCount)
	}
	if a.options.OnRound != nil {
		a.options.OnRound(round)
	}
}

func (a *auditor) countBlob(size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report.BlobCount++
	a.report.BlobBytes += uint64(size)
}

func (a *auditor) reportProgress(ctx context.Context) {
	for a.options.OnProgress != nil && notify.WaitForDuration(ctx, progressInterval) == nil {
		a.mutex.Lock()
		a.options.OnProgress(a.report.Counts)
		a.mutex.Unlock()
	}
}
