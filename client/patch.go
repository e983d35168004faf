package client

import (
	"context"
	"io"
	"math"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// PatchBase is an 8-bit or dithered copy that the caller has, so that it needs only the difference to another.
type PatchBase interface {
	GetHash() protocol.Hash
	// ApplyPatch fills the segment with segmentIndex from an untrusted patch. The client verifies it.
	ApplyPatch(segment, patch []byte, segmentIndex int) error
}

// NewPatchBase returns content as ModelFile.Base for the copies under schema, or nil if it has
// another size. content need not be verified: if no store knows it, the whole file is downloaded.
func NewPatchBase(schema *protocol.Schema, content []byte) PatchBase {
	if base, err := patch.NewBase(schema, protocol.HashBytes(content), content); err == nil {
		return base
	}
	return nil
}

// convertBase returns base for patches to a copy of variant, or nil if there can be none.
func convertBase(base PatchBase, variant protocol.CopyVariant) PatchBase {
	if local, isLocal := base.(*patch.Base); !isLocal {
		return base
	} else if converted, isPossible := local.ConvertToVariant(variant); isPossible {
		return converted
	}
	return nil
}

// streamFrom is Client.streamResponse for a request that starts at segmentIndex. It first asks a mirror
// for the patch by a path without a query, which a cache may ignore.
func (d *download) streamFrom(ctx context.Context, current source, limits *timeouts, request httpclient.Request, segmentIndex int,
	consume func(*http.Response, io.Reader) error,
) error {
	ctx = withMaxBodySize(ctx, d.maxSize)
	if base := d.selectBase(int64(segmentIndex)); base != nil && d.hasSegments && current.depotIndex < 0 {
		pathRequest := request
		pathRequest.Path = httpapi.FormatPatchPath(d.expectedHash, base.GetHash(), segmentIndex)
		err := d.client.streamResponse(ctx, current, limits, pathRequest, consume)
		if code := getResponseCode(err); code != protocol.CodeNotFound && code != protocol.CodeForbidden {
			return err
		}
	}
	return d.client.streamResponse(ctx, current, limits, request, consume)
}

// limitToContentLength returns body, whose N reaches zero only at the Content-Length of response.
// A cache may send none.
func limitToContentLength(body io.Reader, response *http.Response) *io.LimitedReader {
	if response.ContentLength < 0 {
		return &io.LimitedReader{R: body, N: math.MaxInt64}
	}
	return &io.LimitedReader{R: body, N: response.ContentLength}
}

var recordBuffers = sync.Pool{New: func() any { return new([patch.MaxRecordSize]byte) }}

// readPatchedFrame fills frame from the next record of body, a result of limitToContentLength.
func (d *download) readPatchedFrame(body *io.LimitedReader, frame []byte, segmentIndex int) error {
	buffer := recordBuffers.Get().(*[patch.MaxRecordSize]byte)
	defer recordBuffers.Put(buffer)
	record, err := protocol.ReadFrameInto(buffer[:], body, patch.MaxRecordSize)
	if err != nil && body.N > 0 && protocol.GetErrorCode(err) != protocol.CodeTooLarge {
		return markInterrupted(err)
	}
	_, segmentSize := protocol.LocateSegment(int(d.size), segmentIndex)
	prefixSize := len(frame) - segmentSize
	if err != nil || copy(frame[:prefixSize], record) < prefixSize {
		return markInvalid(protocol.Errorf(protocol.CodeMalformed, "response has no valid record for segment %d", segmentIndex))
	}
	base := d.selectBase(int64(segmentIndex))
	return markInvalid(base.ApplyPatch(frame[prefixSize:], record[prefixSize:], segmentIndex))
}
