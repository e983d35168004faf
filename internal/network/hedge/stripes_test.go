package hedge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const pieceDuration, pieceCount, stripesPerSource = 100 * time.Millisecond, 24, 2

// stripeBehavior returns how a source answers its request with requestIndex.
type stripeBehavior func(requestIndex, pieceIndex int) (delay time.Duration, isCorrupt bool, err error)

func serveHonestly(int, int) (time.Duration, bool, error) { return pieceDuration, false, nil }

func refuseRequest(int, int) (time.Duration, bool, error) {
	return time.Millisecond, false, errors.New("source lacks the file")
}

// downloadSimulatedFile checks the content, and returns the number of requests to each source and
// the sources reported as corrupt.
func downloadSimulatedFile(t *testing.T, behaviors ...stripeBehavior) (requestCounts []atomic.Int32, reported protocol.DepotSet, err error) {
	expected := make([]byte, pieceCount*PieceSize-protocol.SegmentSize-1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	chain, err := protocol.ComputeSegmentChain(bytes.NewReader(expected), len(expected))
	testutil.RequireNoError(t, err)
	requestCounts = make([]atomic.Int32, len(behaviors))
	file := StripedFile[int]{
		Hash: chain.GetHash(), Size: len(expected), Sources: []int{0, 1, 2, 3, 4}[:len(behaviors)], RequestsPerSource: stripesPerSource,
		OnCorruption: func(sourceIndex int, _ error) { reported = reported.Add(sourceIndex) },
		ReadFrames: func(ctx context.Context, sourceIndex int, query string, frames []byte) error {
			var segmentIndex int
			if _, err := fmt.Sscanf(query, "?segment=%d&segment_count=4", &segmentIndex); err != nil {
				return err
			}
			delay, isCorrupt, err := behaviors[sourceIndex](int(requestCounts[sourceIndex].Add(1))-1, segmentIndex/segmentsPerPiece)
			for size := 0; size < len(frames); segmentIndex++ {
				frame, _ := chain.BuildFrame(new([protocol.MaxSegmentFrameSize]byte), bytes.NewReader(expected), segmentIndex)
				size += copy(frames[size:], frame)
			}
			if isCorrupt {
				frames[len(frames)-1] ^= 1
			}
			return errors.Join(notify.WaitForDuration(ctx, delay), err)
		},
	}
	actual := make([]byte, len(expected))
	err = file.Download(t.Context(), func(segment []byte, offset int64) error {
		copy(actual[offset:], segment)
		return nil
	})
	if err == nil && !bytes.Equal(actual, expected) {
		t.Fatal("download succeeded with wrong content")
	}
	return requestCounts, reported, err
}

// Three honest sources alone need four piece durations of the simulated clock.
func TestTwoHostileSourcesCostFewPieceDurations(t *testing.T) {
	for name, test := range map[string]struct {
		hostile          stripeBehavior
		maxPieceCount    time.Duration
		expectedReported protocol.DepotSet
	}{
		"refusing": {refuseRequest, 4, 0},
		"silent":   {func(int, int) (time.Duration, bool, error) { return time.Hour, false, nil }, 5, 0},
		"slow":     {func(int, int) (time.Duration, bool, error) { return pieceDuration * 29 / 10, false, nil }, 6, 0},
		"fast until the last pieces": {func(_, pieceIndex int) (time.Duration, bool, error) {
			return pieceDuration/2 + time.Hour*time.Duration(pieceIndex/20), false, nil
		}, 6, 0},
		"corrupt": {func(int, int) (time.Duration, bool, error) { return time.Millisecond, true, nil }, 5, 0b11},
		"corrupt behind a withheld first piece": {func(_, pieceIndex int) (time.Duration, bool, error) {
			return time.Millisecond + time.Hour*time.Duration(max(0, 1-pieceIndex)), true, nil
		}, 9, 0b11},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				_, reported, err := downloadSimulatedFile(t, test.hostile, test.hostile, serveHonestly, serveHonestly, serveHonestly)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "reported sources", reported, test.expectedReported)
				if actual, limit := time.Since(startTime), test.maxPieceCount*pieceDuration+10*time.Millisecond; actual > limit {
					t.Errorf("download took %v, expected at most %v", actual, limit)
				}
			})
		})
	}
}

func TestEquallySlowSourcesRepeatNoPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := func(int, int) (time.Duration, bool, error) { return time.Minute, false, nil }
		startTime := time.Now()
		requestCounts, _, err := downloadSimulatedFile(t, slow, slow, slow, slow, slow)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "duration with two concurrent requests per source", time.Since(startTime), 3*time.Minute)
		requestCount := 0
		for index := range requestCounts {
			requestCount += int(requestCounts[index].Load())
		}
		testutil.RequireEqual(t, "request count", requestCount, pieceCount)
	})
}

