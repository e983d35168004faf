package validator

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/version"
	"github.com/ciderlane/fedledger/protocol"
)

// depotLimits keeps the stores of one depot from using the resources of another.
type depotLimits struct {
	inputQuota, submissions, feeds *semaphore.Weighted
	feedLimiter                    *feedLimiter
	inputLimiter                   *inputLimiter
}

func newDepotLimits() depotLimits {
	return depotLimits{
		inputQuota:   semaphore.NewWeighted(maxInputQueueSize),
		submissions:  semaphore.NewWeighted(maxSubmissionsPerDepot),
		feeds:        semaphore.NewWeighted(maxFeedsPerDepot),
		feedLimiter:  newFeedLimiter(),
		inputLimiter: newInputLimiter(storeBytesPerSecond),
	}
}

func (v *Validator) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+pathMessages, httpserver.HandlerFunc(v.serveMessages))
	mux.Handle("POST "+httpapi.PathEntries, httpserver.HandlerFunc(v.serveEntries))
	mux.Handle("GET "+httpapi.PathFeed, httpserver.HandlerFunc(v.serveFeed))
	mux.Handle("GET "+httpapi.PathValidatorReadiness, httpserver.HandlerFunc(v.serveReadiness))
	mux.Handle("GET "+httpapi.PathValidatorEndpoints, httpserver.HandlerFunc(v.serveEndpoints))
	return mux
}

func (v *Validator) serveEndpoints(writer http.ResponseWriter, request *http.Request) error {
	if _, err := v.findCallerDepot(request); err != nil {
		return err
	}
	snapshot := v.view.Load().snapshot
	depotIndex, isMember := snapshot.Validators.Keys.FindDepot(v.config.Key.GetPublicKey())
	if !isMember {
		return protocol.Errorf(protocol.CodeNotFound, "the key of this validator is not in the roster")
	}
	httpserver.WriteValue(writer, httpserver.CacheNever, &snapshot.Roster[depotIndex].Endpoints)
	return nil
}

func (v *Validator) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	if _, err := v.findCallerDepot(request); err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", httpserver.CacheNever)
	writer.Header().Set(httpapi.HeaderIgnoredClockStep, strconv.FormatInt(int64(v.GetStatus().IgnoredClockStep), 10))
	return v.CheckReadiness()
}

// findCallerDepot returns the index of the depot whose store or validator sent request.
func (v *Validator) findCallerDepot(request *http.Request) (int, error) {
	key, _ := httpserver.GetPeerKey(request)
	return v.findKeyDepot(key)
}

// findKeyDepot also finds a joining depot, which catches up before it is a member.
func (v *Validator) findKeyDepot(key protocol.PublicKey) (int, error) {
	for depotIndex, depot := range v.view.Load().snapshot.GetPeerRoster().All() {
		if key == depot.StoreKey || key == depot.ValidatorKey {
			return depotIndex, nil
		}
	}
	return 0, protocol.Errorf(protocol.CodeForbidden, "key %s is not a store or validator key of the roster", key)
}

func (v *Validator) serveEntries(writer http.ResponseWriter, request *http.Request) error {
	depotIndex, err := v.findCallerDepot(request)
	if err != nil {
		return err
	}
	sender, _ := httpserver.GetPeerKey(request)
	for reader := bufio.NewReader(request.Body); ; {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			writer.WriteHeader(http.StatusAccepted)
			return nil
		} else if err != nil {
			return protocol.Errorf(protocol.CodeTruncated, "read entry frame: %v", err)
		} else if err := v.acceptEntryBatch(request.Context(), depotIndex, sender, reader); err != nil {
			return err
		}
	}
}

func (v *Validator) acceptEntryBatch(ctx context.Context, depotIndex int, sender protocol.PublicKey, reader *bufio.Reader) error {
	limits := &v.depots[depotIndex]
	errCanceled := protocol.Errorf(protocol.CodeOverloaded, "request was canceled before its entries were queued")
	if limits.submissions.Acquire(ctx, 1) != nil {
		return errCanceled
	}
	defer limits.submissions.Release(1)
	if limits.inputLimiter.waitForCredit(ctx) != nil {
		return errCanceled
	}
	entries, size, err := readEntryBatch(reader)
	if err != nil {
		if protocol.GetErrorCode(err) != protocol.CodeTruncated {
			limits.inputLimiter.addCost(malformedMessageCost)
		}
		return err
	}
	limits.inputLimiter.addCost(max(size, minFrameCost))
	accepted, hasForgery := v.verifier.filterSubmission(v.view.Load().snapshot, entries, v.readClocks().Wall)
	limits.inputLimiter.addVerificationCost(entries, hasForgery)
	entries = accepted
	if len(entries) > 0 && v.enqueueInput(ctx, sender, &engine.Message{Entries: entries}, limits.inputQuota, size) != nil {
		return errCanceled
	}
	return nil
}

// readEntryBatch waits for no further frame after the first, because a store keeps its request open.
func readEntryBatch(reader *bufio.Reader) (entries []protocol.Entry, size int, _ error) {
	for len(entries) < maxEntryBatchLength && size < maxEntrySize && reader.Buffered() > 0 {
		frame, err := protocol.ReadFrame(reader, maxEntrySize)
		if protocol.GetErrorCode(err) != "" {
			return nil, 0, err
		} else if err != nil {
			return nil, 0, protocol.Errorf(protocol.CodeTruncated, "read entry frame: %v", err)
		}
		entry, err := protocol.Decode[protocol.Entry](frame)
		if err != nil {
			return nil, 0, err
		}
		entries, size = append(entries, *entry), size+len(frame)
	}
	return entries, size, nil
}

