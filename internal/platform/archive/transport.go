package archive

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// maxSniffSize is the input size of http.DetectContentType.
const maxSniffSize = 512

// Transport makes a continuous archive answer like a store, and passes on the requests for any other
// mirror. Only an archive lacks httpapi.PathHead, so each request for it reads the current index.
type Transport struct {
	Next http.RoundTripper
	// MarkInvalid classifies the error of a damaged file.
	MarkInvalid func(error) error
	// readers maps the URL of an archive to its *reader.
	readers sync.Map
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	base := *request.URL
	prefixSize := max(strings.LastIndex(base.Path, "/v1/"), 0)
	path := base.Path[prefixSize:]
	base.Path, base.RawPath, base.RawQuery = base.Path[:prefixSize], "", ""
	if path == httpapi.PathHead {
		response, err := transport.FollowRedirects(t.Next, request)
		if err != nil || !IsMissingStatus(response.StatusCode) && !isFallbackPage(response) {
			return response, err
		}
		_ = response.Body.Close()
		if err := t.openReader(request.Context(), base); err != nil {
			return buildHTTPResponse(request, nil, err)
		}
	}
	value, _ := t.readers.Load(base)
	archive, isArchive := value.(*reader)
	if !isArchive || IsPlainPath(path) {
		return t.Next.RoundTrip(request)
	}
	body, err := archive.buildResponse(request.Context(), path)
	return buildHTTPResponse(request, body, err)
}

// IsMissingStatus includes status 403, which object stores send to a reader that may not list them.
func IsMissingStatus(status int) bool {
	return status == http.StatusNotFound || status == http.StatusForbidden
}

// isFallbackPage reports whether the response for a head is the HTML page with which some web servers answer
// every unknown path. A head never starts like markup.
func isFallbackPage(response *http.Response) bool {
	if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return false
	}
	body := bufio.NewReader(response.Body)
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	prefix, _ := body.Peek(maxSniffSize) // A short body fails its verification.
	return strings.HasPrefix(http.DetectContentType(prefix), "text/")
}

func (t *Transport) openReader(ctx context.Context, base url.URL) error {
	r := &reader{markInvalid: t.MarkInvalid, fetchFile: func(ctx context.Context, path string, maxSize int) ([]byte, error) {
		return t.fetchFile(ctx, base, path, maxSize)
	}}
	data, err := r.fetchFile(ctx, PathIndex, maxRecordSize)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the source has neither a head nor the index of an archive: %w", fs.ErrNotExist)
	} else if err != nil {
		return err
	}
	if r.index, err = decodeIndex(data); err != nil {
		return t.MarkInvalid(err)
	}
	t.readers.Store(base, r)
	return nil
}

func (t *Transport) fetchFile(ctx context.Context, base url.URL, path string, maxSize int) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base.String()+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := transport.FollowRedirects(t.Next, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if IsMissingStatus(response.StatusCode) {
		return nil, fmt.Errorf("%s: %w", path, fs.ErrNotExist)
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: HTTP status %d", path, response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, int64(maxSize))) // A longer file fails its checksum.
}

func buildHTTPResponse(request *http.Request, body []byte, err error) (*http.Response, error) {
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Request: request}
	if errors.Is(err, fs.ErrNotExist) {
		response.StatusCode = httpapi.GetHTTPStatus(protocol.CodeNotFound)
		response.Header.Set(httpapi.HeaderErrorMessage, err.Error())
	} else if err != nil {
		return nil, err
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, nil
}
