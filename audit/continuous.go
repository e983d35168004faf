package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// FollowExport audits like Follow, and appends each round to the continuous archive in directory.
// A round is durable before Options.OnRound receives it. A client reads the archive like one of
// Export, also while it grows.
//
// A new archive starts at options.FirstRound or StartTime, or else at the oldest retained round. An
// existing one continues after its last round. The call returns after options.LastRound, or after the
// first round that finishes at or after EndTime, once the local clock agrees. It fails with client.ErrExpired at
// the first round whose content has expired, so an archive has no gap. It fails at the start if it
// could begin only after retained rounds, because later void rounds have expired.
func FollowExport(ctx context.Context, lightClient *client.Client, directory string, options Options) (*Report, error) {
	if options.StateDirectory != "" || options.SampleSize > 0 || options.IsArchive {
		return &Report{}, fmt.Errorf("%w: FollowExport takes no StateDirectory, SampleSize or IsArchive", ErrInvalidOptions)
	}
	a := newAuditor(lightClient, options)
	a.isFollowing, a.isExporting = true, true
	return a.execute(ctx, func(ctx context.Context) (err error) {
		storage := options.selectStorage(directory)
		a.source.isContinuous = true
		if a.source.archive, err = a.openArchiveWriter(storage); err != nil {
			return err
		}
		defer a.source.archive.close()
		writer, err := archive.OpenWriter(storage, lightClient.GetNetwork().ID, options.Task, options.IsLedgerOnly)
		if err != nil {
			return err
		}
		a.appender = &appender{source: a.source, writer: writer}
		if err := a.retryThroughOutage(ctx, func() error { return a.findArchiveStart(ctx) }); err != nil {
			return err
		}
		return a.followRounds(ctx)
	})
}

// findArchiveStart sets a.nextRound, and checks that an existing archive is what a.options describes.
func (a *auditor) findArchiveStart(ctx context.Context) error {
	index, firstRound := a.appender.writer.GetIndex(), a.options.FirstRound
	if index.IsLedgerOnly != a.options.IsLedgerOnly {
		return fmt.Errorf("%w: ledger-only is %t, but the archive was created with %t", ErrInvalidOptions, a.options.IsLedgerOnly, index.IsLedgerOnly)
	}
	if err := checkArchivedTask(index.Task, a.options.Task); err != nil {
		return err
	}
	if err := a.appender.linkHeads(ctx); err != nil {
		return err
	}
	if !a.options.StartTime.IsZero() {
		round, err := a.waitForStartTime(ctx)
		if err != nil {
			return err
		}
		firstRound = max(firstRound, round)
	}
	switch {
	case index.LastRound > 0:
		if firstRound != 0 && (firstRound < index.FirstRound || firstRound > index.LastRound+1) {
			return fmt.Errorf("%w: the selection starts at round %d, but the archive holds rounds %d to %d; use a new location",
				ErrInvalidOptions, firstRound, index.FirstRound, index.LastRound)
		}
		a.nextRound, a.report.ResumedCount = index.LastRound+1, index.EndIndex-index.StartIndex
	case firstRound > 0 || a.options.IsLedgerOnly:
		a.nextRound = max(firstRound, 1)
	default:
		round, err := a.findOldestRetainedRound(ctx)
		if err != nil {
			return err
		}
		a.nextRound, a.appender.skipsExpiredStart = round, !a.options.hasEnd()
	}
	lastRound, err := a.findLastRound(ctx)
	firstRound = cmp.Or(index.FirstRound, a.nextRound)
	if err == nil && lastRound < firstRound {
		return fmt.Errorf("%w: the archive starts at round %d, but the selection ends at round %d", ErrInvalidOptions, firstRound, lastRound)
	}
	return err
}

// waitForStartTime returns the round with which a.options.StartTime begins the archive.
func (a *auditor) waitForStartTime(ctx context.Context) (uint64, error) {
	for index := a.appender.writer.GetIndex(); ; {
		round, err := a.findRoundAt(ctx, a.options.StartTime)
		if err != nil {
			return 0, err
		}
		// Wrong clocks may have started the archive early. It continues, although a time offset has moved the start.
		if summaries := a.source.summaries; index.LastRound > 0 && index.StartIndex < summaries.count && (round == 0 || round > index.FirstRound) {
			if first, err := summaries.getSummary(ctx, index.StartIndex); err != nil || !first.GetWallTime().ToTime().Before(a.options.StartTime) {
				return index.FirstRound, err
			}
		}
		if round > 0 {
			return round, nil
		}
		if err := a.waitForRound(ctx, a.source.view.GetRound().Number); err != nil {
			return 0, err
		}
	}
}

