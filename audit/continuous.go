package audit

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// FollowExport audits like Follow, and appends each round to the continuous archive in directory.
// A round is durable before Options.OnRound receives it. A client reads the archive like one of
// Export, also while it grows.
//
// A new archive starts at options.FirstRound or StartTime, or else at the oldest retained round. An
// existing one continues after its last round. The call returns after options.LastRound, or after the
// first round that finishes at or after EndTime. It fails with client.ErrExpired at the first round whose
// content has expired, so an archive has no gap.
func FollowExport(ctx context.Context, lightClient *client.Client, directory string, options Options) (*Report, error) {
	return followExport(ctx, lightClient, &archive.Directory{FS: durable.OS, Path: directory}, options)
}

func followExport(ctx context.Context, lightClient *client.Client, directory *archive.Directory, options Options) (*Report, error) {
	if options.StateDirectory != "" || options.SampleSize > 0 || options.IsArchive {
		return &Report{}, fmt.Errorf("%w: FollowExport takes no StateDirectory, SampleSize or IsArchive", ErrInvalidOptions)
	}
	a := newAuditor(lightClient, options)
	return a.execute(ctx, func(ctx context.Context) (err error) {
		a.source.isContinuous = true
		if a.source.archive, err = openArchiveWriter(directory, lightClient.GetNetwork(), true); err != nil {
			return err
		}
		writer, err := archive.OpenWriter(directory, lightClient.GetNetwork().ID, options.IsLedgerOnly)
		if err != nil {
			return err
		}
		defer writer.Close()
		a.appender = &appender{source: a.source, writer: writer}
		if err := a.findArchiveStart(ctx); err != nil {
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
	for round := uint64(0); round == 0 && !a.options.StartTime.IsZero(); firstRound = max(firstRound, round) {
		var err error
		if round, err = a.findRoundAt(ctx, a.options.StartTime); err == nil && round == 0 {
			err = a.waitForRound(ctx, a.source.view.GetRound().Number)
		}
		if err != nil {
			return err
		}
	}
	switch state := a.source.view.GetState(); {
	case index.LastRound > 0:
		if firstRound != 0 && (firstRound < index.FirstRound || firstRound > index.LastRound+1) {
			return fmt.Errorf("%w: the selection starts at round %d, but the archive holds rounds %d to %d; use a new directory",
				ErrInvalidOptions, firstRound, index.FirstRound, index.LastRound)
		}
		a.nextRound, a.report.ResumedCount = index.LastRound+1, index.EndIndex-index.StartIndex
	case firstRound > 0 || a.options.IsLedgerOnly:
		a.nextRound = max(firstRound, 1)
	default:
		a.nextRound, a.appender.skipsExpiredStart = max(state.BlobsRetainedFrom, state.VoidBlobsRetainedFrom, 1), !a.options.hasEnd()
	}
	lastRound, err := a.findLastRound(ctx)
	firstRound = cmp.Or(index.FirstRound, a.nextRound)
	if err == nil && lastRound < firstRound {
		return fmt.Errorf("%w: the archive starts at round %d, but the selection ends at round %d", ErrInvalidOptions, firstRound, lastRound)
	}
	return err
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
	if !a.options.EndTime.IsZero() && last != nil && !last.GetWallTime().ToTime().Before(a.options.EndTime) {
		lastRound, err = a.findRoundAt(ctx, a.options.EndTime)
	}
	return min(cmp.Or(lastRound, math.MaxUint64), cmp.Or(a.options.LastRound, math.MaxUint64)), err
}

// appender commits replayed rounds to a continuous archive.
type appender struct {
	source *source
	writer *archive.Writer
	// skipsExpiredStart is true if the caller asked for no particular round, so that an empty archive
	// may start later than planned.
	skipsExpiredStart bool
	// leading holds the blocks of the last step that was not committed, which precede the first round of an archive.
	leading *archive.Blocks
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
	if index.LastRound == 0 {
		addition.Blocks = append(addition.Blocks, p.leading)
	}
	if replayed.lastHeight > replayed.openHeight {
		addition.Blocks = append(addition.Blocks, replayed.blocks)
	}
	if replayed.lastHeight >= index.Head.Checkpoint.Checkpoint.Size {
		if err := p.writeHeadFiles(ctx, index.Head.Last.State.SummaryCount); err != nil {
			return err
		}
		addition.Head = &p.source.view.Head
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

// writeHeadFiles writes what a client needs to sync with the view, given the first writtenCount summaries.
func (p *appender) writeHeadFiles(ctx context.Context, writtenCount uint64) error {
	summaries := p.source.summaries
	indexes := indexSet{{Start: writtenCount - writtenCount%archive.PageLength, End: summaries.count}}
	pending, err := summaries.listSummaries(ctx, indexes.listIndexes(0, indexes.countIndexes()))
	for start := 0; err == nil && start < len(pending); start += archive.PageLength {
		err = p.writer.WritePage(pending[start:min(start+archive.PageLength, len(pending))])
	}
	if err != nil {
		return err
	}
	return p.source.recordHeadFiles(ctx)
}
