package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// getTusRaceConfig returns the timing of an upload in protocol version 1, which starts again at each
// depot. Each of two hostile depots may use a third of the time left.
func (c *Client) getTusRaceConfig() flow.RaceConfig {
	budget := max(c.getFailoverTimeout(), c.GetTimeLeft()/protocol.WeakQuorum)
	timeout := cmp.Or(c.failoverTimeout, min(maxFailoverTimeout, budget))
	return flow.RaceConfig{
		HedgeDelay: timeout, ResultDelay: min(2*timeout, budget), TargetDuration: timeout,
		KnownRate: float64(cmp.Or(c.uplinkRate.Load(), c.downlinkRate.Load()/maxLinkAsymmetry, minLinkRate)) / maxTusSlowdown,
	}
}

// sendWithTus completes the upload at store. hasProgress tells whether it got any bytes.
func (s *submission) sendWithTus(ctx context.Context, store source, header http.Header, turn *hedge.Turn) (hasProgress bool, err error) {
	header.Set(httpapi.HeaderTusResumable, httpapi.TusVersion)
	request := transport.Request{Method: http.MethodHead, Path: httpapi.FormatUploadPath(s.envelope), Header: header}
	// The first attempt saves a round trip, because the offset is almost always zero.
	offset := int64(0)
	if s.hasTriedTus.Swap(true) {
		if offset, err = s.requestOffset(ctx, store, request); err != nil || offset == s.update.Size {
			return false, err
		}
	}
	body := &tusBody{submission: s, store: store, turn: turn, reader: io.NewSectionReader(s.update.Blob, offset, s.update.Size-offset)}
	request.Method, request.Header, request.Body, request.ContentLength = http.MethodPatch, header.Clone(), body, body.reader.Size()
	request.Header.Set("Content-Type", httpapi.ContentTypeUpload)
	request.Header.Set(httpapi.HeaderUploadOffset, strconv.FormatInt(offset, 10))
	if request.ContentLength >= minExpectSize {
		request.Header.Set("Expect", "100-continue")
	}
	if offset, err = s.requestOffset(ctx, store, request); err == nil && offset != s.update.Size {
		err = errIncompleteUpload
	}
	return body.sentSize.Load() > 0 || getResponseCode(err) == protocol.CodeOffsetMismatch, err
}

// requestOffset sends request, and returns the offset of the upload afterwards.
func (s *submission) requestOffset(ctx context.Context, store source, request transport.Request) (int64, error) {
	response, err := s.client.transport.Send(ctx, store.target, request)
	if err != nil {
		return 0, err
	}
	_ = response.Body.Close() // Only the receipt is trusted.
	return parseOffset(response.Header.Get(httpapi.HeaderUploadOffset), s.update.Size)
}

func parseOffset(text string, size int64) (int64, error) {
	offset, err := strconv.ParseInt(text, 10, 64)
	if err != nil || offset < 0 || offset > size {
		return 0, fmt.Errorf("header %s is %.32q, expected 0 to %d", httpapi.HeaderUploadOffset, text, size)
	}
	return offset, nil
}

// tusBody is the body of a PATCH request. The HTTP transport reads it on its own goroutine.
type tusBody struct {
	*submission
	store    source
	turn     *hedge.Turn
	reader   *io.SectionReader
	sentSize atomic.Int64
}

func (b *tusBody) Read(buffer []byte) (int, error) {
	if err := b.turn.Take(int(b.reader.Size())); err != nil {
		return 0, err
	}
	size, err := b.reader.Read(buffer)
	isComplete := b.sentSize.Add(int64(size)) == b.reader.Size()
	if err != nil && !isComplete {
		return size, b.failOnReadError(err)
	}
	b.turn.RecordProgress(size)
	b.recordSentBytes(b.store, size, isComplete && size > 0)
	return size, err
}