// findOldestRetainedRound returns the round from which no content has expired. It fails if an earlier
// round is retained, which happens when void rounds outnumber the retention.
func (a *auditor) findOldestRetainedRound(ctx context.Context) (uint64, error) {
	state, summaries := a.source.view.GetState(), a.source.summaries
	startRound := max(state.BlobsRetainedFrom, 1)
	if state.VoidBlobsRetainedFrom <= startRound {
		return startRound, nil
	}
	indexes, err := findRange(ctx, summaries, indexSet{{End: summaries.count}}, &Options{FirstRound: startRound, LastRound: state.VoidBlobsRetainedFrom - 1})
	if err != nil {
		return 0, err
	}
	candidates, err := summaries.listSummaries(ctx, indexes)
	if err != nil {
		return 0, err
	}
	var retainedRound uint64
	for _, summary := range candidates {
		if !state.HasExpiredBlobs(summary) {
			retainedRound = cmp.Or(retainedRound, summary.Round)
		} else if summary.Reason != protocol.ReasonSkipped {
			startRound = summary.Round + 1
		}
	}
	if retainedRound != 0 && retainedRound < startRound {
		return 0, fmt.Errorf("%w: round %d is retained, but the later void round %d has expired, and a continuous archive has no gap; "+
			"export the retained rounds without a selection, and start this archive at round %d or later", client.ErrExpired, retainedRound, startRound-1, startRound)
	}
	return startRound, nil
}

// findRoundAt returns the first round that finished at or after limit, or zero if the view has none.
func (a *auditor) findRoundAt(ctx context.Context, limit time.Time) (uint64, error) {
	summaries := a.source.summaries
	indexes, err := findRange(ctx, summaries, indexSet{{End: summaries.count}}, &Options{StartTime: limit})
	if err != nil || len(indexes) == 0 {
		return 0, err
	}
	summary, err := summaries.getSummary(ctx, indexes[0])
	if err != nil {
		return 0, err
	}
	return summary.FirstRound, nil
}

// findLastRound returns the round after which following ends, or math.MaxUint64 if none is known yet.
func (a *auditor) findLastRound(ctx context.Context) (lastRound uint64, err error) {
	last := a.source.view.LastSummary
	if end := a.options.EndTime; !end.IsZero() && last != nil && !last.GetWallTime().ToTime().Before(end) && !a.source.getHeadTime().Before(end) {
		lastRound, err = a.findRoundAt(ctx, end)
	}
	return min(cmp.Or(lastRound, math.MaxUint64), cmp.Or(a.options.LastRound, math.MaxUint64)), err
}

// extendLastRound returns lastRound, or a.nextRound if the head of the archive does not yet show its readers
// that the time range has ended. Wrong clocks make that head later than lastRound.
func (a *auditor) extendLastRound(lastRound uint64) uint64 {
	if end := a.options.EndTime; end.IsZero() || !a.appender.writer.GetHeadTime().ToTime().Before(end) {
		return lastRound
	}
	return min(max(lastRound, a.nextRound), cmp.Or(a.options.LastRound, math.MaxUint64))
}

// appender commits replayed rounds to a continuous archive.
type appender struct {
	source *source
	writer *archive.Writer
	// isLinked is true once the view and the head of the archive are known to belong to one log. No round is written before.
	isLinked bool
	// skipsExpiredStart is true if the caller asked for no particular round, so that an empty archive
	// may start later than planned.
	skipsExpiredStart bool
	// leading holds the blocks of the last step that was not committed, which precede the first round of an archive.
	leading *archive.Blocks
}