func TestFailedSourceIsAskedAgainUntilAllHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent := func(int, int) (time.Duration, bool, error) { return time.Hour, false, errors.New("timeout") }
		_, _, err := downloadSimulatedFile(t, silent, func(requestIndex, pieceIndex int) (time.Duration, bool, error) {
			if requestIndex < 5 {
				return refuseRequest(requestIndex, pieceIndex)
			}
			return serveHonestly(requestIndex, pieceIndex)
		})
		testutil.RequireNoError(t, err)
		if _, _, err = downloadSimulatedFile(t, silent, refuseRequest); !errors.Is(err, ErrNoSource) {
			t.Fatalf("error is %v, expected %v", err, ErrNoSource)
		}
	})
}

// The reader's link needs 1.53 s for the float32 model of 47.7 million parameters.
func TestLargeFileFillsTheLinkOfItsReader(t *testing.T) {
	const size, bytesPerSecond, linkDuration = 190_800_000, 125e6, 1530 * time.Millisecond
	content := bytes.NewReader(make([]byte, size))
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(content, size))
	for _, test := range []struct {
		responseDelay time.Duration
		silentCount   int
	}{{20 * time.Millisecond, 0}, {100 * time.Millisecond, 0}, {100 * time.Millisecond, 2}, {300 * time.Millisecond, 2}} {
		synctest.Test(t, func(t *testing.T) {
			link := make(chan struct{}, 1)
			file := StripedFile[int]{
				Hash: chain.GetHash(), Size: size, Sources: []int{0, 1, 2, 3, 4, 5, 6}[:5+test.silentCount], RequestsPerSource: 6,
				ReadFrames: func(ctx context.Context, sourceIndex int, query string, frames []byte) error {
					var segmentIndex int
					testutil.RequireValue(fmt.Sscanf(query, "?segment=%d", &segmentIndex))
					err := notify.WaitForDuration(ctx, test.responseDelay+time.Duration(sourceIndex/5)*time.Hour)
					for buffer := new([protocol.MaxSegmentFrameSize]byte); len(frames) > 0 && err == nil; segmentIndex++ {
						frame := testutil.RequireValue(chain.BuildFrame(buffer, content, segmentIndex))
						link <- struct{}{}
						err = notify.WaitForDuration(ctx, time.Duration(float64(len(frame))/bytesPerSecond*1e9))
						<-link
						frames = frames[copy(frames, frame):]
					}
					return err
				},
			}
			startTime := time.Now()
			testutil.RequireNoError(t, file.Download(t.Context(), func([]byte, int64) error { return nil }))
			if actual, limit := time.Since(startTime), linkDuration*11/10+3*test.responseDelay; actual > limit {
				t.Errorf("download with %+v took %v, expected at most %v", test, actual, limit)
			}
		})
	}
}

type zeroFile struct{}

func (zeroFile) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestLargeFileHasBoundedReadAheadAndKeepsItsRate(t *testing.T) {
	const largePieceCount, largePieceSize = 4 * maxPieceCount, maxPieceScale * PieceSize
	chain := testutil.RequireValue(protocol.ComputeSegmentChain(zeroFile{}, largePieceCount*largePieceSize))
	for name, test := range map[string]struct{ segmentDuration, hostileDelay, maxDuration time.Duration }{
		"slow disk":      {time.Millisecond, pieceDuration, 17 * time.Second},
		"silent sources": {0, time.Hour, 5 * time.Second}, // Three honest ones alone need 4.3 s.
	} {
		synctest.Test(t, func(t *testing.T) {
			var storedSize, maxReadAhead atomic.Int64
			file := StripedFile[int]{
				Hash: chain.GetHash(), Size: chain.GetSize(), Sources: []int{0, 1, 2, 3, 4}, RequestsPerSource: stripesPerSource,
				ReadFrames: func(ctx context.Context, sourceIndex int, query string, frames []byte) error {
					var segmentIndex int
					_, _ = fmt.Sscanf(query, "?segment=%d", &segmentIndex)
					maxReadAhead.Store(max(maxReadAhead.Load(), int64(segmentIndex)*protocol.SegmentSize-storedSize.Load()))
					var buffer [protocol.MaxSegmentFrameSize]byte
					for size := 0; size < len(frames); segmentIndex++ {
						size += copy(frames[size:], testutil.RequireValue(chain.BuildFrame(&buffer, zeroFile{}, segmentIndex)))
					}
					if sourceIndex < 2 {
						return notify.WaitForDuration(ctx, test.hostileDelay)
					}
					return notify.WaitForDuration(ctx, pieceDuration)
				},
			}
			startTime := time.Now()
			testutil.RequireNoError(t, file.Download(t.Context(), func(segment []byte, _ int64) error {
				time.Sleep(test.segmentDuration)
				storedSize.Add(int64(len(segment)))
				return nil
			}))
			duration := time.Since(startTime)
			t.Log(name, duration, maxReadAhead.Load())
			if readAhead := maxReadAhead.Load(); readAhead > maxReadAheadSize+largePieceSize || duration > test.maxDuration {
				t.Errorf("%s: download took %v, and requested up to %d bytes ahead", name, duration, readAhead)
			}
		})
	}
}
