package client

import (
	"context"
	"io"

	"github.com/ciderlane/fedledger/internal/platform/transport"
)

// OpenStream returns the unverified body that the preferred source serves at path, for a file that is
// too large for Fetch. It does not fail over. A read fails after FailoverTimeout without progress.
func (c *Client) OpenStream(ctx context.Context, path string) (io.ReadCloser, error) {
	response, err := c.transport.Send(ctx, c.sources.listForRead()[0].target, transport.Request{Path: path, StallTimeout: c.getFailoverTimeout()})
	if err != nil {
		return nil, summarizeFailures("GET "+path, []error{err})
	}
	return response.Body, nil
}
