package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"

	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// OpenStream returns the unverified body that the preferred source serves at path, for a file that is
// too large for Fetch. It does not fail over, but retries like any read, and resumes an interrupted body.
func (c *Client) OpenStream(ctx context.Context, path string) (io.ReadCloser, error) {
	preferred := c.sources.listForRead()[0]
	// The file transport copies through a pipe.
	if location, err := url.Parse(preferred.target.URL); err == nil && location.Scheme == "file" {
		file, err := os.Open(location.Path + path)
		if err != nil {
			return nil, c.summarizeFailures("read "+path, []error{err})
		}
		return file, nil
	}
	stream := &resumingStream{client: c, ctx: ctx, source: preferred, path: path, body: http.NoBody}
	if _, err := stream.resume(nil); err != nil {
		return nil, err
	}
	return stream, nil
}

// resumingStream reads one file through as many responses as needed.
type resumingStream struct {
	client *Client
	ctx    context.Context
	source source
	path   string
	// body continues at offset.
	body   io.ReadCloser
	offset int64
}

func (s *resumingStream) Close() error { return s.body.Close() }

func (s *resumingStream) Read(buffer []byte) (int, error) {
	size, err := s.readBody(buffer)
	if errors.Is(err, errInterrupted) {
		return s.resume(buffer)
	}
	return size, err
}

// readBody postpones a failure that arrives with data to the next call, since a failed body keeps failing.
func (s *resumingStream) readBody(buffer []byte) (int, error) {
	size, err := s.body.Read(buffer)
	if s.offset += int64(size); err == nil || errors.Is(err, io.EOF) {
		return size, err
	} else if size > 0 {
		return size, nil
	}
	return 0, markInterrupted(err)
}

// resume requests the rest of the file until a response yields data for buffer, which may be empty. Each call
// has new retries, so a stream fails only after repeated failures without progress.
func (s *resumingStream) resume(buffer []byte) (size int, err error) {
	retryErr := s.client.runWithRetries(s.ctx, []source{s.source}, "GET "+s.path, func(policy *retryPolicy) error {
		for failureIndex := 0; ; failureIndex++ {
			if err = s.openBody(policy.startRequest()); err == nil && len(buffer) > 0 {
				size, err = s.readBody(buffer)
			}
			if err == nil || err == io.EOF { //nolint:errorlint // A request that fails with a wrapped io.EOF has not ended the file.
				return nil
			}
			delay, isRetryable := policy.recordFailure(s.source, failureIndex, err)
			if !isRetryable || notify.WaitForDuration(s.ctx, delay) != nil {
				return err
			}
		}
	})
	if retryErr != nil {
		return 0, retryErr
	}
	return size, err
}

func (s *resumingStream) openBody(limits *timeouts) error {
	_ = s.body.Close()
	request := httpclient.Request{Path: s.path, Header: http.Header{}, StallTimeout: limits.stall}
	if s.offset > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", s.offset))
	}
	response, err := s.client.sendRequest(s.ctx, s.source, request) //nolint:bodyclose // Close or the next call does.
	refusal, isRefusal := errors.AsType[*httpclient.ResponseError](err)
	if isRefusal && s.offset > 0 && refusal.Status == http.StatusRequestedRangeNotSatisfiable {
		s.body = http.NoBody // Only the end of a chunked body was missing.
		return nil
	} else if err != nil {
		return err
	}
	if s.body = response.Body; response.StatusCode != http.StatusPartialContent { // A server may ignore Range.
		if _, err := io.CopyN(io.Discard, s.body, s.offset); err != nil {
			return markInterrupted(err)
		}
	}
	return nil
}
