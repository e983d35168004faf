package client

import (
	"context"
	"io"
	"net/url"
	"os"

	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// OpenStream returns the unverified body that the preferred source serves at path, for a file that is
// too large for Fetch. It does not fail over. A read fails after FailoverTimeout without progress.
func (c *Client) OpenStream(ctx context.Context, path string) (io.ReadCloser, error) {
	target := c.sources.listForRead()[0].target
	if location, err := url.Parse(target.URL); err == nil && location.Scheme == "file" { // The file transport copies through a pipe.
		file, err := os.Open(location.Path + path)
		if err != nil {
			return nil, summarizeFailures("read "+path, []error{err})
		}
		return file, nil
	}
	response, err := c.transport.Send(ctx, target, transport.Request{Path: path, StallTimeout: c.getFailoverTimeout()})
	if err != nil {
		return nil, summarizeFailures("GET "+path, []error{err})
	}
	return response.Body, nil
}