// frameStream is a streaming response. Its first error is sticky.
type frameStream struct {
	writer http.ResponseWriter
	err    error
}

func newFrameStream(writer http.ResponseWriter) *frameStream {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Cache-Control", httpserver.CacheNever)
	return &frameStream{writer: writer}
}

// abortWhenDone interrupts a blocked write when ctx ends. The handler calls the result
// before it returns.
func (s *frameStream) abortWhenDone(ctx context.Context) (stop func()) {
	aborted := make(chan struct{})
	cancelAbort := context.AfterFunc(ctx, func() {
		defer close(aborted)
		_ = http.NewResponseController(s.writer).SetWriteDeadline(time.Now()) // It fails only for a closed connection.
	})
	return func() {
		if !cancelAbort() {
			<-aborted
		}
	}
}

// writeFrame writes HTTP chunks of limited size, because the peer's stall timer sees only whole chunks.
func (s *frameStream) writeFrame(frame []byte) {
	for chunk := range slices.Chunk(frame, maxChunkSize) {
		if s.err == nil {
			_, s.err = s.writer.Write(chunk)
		}
	}
}

func (s *frameStream) flushFrames() error {
	if s.err == nil {
		s.err = http.NewResponseController(s.writer).Flush()
	}
	return s.err
}

// feed is the position of one response of httpapi.PathFeed.
type feed struct {
	validator *Validator
	stream    *frameStream
	// limiter is nil for a store of this validator's depot.
	limiter    *feedLimiter
	depotIndex int
	// nextHeight is the first height not yet sent.
	nextHeight     uint64
	checkpointSize uint64
}

func (v *Validator) serveFeed(writer http.ResponseWriter, request *http.Request) error {
	depotIndex, err := v.findCallerDepot(request)
	if err != nil {
		return err
	}
	fromHeight, err := httpserver.ParseQueryUint(request, httpapi.QueryFromHeight, 1)
	if err != nil {
		return err
	}
	limits := &v.depots[depotIndex]
	if !limits.feeds.TryAcquire(1) {
		return protocol.Errorf(protocol.CodeRateLimited, "depot has %d open feeds, which is the limit", maxFeedsPerDepot)
	}
	defer limits.feeds.Release(1)
	writer.Header().Set(httpapi.HeaderSoftware, httpapi.FormatHeaderValue(protocol.Software{Release: version.Get(), LatestVersion: protocol.LatestVersion}))
	damagedCount := v.db.GetHealth().CountDamagedDatabases()
	writer.Header().Set(httpapi.HeaderDamagedDatabases, strconv.Itoa(damagedCount))
	position := feed{validator: v, stream: newFrameStream(writer), depotIndex: depotIndex, nextHeight: fromHeight}
	if v.view.Load().snapshot.GetPeerRoster()[depotIndex].ValidatorKey != v.config.Key.GetPublicKey() {
		position.limiter = limits.feedLimiter
	} else {
		v.ownFeedCount.Add(1)
		defer v.ownFeedCount.Add(-1)
	}
	heartbeat := time.NewTicker(httpapi.FeedHeartbeatInterval)
	defer heartbeat.Stop()
	for ctx := request.Context(); ctx.Err() == nil; {
		view := v.view.Load()
		if _, err := v.findCallerDepot(request); err != nil || position.writeItems(ctx, view) != nil {
			break
		}
		select {
		case <-ctx.Done():
		case <-view.replaced:
		case <-heartbeat.C:
			if v.db.GetHealth().CountDamagedDatabases() != damagedCount {
				return nil
			}
			position.writeItem(&httpapi.FeedItem{})
		}
	}
	return nil
}

// writeItems sends what view adds.
func (f *feed) writeItems(ctx context.Context, view *ledgerView) error {
	db := f.validator.db
	for ; f.stream.err == nil && f.waitForBudget(ctx) == nil; f.nextHeight++ {
		if f.nextHeight > view.snapshot.Header.Height {
			f.writeCheckpoint(view.checkpoint)
			break
		}
		block, err := db.GetEncodedBlock(f.nextHeight)
		if err != nil {
			f.validator.config.Logger.Debug("feed cannot read a block", "height", f.nextHeight, "error", err)
			return err
		}
		f.writeItem([]any{cbor.RawMessage(block), nil}) // A FeedItem, without decoding the block.
		f.limiter.recordBlock(f.nextHeight, view.snapshot.Header.Height, len(block),
			len(view.snapshot.GetPeerRoster()[f.depotIndex].Endpoints.Stores))
	}
	return f.stream.flushFrames()
}

func (f *feed) writeCheckpoint(signed *protocol.SignedCheckpoint) {
	if signed != nil && signed.Checkpoint.Size > f.checkpointSize {
		f.checkpointSize = signed.Checkpoint.Size
		f.limiter.recordBytes(f.writeItem(&httpapi.FeedItem{Checkpoint: signed}))
	}
}

func (f *feed) writeItem(item any) (size int) {
	frame := protocol.AppendFrame(nil, protocol.Encode(item))
	f.stream.writeFrame(frame)
	return len(frame)
}

func (f *feed) waitForBudget(ctx context.Context) error {
	for delay := f.limiter.getDelay(); delay > 0 && ctx.Err() == nil; delay = f.limiter.getDelay() {
		if err := errors.Join(f.stream.flushFrames(), notify.WaitForDuration(ctx, delay)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
