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
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
)

// maxSniffSize is the input size of http.DetectContentType.
const maxSniffSize = 512

// SendFunc is httpclient.Client.Send.
type SendFunc func(context.Context, transport.Target, httpclient.Request) (*http.Response, error)

// Adapter makes a continuous archive answer like a store, and passes on the requests for any other
// mirror. Only an archive lacks httpapi.PathHead, so each request for it reads the current index.
//
// A response may need several files. Each is a request of its own, so its stall timeout follows its own bytes.
type Adapter struct {
	Next SendFunc
	// MarkInvalid classifies the error of a damaged file, and MarkInterrupted that of a failed body.
	MarkInvalid, MarkInterrupted func(error) error
	// readers maps the transport.Target of an archive to its *reader.
	readers sync.Map
}

// Send is a SendFunc.
func (a *Adapter) Send(ctx context.Context, target transport.Target, request httpclient.Request) (*http.Response, error) {
	path, _, _ := strings.Cut(request.Path, "?")
	if path == httpapi.PathHead {
		response, err := a.Next(ctx, target, request)
		if err == nil && isFallbackPage(response) {
			_ = response.Body.Close()
		} else if !IsMissing(err) {
			return response, err
		}
		if err := a.openReader(ctx, target, request); err != nil {
			return buildHTTPResponse(nil, err)
		}
	}
	value, _ := a.readers.Load(target)
	archive, isArchive := value.(*reader)
	if !isArchive || IsPlainPath(path) {
		return a.Next(ctx, target, request)
	}
	return buildHTTPResponse(archive.buildResponse(ctx, path))
}

// IsMissing reports whether err is the refusal of a missing file. That includes status 403, which object stores
// send to a reader that may not list them.
func IsMissing(err error) bool {
	refusal, isRefusal := errors.AsType[*httpclient.ResponseError](err)
	return isRefusal && (refusal.Status == http.StatusNotFound || refusal.Status == http.StatusForbidden)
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

// openReader reads the index. All files are then read with the stall timeout of headRequest.
func (a *Adapter) openReader(ctx context.Context, target transport.Target, headRequest httpclient.Request) error {
	fetchFile := func(ctx context.Context, path string, maxSize int) ([]byte, error) {
		return a.fetchFile(ctx, target, httpclient.Request{Path: path, StallTimeout: headRequest.StallTimeout}, maxSize)
	}
	data, err := fetchFile(ctx, PathIndex, maxRecordSize)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the source has neither a head nor the index of an archive: %w", fs.ErrNotExist)
	} else if err != nil {
		return err
	}
	index, err := decodeIndex(data)
	if err != nil {
		return a.MarkInvalid(err)
	}
	a.readers.Store(target, &reader{index: index, markInvalid: a.MarkInvalid, fetchFile: fetchFile})
	return nil
}

func (a *Adapter) fetchFile(ctx context.Context, target transport.Target, request httpclient.Request, maxSize int,
) ([]byte, error) {
	response, err := a.Next(ctx, target, request)
	if IsMissing(err) {
		return nil, fmt.Errorf("%s: %w", request.Path, fs.ErrNotExist)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, int64(maxSize))) // A longer file fails its checksum.
	if err != nil {
		return nil, a.MarkInterrupted(fmt.Errorf("%s: %w", request.Path, err))
	}
	return data, nil
}

func buildHTTPResponse(body []byte, err error) (*http.Response, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return nil, httpclient.NewNotFoundError(err.Error())
	} else if err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{},
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}, nil
}
