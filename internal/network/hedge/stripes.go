package hedge

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// A piece is the content of one request. journal/publication.md has the measurements.
const (
	// PieceSize is the smallest piece, which a new connection moves in four round trips.
	PieceSize        = segmentsPerPiece * protocol.SegmentSize
	segmentsPerPiece = 4
	// The pieces in flight limit the rate to their size per round trip, and a busy store lengthens that. A file of
	// more than maxPieceCount pieces therefore has larger ones, up to maxPieceScale times PieceSize.
	maxPieceCount = 64
	maxPieceScale = 16
	// maxReadAheadSize limits the pieces that are in flight, or wait in memory for earlier ones or for the disk.
	maxReadAheadSize = 256 << 20
	// initialPieceDuration is Job.InitialDuration of a piece of PieceSize.
	initialPieceDuration = 75 * time.Millisecond
)

// GetPieceScale returns the size of the pieces of a file of size bytes, in multiples of PieceSize.
func GetPieceScale(size int) int { return min(max(1, size/(maxPieceCount*PieceSize)), maxPieceScale) }

// StripedFile describes a file that several sources serve in segments. It is read from all of them at
// once, because one connection is slow on a link with loss or a long round trip.
type StripedFile[Source any] struct {
	// Hash and Size are trusted.
	Hash protocol.Hash
	Size int
	// Sources has one element per depot, in order of preference.
	Sources           []Source
	RequestsPerSource int
	// ReadFrames fills frames with the response of a source to query, within a timeout. Only it is
	// called concurrently.
	ReadFrames func(ctx context.Context, source Source, query string, frames []byte) error
	// OnCorruption reports a source that sent wrong bytes.
	OnCorruption func(Source, error)
}

// stripeSource is a source during one StripedFile.Download.
type stripeSource[Source any] struct {
	source Source
	// validity ends once the source has sent a corrupt piece.
	validity context.Context
	exclude  context.CancelCauseFunc
}

func (s *stripeSource[Source]) GetOwner() any { return s }

// Download passes each verified segment to storeSegment, in order. It fails with ErrNoSource once
// every source has failed for one piece.
func (f *StripedFile[Source]) Download(ctx context.Context, storeSegment func(segment []byte, offset int64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReadAheadSize / (GetPieceScale(f.Size) * PieceSize))
	var lastErr error
	queue := &Queue[*stripeSource[Source]]{MaxWindow: f.RequestsPerSource}
	template := Job[*stripeSource[Source]]{
		HolderCount: len(f.Sources), InitialDuration: initialPieceDuration * time.Duration(GetPieceScale(f.Size)),
		OnFailure: func(_ *stripeSource[Source], failureIndex int, err error) (time.Duration, bool) {
			lastErr = err
			return RetryBackoff.GetDelay(failureIndex), false
		},
	}
	for _, source := range f.Sources {
		added := &stripeSource[Source]{source: source}
		added.validity, added.exclude = context.WithCancelCause(ctx)
		template.Sources = append(template.Sources, added)
	}
	// Each piece is authenticated by the one before, whose goroutine passes the chain on.
	lastChain := make(chan protocol.SegmentChain, 1)
	lastChain <- protocol.NewSegmentChain(f.Hash, f.Size)
	segmentCount := segmentsPerPiece * GetPieceScale(f.Size)
	for firstIndex := 0; firstIndex < protocol.CountSegments(f.Size); firstIndex += segmentCount {
		job, input, output := template, lastChain, make(chan protocol.SegmentChain, 1)
		job.Fetch = func(ctx context.Context, source *stripeSource[Source]) ([]byte, time.Duration, error) {
			frames, err := f.readPiece(ctx, source, firstIndex, segmentCount)
			return frames, 0, err
		}
		lastChain = output
		task := queue.AddJob(ctx, job)
		group.Go(func() error { return f.verifyPiece(ctx, task, input, output, storeSegment) })
	}
	err := group.Wait()
	if errors.Is(err, ErrNoSource) {
		return errors.Join(err, lastErr)
	}
	return err
}

func (f *StripedFile[Source]) readPiece(ctx context.Context, source *stripeSource[Source], firstIndex, segmentCount int,
) ([]byte, error) {
	if source.validity.Err() != nil {
		return nil, context.Cause(source.validity)
	}
	frames := make([]byte, protocol.SumFrameRange(f.Size, firstIndex, firstIndex+segmentCount))
	query := fmt.Sprintf("?%s=%d&%s=%d", httpapi.QuerySegment, firstIndex, httpapi.QuerySegmentCount, segmentCount)
	return frames, f.ReadFrames(ctx, source.source, query, frames)
}

// verifyPiece extends the chain from input by the piece of task, and sends it to output. It repeats
// the job if this piece or an earlier one of the same source is corrupt.
func (f *StripedFile[Source]) verifyPiece(ctx context.Context, task *Task[*stripeSource[Source]], input, output chan protocol.SegmentChain,
	storeSegment func(segment []byte, offset int64) error,
) error {
	for ; ; task = task.queue.AddJob(ctx, task.job) {
		frames, supplier, err := task.WaitForValue()
		if err != nil {
			return err
		}
		var chain protocol.SegmentChain
		select {
		case chain = <-input:
		case <-supplier.validity.Done():
			continue
		}
		extended := chain
		for len(frames) > 0 && supplier.validity.Err() == nil {
			frameSize := protocol.GetFrameSize(f.Size, extended.CountVerified())
			segment, offset, err := extended.AddFrame(frames[:frameSize])
			if err != nil {
				supplier.exclude(err)
				f.OnCorruption(supplier.source, err)
				break
			}
			if err := storeSegment(segment, int64(offset)); err != nil {
				return err
			}
			frames = frames[frameSize:]
		}
		if len(frames) == 0 {
			output <- extended
			return nil
		}
		input <- chain
	}
}
