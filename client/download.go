package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// download is the resumable transfer of one content-addressed file.
type download struct {
	client       *Client
	path         string
	expectedHash protocol.Hash
	maxSize      int64
	// destination is nil if the content is only verified.
	destination io.WriterAt
	// urgentRound, unless zero, is the round in which the unit trains from the file.
	urgentRound uint64

	// hasher holds the first size bytes, which contributors sent.
	hasher       hash.Hash
	size         int64
	contributors []source
	// isSingleSource is set after content from several sources was corrupt. From then on, a
	// source resumes only its own bytes, so that corruption is attributable.
	isSingleSource bool
	// lastSource completed the download.
	lastSource source
}

// run downloads from sources. isExpired tells whether a state shows the content as expired; the
// claim of a source is not enough.
func (d *download) run(ctx context.Context, sources []source, isExpired func(*protocol.State) bool) error {
	d.hasher = sha256.New()
	isExpiryClaimed := false
	err := d.client.trySources(ctx, sources, "GET "+d.path, func(source source, limits *timeouts) error {
		err := d.resumeFrom(ctx, source, limits)
		isExpiryClaimed = isExpiryClaimed || getResponseCode(err) == protocol.CodeExpired
		return err
	})
	if err == nil || isFatal(err) || ctx.Err() != nil {
		return err
	}
	view := d.client.GetView()
	if isExpiryClaimed && (view == nil || !isExpired(view.GetState())) {
		// The content may have expired after the view. If this Sync fails, err stands.
		if _, syncErr := d.client.Sync(ctx); isFatal(syncErr) {
			return syncErr
		}
		view = d.client.GetView()
	}
	if view != nil && isExpired(view.GetState()) {
		return fmt.Errorf("GET %s: %w", d.path, ErrExpired)
	}
	return err
}

// resumeFrom completes the file from the current source.
func (d *download) resumeFrom(ctx context.Context, current source, limits *timeouts) error {
	if d.isSingleSource && !slices.Contains(d.contributors, current) {
		d.restart()
	}
	isMixed := slices.ContainsFunc(d.contributors, func(contributor source) bool { return contributor != current })
	err := d.requestRemainder(ctx, current, limits)
	if err == nil {
		err = markInvalid(checkHash("content", protocol.Hash(d.hasher.Sum(nil)), d.expectedHash))
	}
	response, isRefusal := errors.AsType[*transport.ResponseError](err)
	isPrefixTooLong := isRefusal && response.Status == http.StatusRequestedRangeNotSatisfiable
	if !errors.Is(err, ErrVerification) && !isPrefixTooLong {
		d.lastSource = current
		return err
	}
	d.restart()
	if !isMixed {
		return err
	}
	d.isSingleSource = true
	return d.resumeFrom(ctx, current, limits)
}

func (d *download) restart() {
	d.hasher.Reset()
	d.size, d.contributors = 0, nil
}

func (d *download) requestRemainder(ctx context.Context, source source, limits *timeouts) error {
	request := transport.Request{Path: d.path, Header: http.Header{}}
	if d.size > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", d.size))
	}
	if c := d.client; d.urgentRound > 0 {
		request.Header.Set(httpapi.HeaderPriority, httpapi.PriorityUrgent)
		if c.unitKey != nil && source.depotIndex >= 0 {
			authorization := protocol.AuthorizeDownload(c.network.ID, c.unitKey, d.urgentRound, source.target.Key)
			request.Header.Set(httpapi.HeaderSampledUnit, httpapi.FormatHeaderValue(authorization))
		}
	}
	return d.client.streamResponse(ctx, source, limits, request, func(response *http.Response, body io.Reader) error {
		if response.StatusCode != http.StatusPartialContent {
			d.restart()
		}
		if response.ContentLength > d.maxSize-d.size {
			return newOversizeError(d.maxSize)
		}
		if !slices.Contains(d.contributors, source) {
			d.contributors = append(d.contributors, source)
		}
		return d.appendBody(body)
	})
}

func (d *download) appendBody(body io.Reader) error {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	for {
		size, readErr := body.Read(buffer[:])
		if d.size+int64(size) > d.maxSize {
			return newOversizeError(d.maxSize)
		}
		if d.destination != nil {
			if _, err := d.destination.WriteAt(buffer[:size], d.size); err != nil {
				return fmt.Errorf("%w: %w", errStorage, err)
			}
		}
		d.hasher.Write(buffer[:size])
		d.size += int64(size)
		if errors.Is(readErr, io.EOF) {
			return nil
		} else if readErr != nil {
			return markInterrupted(readErr)
		}
	}
}

// memoryFile is an io.WriterAt that grows beyond its capacity only if needed.
type memoryFile []byte

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	*f = append((*f)[:offset], data...)
	return len(data), nil
}

// prefixFile keeps the first maxUnverifiedObjectSize bytes, and discards the rest.
type prefixFile struct{ memoryFile }

func (f *prefixFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) > maxUnverifiedObjectSize {
		return len(data), nil
	}
	return f.memoryFile.WriteAt(data, offset)
}
