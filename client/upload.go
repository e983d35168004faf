package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

var errUploadQuota = errors.New("depot has lost the blob too often")

// uploadTo completes the tus upload at store, and returns the time from which the store owes a
// receipt. After an interruption it resumes at the same store, which has the earlier bytes.
func (s *submission) uploadTo(ctx context.Context, store source) (time.Time, error) {
	authorization := protocol.AuthorizeUpload(s.client.network.ID, s.key, s.update.Envelope, store.target.Key)
	header := http.Header{}
	header.Set(httpapi.HeaderAuthorization, httpapi.FormatAuthorization(&authorization))
	header.Set(httpapi.HeaderTusResumable, httpapi.TusVersion)
	previousOffset := int64(-1)
	for resumeCount := 0; ; resumeCount++ {
		// The first attempt saves a round trip, because the offset is almost always zero.
		offset := int64(0)
		if s.attemptCount++; s.attemptCount > 1 {
			var err error
			if offset, err = s.requestOffset(ctx, store, header); err != nil || offset == s.update.Size {
				return time.Now(), err
			}
		}
		if s.sentBytes[store.depotIndex] >= maxUploadCopiesPerDepot*s.update.Size {
			return time.Now(), errUploadQuota
		}
		sentTime, err := s.sendRemainder(ctx, store, header, offset)
		if err == nil || !isResumable(err) || offset <= previousOffset || resumeCount == maxUploadResumes {
			return sentTime, err
		}
		previousOffset = offset
	}
}

// isResumable reports whether err is a lost connection or a wrong offset.
func isResumable(err error) bool {
	code := getResponseCode(err)
	return code == protocol.CodeOffsetMismatch || code == protocol.CodeTruncated || code == "" && !isTimeout(err) && !isFatal(err)
}

func (s *submission) requestOffset(ctx context.Context, store source, header http.Header) (offset int64, err error) {
	request := transport.Request{Method: http.MethodHead, Path: httpapi.FormatUploadPath(s.envelope), Header: header}
	err = s.client.streamResponse(ctx, store, s.limits, request, func(response *http.Response, _ io.Reader) error {
		offset, err = parseOffset(response.Header.Get(httpapi.HeaderUploadOffset), s.update.Size)
		return err
	})
	return offset, err
}

func parseOffset(text string, size int64) (int64, error) {
	offset, err := strconv.ParseInt(text, 10, 64)
	if err != nil || offset < 0 || offset > size {
		return 0, fmt.Errorf("header %s is %.32q, expected 0 to %d", httpapi.HeaderUploadOffset, text, size)
	}
	return offset, nil
}

// sendRemainder sends the blob from offset, and returns the time at which its last byte left.
func (s *submission) sendRemainder(ctx context.Context, store source, header http.Header, offset int64) (time.Time, error) {
	size := s.update.Size - offset
	header = header.Clone()
	header.Set("Content-Type", httpapi.ContentTypeUpload)
	header.Set(httpapi.HeaderUploadOffset, strconv.FormatInt(offset, 10))
	header.Set(httpapi.HeaderUploadLength, strconv.FormatInt(s.update.Size, 10))
	if size >= minExpectSize {
		header.Set("Expect", "100-continue")
	}
	body := &uploadBody{
		reader:     io.NewSectionReader(s.update.Blob, offset, size),
		monitor:    newProgressMonitor(ctx, s.limits),
		onLastByte: func() { s.client.emitEvent(store, Event{Kind: EventLastByte, Round: s.envelope.Round}) },
	}
	response, err := s.client.transport.Send(body.monitor.ctx, store.target, transport.Request{
		Method: http.MethodPatch, Path: httpapi.FormatUploadPath(s.envelope), Header: header, Body: body, ContentLength: size,
		StallTimeout: s.limits.stall, ResponseTimeout: s.limits.stall + s.limits.budget,
	})
	if err == nil {
		_ = response.Body.Close() // Only the receipt is trusted.
		if response.Header.Get(httpapi.HeaderUploadOffset) != strconv.FormatInt(s.update.Size, 10) {
			err = errors.New("store acknowledged an incomplete upload")
		} else if body.sentTime.Load() != nil {
			body.monitor.recordSuccess(&s.client.uplink)
		}
	}
	s.sentBytes[store.depotIndex] += body.monitor.transferredSize.Load()
	if cause := context.Cause(body.monitor.ctx); isFatal(cause) {
		err = cause
	}
	err = body.monitor.endTransfer(err)
	if sentTime := body.sentTime.Load(); sentTime != nil && time.Since(*sentTime) > 0 {
		return *sentTime, err
	}
	return time.Now(), err
}

// uploadBody is the body of a PATCH request. The HTTP transport reads it on its own goroutine.
type uploadBody struct {
	reader     *io.SectionReader
	monitor    *progressMonitor
	onLastByte func()
	// sentTime is the estimated time at which the last byte leaves the socket buffer.
	sentTime atomic.Pointer[time.Time]
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	if b.monitor.startTime.IsZero() {
		b.monitor.startTransfer(b.reader.Size())
	}
	size, err := b.reader.Read(buffer)
	isComplete := b.monitor.transferredSize.Add(int64(size)) == b.reader.Size()
	if err != nil && !isComplete {
		b.monitor.cancel(fmt.Errorf("%w: read the blob: %w", errStorage, err))
	}
	if isComplete && size > 0 {
		b.startResponseTimer()
		b.onLastByte()
	}
	return size, err
}

// startResponseTimer gives the store one failover timeout after the socket buffer has drained
// at the rate measured so far.
func (b *uploadBody) startResponseTimer() {
	bufferedFraction := min(1, socketBufferSize/float64(b.reader.Size()))
	drainTime := time.Duration(bufferedFraction * float64(time.Since(b.monitor.startTime)))
	b.sentTime.Store(new(time.Now().Add(drainTime)))
	timer := time.AfterFunc(drainTime+b.monitor.limits.stall, func() { b.monitor.cancel(transport.ErrStalled) })
	context.AfterFunc(b.monitor.ctx, func() { timer.Stop() })
}