// linkHeads sets p.isLinked, unless the sources are behind the head of the archive. It fails with a
// *client.ConflictError if the network has forked from the archive.
func (p *appender) linkHeads(ctx context.Context) error {
	head, storage := &p.writer.GetIndex().Head, p.source.archive.storage
	if p.isLinked = p.isLinked || head.Checkpoint.Checkpoint.Size == 0; p.isLinked {
		return nil
	}
	archived := &client.View{Head: *head, Checkpoint: head.Checkpoint}
	for epoch := uint64(1); epoch <= head.Last.Header.Epoch; epoch++ {
		path := httpapi.FormatTransitionPath(epoch)
		data, err := storage.ReadFile(path, httpapi.MaxProofSize)
		if err != nil {
			return err
		}
		transition, err := protocol.Decode[protocol.Transition](data)
		if err != nil {
			return fmt.Errorf("%s%s: %w", storage, path, err)
		}
		archived.Transitions = append(archived.Transitions, *transition)
	}
	err := p.source.client.CompareViews(ctx, archived, p.source.networkView)
	if p.isLinked = err == nil; err == nil || errors.Is(err, client.ErrUnavailable) && p.source.view.GetHeight() < archived.GetHeight() {
		return nil
	}
	return fmt.Errorf("compare the network with the head of the archive: %w", err)
}

// omitExpiredRound fails unless the archive may start after the round of replayed.
func (p *appender) omitExpiredRound(replayed *replayedStep) error {
	if lastRound := p.writer.GetIndex().LastRound; lastRound > 0 {
		return fmt.Errorf("%w: round %d expired before it was archived; the archive ends at round %d, so start a new one for the later rounds",
			client.ErrExpired, replayed.round, lastRound)
	}
	if !p.skipsExpiredStart {
		return fmt.Errorf("%w: round %d has expired; start the archive at a later round", client.ErrExpired, replayed.round)
	}
	p.leading = replayed.blocks
	return nil
}

// appendRound commits a verified round, whose plain files are written.
func (p *appender) appendRound(ctx context.Context, replayed *replayedStep) error {
	index := p.writer.GetIndex()
	addition := &archive.Addition{Summary: replayed.summary, Head: &index.Head}
	if index.LastRound == 0 && p.leading != nil {
		addition.Blocks = append(addition.Blocks, p.leading)
	}
	if replayed.lastHeight > replayed.openHeight {
		addition.Blocks = append(addition.Blocks, replayed.blocks)
	}
	if replayed.lastHeight >= index.Head.Checkpoint.Checkpoint.Size {
		if err := p.writeHeadFiles(ctx, index); err != nil {
			return err
		}
		addition.Head, addition.WriterTime = &p.source.view.Head, p.source.getWriterTime()
	}
	log := addition.Head.Checkpoint.Checkpoint
	_, err := p.source.client.Fetch(ctx, httpapi.FormatHeaderProofPath(replayed.lastHeight, log.Size), httpapi.MaxProofSize, func(body []byte) error {
		proof, err := protocol.Decode[protocol.HeaderProof](body)
		if err != nil {
			return err
		}
		addition.Proof = proof.Proof
		return checkpoint.VerifyInclusion(proof.Proof, replayed.blocks.Leaves[len(replayed.blocks.Leaves)-1], replayed.lastHeight, log)
	})
	if err != nil {
		return location{replayed.round, replayed.lastHeight}.wrapFetchError("proof in the head of the archive", err)
	}
	return p.writer.Commit(addition)
}

// writeHeadFiles writes what a client needs to sync with the view, beyond the files of index. Every sync follows the
// summaries of the default task.
func (p *appender) writeHeadFiles(ctx context.Context, index *archive.Index) error {
	summaries := p.source.summaries
	if index.Task != protocol.DefaultTask {
		if err := p.writePages(ctx, summaries, index.EndIndex); err != nil {
			return err
		}
		summaries = newSummaryLog(&source{client: p.source.client, view: p.source.view},
			p.source.networkView.GetState())
	}
	if err := p.writePages(ctx, summaries, index.Head.Last.State.SummaryCount); err != nil {
		return err
	}
	return p.source.recordHeadFiles(ctx)
}

// writePages writes the pages of summaries, of which the first writtenCount are in the archive.
func (p *appender) writePages(ctx context.Context, summaries *summaryLog, writtenCount uint64) error {
	indexes := indexSet{{Start: writtenCount - writtenCount%archive.PageLength, End: summaries.count}}
	pending, err := summaries.listSummaries(ctx, indexes.listIndexes(0, indexes.countIndexes()))
	for start := 0; err == nil && start < len(pending); start += archive.PageLength {
		err = p.writer.WritePage(pending[start:min(start+archive.PageLength, len(pending))])
	}
	return err
}
