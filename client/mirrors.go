package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
)

// compressionPattern matches a Content-Encoding that names a compression. An object store may repeat any other value
// of the upload, such as "aws-chunked", with the unchanged content.
var compressionPattern = regexp.MustCompile(`(?i)\b(gzip|deflate|compress|br|zstd)\b`)

// sendRequest is httpclient.Client.Send for a read from a store or a mirror.
func (c *Client) sendRequest(ctx context.Context, source source, request httpclient.Request) (*http.Response, error) {
	if source.depotIndex >= 0 {
		return c.transport.Send(ctx, source.target, request)
	}
	return c.archives.Send(ctx, source.target, request)
}

// sendToMirror sends request to what may be a cache, a proxy or an ordinary web server.
func (c *Client) sendToMirror(ctx context.Context, target transport.Target, request httpclient.Request,
) (*http.Response, error) {
	separator := "?"
	if strings.Contains(request.Path, "?") {
		separator = "&"
	}
	request.Path += separator + httpapi.QueryNetwork + "=" + httpapi.FormatNetworkTag(c.network.ID)
	if request.Header = request.Header.Clone(); request.Header == nil {
		request.Header = http.Header{}
	}
	// Without this header, RFC 9110 lets a server choose any content coding.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := c.transport.Send(ctx, target, request)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
		return nil, markInterrupted(err)
	} else if err != nil {
		return nil, err
	}
	if coding := response.Header.Get("Content-Encoding"); compressionPattern.MatchString(coding) {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%s has Content-Encoding %.32q, although the request accepts only identity", request.Path, coding)
	}
	return response, nil
}

// hasSingleSource reports whether c is a reader with one mirror. Nothing can replace that source, so a slow
// response is better than none.
func (c *Client) hasSingleSource() bool { return c.unitKey == nil && len(c.sources.mirrors) == 1 }

// minResumeCount is the number of interruptions of a single source that a read outlasts.
const minResumeCount = 3

// mustResume reports whether a request is repeated after its failure with failureIndex, even if RetryDuration has
// passed. On a slow link, one response can outlast that duration. A stall has had its timeout already.
func (c *Client) mustResume(failureIndex int, err error) bool {
	return c.hasSingleSource() && errors.Is(err, errInterrupted) && !isTimeout(err) && failureIndex < minResumeCount
}
