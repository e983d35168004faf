package audit

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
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
	latest *aggregate.Files
}

func (c *contentAuditor) downloadsResults() bool {
	return !c.skipsModelDownloads || c.source.archive != nil
}

// auditBlobs checks and adds every blob of a round.
func (c *contentAuditor) auditBlobs(ctx context.Context, round *replayedStep) (blobs *blobAuditor, err error) {
	err = c.source.readBlobs(ctx, round.manifest, func(readBlob blobReader) error {
		group, ctx := errgroup.WithContext(ctx)
		blobs = newBlobAuditor(c, round, readBlob)
		blobs.startWorkers(ctx, group)
		return group.Wait()
	})
	return blobs, err
}

// auditRound waits for the audit of the blobs of a round, recomputes its model, and checks that the
// stores serve the base model and the result.
func (c *contentAuditor) auditRound(ctx context.Context, round *replayedStep) error {
	summary := round.summary
	group, groupCtx := errgroup.WithContext(ctx)
	var base *aggregate.Files
	group.Go(func() (err error) {
		base, err = c.loadBaseModel(groupCtx, round)
		return err
	})
	// The result is downloaded beside the blobs, but a wrong hash on the ledger is reported
	// in preference to the files being missing.
	var servedErr error
	if summary.Model != round.manifest.BaseModel && c.downloadsResults() {
		group.Go(func() error {
			_, servedErr = c.fetchModel(groupCtx, location{summary.Round, summary.Height}, summary.Model,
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

	result := base
	if summary.Outcome == protocol.OutcomeAggregated {
		sum, err := blobs.mergeSums()
		if err == nil {
			result, err = aggregate.ComputeNextModel(round.config, round.manifest.Round, base, sum, round.manifest.ListIncludedUpdates())
		}
		if err != nil {
			return fmt.Errorf("recompute the model of round %d: %w", summary.Round, err)
		}
	}
	if err := compareModels(location{summary.Round, summary.Height}, summary.Model, result.Hashes); err != nil {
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
	if c.latest = result; hasExpired && c.source.archive == nil && !c.source.isArchive {
		c.latest = nil
	}
	if c.tracker != nil {
		c.tracker.AddSketches(blobs.sketches)
	}
	return nil
}

// archiveSkippedModel writes the model of skipped round numbers, because the round that produced it may not be selected.
func (c *contentAuditor) archiveSkippedModel(ctx context.Context, summary *protocol.Summary) error {
	if c.latest != nil && c.latest.Hashes == summary.Model || summary.Round < c.source.view.GetState().ModelsRetainedFrom {
		return nil
	}
	_, err := c.source.fetchModelFile(ctx, client.ModelFile{Hash: summary.Model.Model, Round: summary.Round, Config: summary.Config})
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
func (c *contentAuditor) loadBaseModel(ctx context.Context, round *replayedStep) (*aggregate.Files, error) {
	hashes, at := round.manifest.BaseModel, location{round.round, round.openHeight}
	if c.latest != nil && c.latest.Hashes == hashes {
		return c.latest, nil
	}
	served, err := c.fetchModel(ctx, at, hashes, c.source.describeBaseModel(round.summary))
	if err != nil {
		return nil, err
	}
	derived, err := aggregate.RestoreFiles(round.config, served)
	if err != nil {
		return nil, at.newFailure("base model: %w", err)
	}
	return derived, compareModels(at, hashes, derived.Hashes)
}

// modelFileNames names the files of a model version in the order of listModelHashes.
var modelFileNames = [...]string{"model", "8-bit copy", "optimizer state"}

func listModelHashes(hashes protocol.ModelHashes) [len(modelFileNames)]protocol.Hash {
	return [...]protocol.Hash{hashes.Model, hashes.Quantized, hashes.Optimizer}
}

// fetchModel downloads the three files with hashes. template holds their other properties.
func (c *contentAuditor) fetchModel(ctx context.Context, at location, hashes protocol.ModelHashes, template client.ModelFile) (*aggregate.Files, error) {
	var files [len(modelFileNames)][]byte
	group, ctx := errgroup.WithContext(ctx)
	for index, hash := range listModelHashes(hashes) {
		group.Go(func() (err error) {
			file := template
			file.Hash = hash
			files[index], err = c.source.fetchModelFile(ctx, file)
			return at.wrapFetchError(fmt.Sprint(modelFileNames[index], " ", hash), err)
		})
	}
	err := group.Wait()
	return &aggregate.Files{Model: files[0], Quantized: files[1], Optimizer: files[2], Hashes: hashes}, err
}

func (s *source) recordModel(ctx context.Context, at location, files *aggregate.Files) error {
	hashes := listModelHashes(files.Hashes)
	for index, data := range [...][]byte{files.Model, files.Quantized, files.Optimizer} {
		if err := s.recordFile(ctx, httpapi.FormatModelPath(hashes[index]), data); err != nil {
			return at.wrapFetchError(modelFileNames[index], err)
		}
	}
	return nil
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
	if committed.BoundReduction != recomputed.BoundReduction {
		return at.newFailure("bound_reduction is %d on the ledger, but %d when recomputed", committed.BoundReduction, recomputed.BoundReduction)
	}
	return nil
}

// blobAuditor downloads, checks and adds the blobs of one round. Its memory depends on the
// blob size and not on the number of blobs, apart from the sketches.
type blobAuditor struct {
	*contentAuditor
	round       *replayedStep
	readBlob    blobReader
	workerCount int
	nextIndex   atomic.Int64
	// sums holds the partial sums that no worker is using. A nil element is a zero sum.
	sums chan *aggregate.Sum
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
	b.sums = make(chan *aggregate.Sum, max(min(workerCount, 2*runtime.GOMAXPROCS(0))/workersPerSum, 1))
	for range cap(b.sums) {
		b.sums <- nil
	}
	if content.tracker != nil {
		b.sketches = make([]*suspect.Sketch, len(round.manifest.Updates))
		b.sketcher = suspect.NewSketcher(schema, round.summary.Manifest)
	}
	return b
}

func (b *blobAuditor) startWorkers(ctx context.Context, group *errgroup.Group) {
	for range b.workerCount {
		group.Go(func() error { return b.runWorker(ctx) })
	}
}

// runWorker audits blobs until none is left. It adds them in batches, which is faster, if they are
// small and all have one slice.
func (b *blobAuditor) runWorker(ctx context.Context) error {
	manifest, schema := b.round.manifest, &b.round.config.Schema
	blobSize := schema.GetBlobSize()
	buffers, pendingCount, sliceIndex := make([][]byte, 1), 0, 0
	if schema.CountSlices() == 1 && blobSize <= maxBlobBufferBytes/aggregate.BatchLength/b.workerCount {
		buffers = make([][]byte, aggregate.BatchLength)
	}
	for ctx.Err() == nil {
		index := int(b.nextIndex.Add(1) - 1)
		if index >= len(manifest.Updates) {
			return b.addBlobs(sliceIndex, buffers[:pendingCount])
		}
		if buffers[pendingCount] == nil {
			buffers[pendingCount] = make([]byte, blobSize)
		}
		sliceIndex = schema.SelectSlice(manifest.Round, manifest.BaseModel.Model, manifest.Updates[index].Unit)
		isSummed, err := b.auditBlob(ctx, index, sliceIndex, buffers[pendingCount])
		if isSummed {
			pendingCount++
		}
		if pendingCount == len(buffers) {
			pendingCount, err = 0, b.addBlobs(sliceIndex, buffers)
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

func (b *blobAuditor) addBlobs(sliceIndex int, blobs [][]byte) error {
	if len(blobs) == 0 {
		return nil
	}
	sum := <-b.sums
	if sum == nil {
		sum = aggregate.NewSum(&b.round.config.Schema)
	}
	err := sum.AddBlobs(sliceIndex, blobs...)
	b.sums <- sum
	return err
}

// mergeSums returns the sum of the included blobs, after the workers have returned.
func (b *blobAuditor) mergeSums() (*aggregate.Sum, error) {
	close(b.sums)
	total := aggregate.NewSum(&b.round.config.Schema)
	for sum := range b.sums {
		if sum == nil {
			continue
		}
		if err := total.Merge(sum); err != nil {
			return nil, err
		}
	}
	return total, nil
}
