package hedge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// PieceSize is the content of one request, which a new connection moves in four round trips.
const (
	PieceSize        = segmentsPerPiece * protocol.SegmentSize
	segmentsPerPiece = 4
)

// StripedFile describes a file that several sources serve in segments.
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

type stripeResult struct {
	request flow.StripeRequest
	frames  []byte
	err     error
}

// Download runs a flow.Stripes in real time, and passes each verified segment to storeSegment. It
// fails with ErrNoSource once every source has failed.
func (f *StripedFile[Source]) Download(ctx context.Context, storeSegment func(segment []byte, offset int64) error) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chain, pieces := protocol.NewSegmentChain(f.Hash, f.Size), make([][]byte, (protocol.CountSegments(f.Size)+segmentsPerPiece-1)/segmentsPerPiece)
	stripes := flow.NewStripes(len(pieces), len(f.Sources), f.RequestsPerSource)
	results, cancellations := make(chan stripeResult), map[flow.StripeRequest]context.CancelFunc{}
	var lastErr error
	for stripes.HasSource() {
		started, wakeTime := stripes.Advance(time.Now())
		for _, request := range started {
			requestContext, cancelRequest := context.WithCancel(ctx)
			cancellations[request] = cancelRequest
			requests.Go(func() { f.requestPiece(requestContext, request, results) })
		}
		for request, cancelRequest := range cancellations {
			if !stripes.IsOpen(request) {
				cancelRequest()
				delete(cancellations, request)
			}
		}
		var wakeup <-chan time.Time
		if !wakeTime.IsZero() {
			wakeup = time.After(time.Until(wakeTime))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-wakeup:
		case result := <-results:
			if isOpen := stripes.IsOpen(result.request); isOpen && result.err == nil {
				pieces[result.request.PieceIndex] = result.frames
				stripes.RecordDelivery(time.Now(), result.request)
			} else if isOpen {
				lastErr = result.err
				stripes.RecordFailure(time.Now(), result.request)
			}
		}
		if err := f.verifyPieces(&chain, stripes, pieces, storeSegment); err != nil || chain.IsComplete() {
			return err
		}
	}
	return errors.Join(ErrNoSource, lastErr)
}

func (f *StripedFile[Source]) requestPiece(ctx context.Context, request flow.StripeRequest, results chan<- stripeResult) {
	firstIndex := request.PieceIndex * segmentsPerPiece
	result := stripeResult{request: request, frames: make([]byte, protocol.SumFrameRange(f.Size, firstIndex, firstIndex+segmentsPerPiece))}
	query := fmt.Sprintf("?%s=%d&%s=%d", httpapi.QuerySegment, firstIndex, httpapi.QuerySegmentCount, segmentsPerPiece)
	result.err = f.ReadFrames(ctx, f.Sources[request.SourceIndex], query, result.frames)
	select {
	case results <- result:
	case <-ctx.Done():
	}
}

// verifyPieces extends chain by the pieces that follow it. Each is authenticated by the one before,
// so a mismatch identifies its source.
func (f *StripedFile[Source]) verifyPieces(chain *protocol.SegmentChain, stripes *flow.Stripes, pieces [][]byte, storeSegment func(segment []byte, offset int64) error) error {
	for pieceIndex := chain.CountVerified() / segmentsPerPiece; !chain.IsComplete() && stripes.HasPiece(pieceIndex); pieceIndex++ {
		extended := *chain
		for frames := pieces[pieceIndex]; len(frames) > 0; {
			frameSize := protocol.GetFrameSize(f.Size, extended.CountVerified())
			segment, offset, err := extended.AddFrame(frames[:frameSize])
			if err != nil {
				f.OnCorruption(f.Sources[stripes.RejectPiece(pieceIndex)], err)
				return nil
			}
			if err := storeSegment(segment, int64(offset)); err != nil {
				return err
			}
			frames = frames[frameSize:]
		}
		*chain, pieces[pieceIndex] = extended, nil
	}
	return nil
}
