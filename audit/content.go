package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// contentAuditor verifies the blobs of one round at a time, and beside them the model files of one round.
type contentAuditor struct {
	source *source
	onBlob func(size int)
	// skipsModelDownloads is Options.SkipsModelDownloads.
	skipsModelDownloads bool
	// tracker is nil unless suspects are requested.
	tracker *suspect.Tracker
	// latest is the last verified model version, which is usually the next base model.
	latest *modelVersion
}

// replaceLatest takes over the files of version, which may be nil.
func (c *contentAuditor) replaceLatest(version *modelVersion) {
	if c.latest != version {
		c.latest.closeFiles()
	}
	c.latest = version
}

func (c *contentAuditor) downloadsResults() bool {
	return !c.skipsModelDownloads || c.source.archive != nil
}

// auditBlobs checks and adds every blob of a round.
func (c *contentAuditor) auditBlobs(ctx context.Context, round *replayedStep) (blobs *blobAuditor, err error) {
	err = c.source.readBlobs(ctx, round.manifest, round.config.Schema.GetBlobSize(), func(readBlob blobReader) error {
		blobs = newBlobAuditor(c, round, readBlob)
		return blobs.addAllBlobs(ctx)
	})
	return blobs, err
}

// auditRound waits for the audit of the blobs of a round, recomputes its model, and checks that the
// stores serve the base model and the result.
func (c *contentAuditor) auditRound(ctx context.Context, round *replayedStep) error {
	summary := round.summary
	group, groupCtx := errgroup.WithContext(ctx)
	var base, result *modelVersion
	defer func() {
		for _, version := range slices.Compact([]*modelVersion{base, result}) {
			if version != c.latest {
				version.closeFiles()
			}
		}
	}()
	group.Go(func() (err error) {
		base, err = c.loadBaseModel(groupCtx, round)
		return err
	})
	// The result is downloaded beside the blobs, but a wrong hash on the ledger is reported
	// in preference to the files being missing.
	var servedErr error
	if summary.Model != round.manifest.BaseModel && c.downloadsResults() {
		group.Go(func() error {
			servedErr = c.source.checkModelIsServed(groupCtx, location{summary.Round, summary.Height}, summary.Model,
				client.ModelFile{Round: summary.Round, Config: summary.Config})
			return nil
		})
	}
	var blobs *blobAuditor
	group.Go(func() (err error) {
		blobs, err = round.blobAudit.waitForResult(groupCtx)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}

	result = base
	if summary.Outcome == protocol.OutcomeAggregated {
		sum := aggregate.NewSum(&round.config.Schema)
		sum.Scheduler = tiles.NewScheduler(ctx)
		err := sum.MergeEncoded(blobs.encodedSum)
		if err == nil {
			result, err = computeNextModel(round, base, sum)
		}
		if err != nil {
			return fmt.Errorf("recompute the model of round %d: %w", summary.Round, err)
		}
	}
	if err := compareModels(location{summary.Round, summary.Height}, summary.Model, result.hashes); err != nil {
		return err
	}
	// A result that a rollback or replacement superseded may expire before the blobs.
	hasExpired := errors.Is(servedErr, client.ErrExpired)
	if hasExpired {
		servedErr = c.source.recordModel(ctx, location{summary.Round, summary.Height}, result)
	}
	if servedErr != nil {
		return servedErr
	}
	// Stores must serve such a result if it is the next base model. An archive already has its files.
	if hasExpired && c.source.archive == nil && !c.source.isArchive {
		c.replaceLatest(nil)
	} else {
		c.replaceLatest(result)
	}
	if c.tracker != nil {
		c.tracker.AddSketches(blobs.sketches)
	}
	return nil
}

// archiveSkippedModel writes the model of skipped round numbers, because the round that produced it may not be selected.
func (c *contentAuditor) archiveSkippedModel(ctx context.Context, summary *protocol.Summary) error {
	if c.latest != nil && c.latest.hashes == summary.Model ||
		summary.Round < c.source.view.GetState().ModelsRetainedFrom {
		return nil
	}
	file := client.ModelFile{Hash: summary.Model.Model, Round: summary.Round, Config: summary.Config}
	_, err := c.source.fetchModelFile(ctx, file, false)
	if err == nil {
		err = c.source.fetchFrozenBase(ctx, location{summary.Round, summary.Height}, file)
	}
	if errors.Is(err, client.ErrExpired) {
		return nil
	}
	if errors.Is(err, client.ErrUnavailable) && c.source.archiveMirrorURL != "" { // An archive of release 0.3 never had it.
		data, probeErr := c.source.client.FetchOptionalFile(ctx, c.source.archiveMirrorURL, httpapi.FormatModelPath(summary.Model.Model), protocol.MaxModelFileSize)
		if data == nil && probeErr == nil {
			return nil
		}
	}
	return location{summary.Round, summary.Height}.wrapFetchError(modelFileNames[0], err)
}

// loadBaseModel returns the base model of round. One that this audit has not recomputed is
// downloaded, and its 8-bit copy, on which the units trained, is derived again.
func (c *contentAuditor) loadBaseModel(ctx context.Context, round *replayedStep) (*modelVersion, error) {
	hashes, at := round.manifest.BaseModel, location{round.round, round.openHeight}
	if c.latest != nil && c.latest.hashes == hashes {
		return c.latest, nil
	}
	c.replaceLatest(nil)
	if err := c.source.fetchFrozenBase(ctx, at, c.source.describeBaseModel(round.summary)); err != nil {
		return nil, err
	}
	served, err := c.source.fetchModel(ctx, at, hashes, c.source.describeBaseModel(round.summary), true)
	if err != nil {
		return nil, err
	}
	derived, err := served.getVersion().DeriveHashes(tiles.NewScheduler(ctx), &round.config.Schema)
	if err == nil {
		err = compareModels(at, hashes, derived)
	} else if protocol.GetErrorCode(err) != "" && ctx.Err() == nil { // A failure of the local disk proves nothing.
		err = at.newFailure("base model: %w", err)
	}
	return served, err
}

func compareModels(at location, committed, recomputed protocol.ModelHashes) error {
	recomputedHashes := listModelHashes(recomputed)
	for index, hash := range listModelHashes(committed) {
		if hash != recomputedHashes[index] {
			return at.newFailure("%s has hash %s on the ledger, but %s when recomputed", modelFileNames[index], hash, recomputedHashes[index])
		}
	}
	if committed.Dithered != recomputed.Dithered {
		return at.newFailure("dithered copies have the hashes %s on the ledger, but %s when recomputed", committed.Dithered, recomputed.Dithered)
	}
	if committed.FrozenBase != recomputed.FrozenBase {
		return at.newFailure("model has the frozen base %s, but its schema has %s", committed.FrozenBase,
			recomputed.FrozenBase)
	}
	if committed.HasSecondMoments != recomputed.HasSecondMoments {
		return at.newFailure("second_moments is %t on the ledger, but not when recomputed", committed.HasSecondMoments)
	}
	if committed.BoundReduction != recomputed.BoundReduction {
		return at.newFailure("bound_reduction is %d on the ledger, but %d when recomputed", committed.BoundReduction, recomputed.BoundReduction)
	}
	return nil
}

// blobAuditor downloads, checks and adds the blobs of one round. Its memory depends on the
// model size and not on the number of blobs, apart from the sketches.
type blobAuditor struct {
	*contentAuditor
	round       *replayedStep
	readBlob    blobReader
	workerCount int
	nextIndex   atomic.Int64
	// encodedSum is the sum of the included blobs, which is a quarter of the size of its totals. The sums
	// of three rounds may wait for their models.
	encodedSum []byte
	// sketches has an element per update, which is nil for an excluded one. It and sketcher
	// are nil unless suspects are requested.
	sketches []*suspect.Sketch
	sketcher *suspect.Sketcher
}

func countBlobWorkers(schema *protocol.Schema, manifest *protocol.Manifest) int {
	return min(maxBlobWorkers, max(maxBlobBufferBytes/schema.GetBlobSize(), 1), len(manifest.Updates))
}

func newBlobAuditor(content *contentAuditor, round *replayedStep, readBlob blobReader) *blobAuditor {
	schema := &round.config.Schema
	workerCount := countBlobWorkers(schema, round.manifest)
	b := &blobAuditor{contentAuditor: content, round: round, readBlob: readBlob, workerCount: workerCount}
	if content.tracker != nil {
		b.sketches = make([]*suspect.Sketch, len(round.manifest.Updates))
		b.sketcher = suspect.NewSketcher(schema, round.summary.Manifest)
	}
	return b
}

// addAllBlobs audits the blobs and sets encodedSum.
func (b *blobAuditor) addAllBlobs(ctx context.Context) (err error) {
	sum := aggregate.NewSum(&b.round.config.Schema)
	sum.Scheduler = tiles.NewScheduler(ctx)
	var sumMutex sync.Mutex
	err = parallel.ForEach(ctx, b.workerCount, b.workerCount, func(ctx context.Context, _ int) error {
		return b.runWorker(ctx, func(summand protocol.Summand, blob []byte) error {
			sumMutex.Lock()
			defer sumMutex.Unlock()
			return sum.AddBlobs(summand, blob)
		})
	})
	if err == nil && b.round.summary.Outcome == protocol.OutcomeAggregated {
		b.encodedSum, err = sum.Encode()
	}
	return err
}

// runWorker audits blobs until none is left.
func (b *blobAuditor) runWorker(ctx context.Context, addBlob func(summand protocol.Summand, blob []byte) error) error {
	manifest, schema := b.round.manifest, &b.round.config.Schema
	blob := make([]byte, schema.GetBlobSize())
	for ctx.Err() == nil {
		index := int(b.nextIndex.Add(1) - 1)
		if index >= len(manifest.Updates) {
			return nil
		}
		summand := b.round.config.ComputeSummand(manifest.Round, manifest.BaseModel.Model, &manifest.Updates[index])
		isSummed, err := b.auditBlob(ctx, index, summand.SliceIndex, blob)
		if isSummed {
			err = addBlob(summand, blob)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// auditBlob fills blob with the update at index and checks it. isSummed tells whether it belongs to the model.
func (b *blobAuditor) auditBlob(ctx context.Context, index, sliceIndex int, blob []byte) (isSummed bool, err error) {
	manifest, schema := b.round.manifest, &b.round.config.Schema
	record := &manifest.Updates[index]
	at := location{manifest.Round, b.round.commitHeights[record.Unit]}
	if err := b.readBlob(ctx, index, blob); err != nil {
		return false, at.wrapFetchError(fmt.Sprint("blob of unit ", record.Unit), err)
	}
	squaredNorms, err := update.ComputeSquaredNorms(schema, blob)
	if err != nil {
		return false, err
	}
	if !slices.Equal(squaredNorms, record.SquaredNorms) {
		return false, at.newFailure("blob of unit %s has squared norms %v, but depots %v attested %v",
			record.Unit, squaredNorms, slices.Collect(record.Holders.All()), record.SquaredNorms)
	}
	b.onBlob(len(blob))
	if manifest.FindExclusion(record.Unit) != nil {
		return false, nil
	}
	if b.sketcher != nil {
		b.sketches[index] = b.sketcher.ComputeSketch(record.Unit, sliceIndex, blob)
	}
	return b.round.summary.Outcome == protocol.OutcomeAggregated, nil
}
