package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// GetBlocks returns the blocks at heights start to end-1, at most 256. They are in the log of the
// view, and their entries and commit certificates match their headers. Package audit checks
// that the entries are valid.
func (c *Client) GetBlocks(ctx context.Context, start, end uint64) ([]*protocol.CommittedBlock, error) {
	if start >= end || end-start > httpapi.MaxBlocksPerRequest {
		return nil, fmt.Errorf("block range is %d to %d, expected 1 to %d blocks", start, end, httpapi.MaxBlocksPerRequest)
	}
	last, err := c.GetHeader(ctx, end-1)
	if err != nil {
		return nil, err
	}
	var blocks []*protocol.CommittedBlock
	path := httpapi.FormatBlocksPath(start, end)
	race := flow.NewRace(c.GetCommittee(), c.getDelayedRaceConfig())
	err = c.trySources(ctx, c.sources.listForRead(), "GET "+path, race, func(ctx context.Context, source source, limits *timeouts, attempt *hedge.Attempt) error {
		return c.streamResponse(ctx, source, limits, httpclient.Request{Path: path}, func(_ *http.Response, body io.Reader) (err error) {
			if err := attempt.Activate(protocol.MaxBlockSize); err != nil {
				return err
			}
			reader := &errorRecorder{reader: io.TeeReader(body, attempt)}
			blocks, err = c.readBlocks(reader, start, end, last.Header.ComputeHash())
			if reader.err != nil {
				return markInterrupted(reader.err)
			}
			return markInvalid(err)
		})
	})
	if err != nil {
		return nil, err
	}
	return blocks, nil
}

// errorRecorder tells a lost connection from a complete response that lacks bytes.
type errorRecorder struct {
	reader io.Reader
	err    error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	size, err := r.reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return size, err
}

// readBlocks verifies each block as it arrives, so that an endless response costs one frame.
func (c *Client) readBlocks(body io.Reader, start, end uint64, lastHash protocol.Hash) ([]*protocol.CommittedBlock, error) {
	history := checkpoint.NewValidatorHistory(c.network, c.GetView().Transitions...)
	blocks := make([]*protocol.CommittedBlock, 0, end-start)
	var parentHash protocol.Hash
	err := httpapi.ReadBlocks(body, start, end, func(block *protocol.CommittedBlock, _ int) error {
		header := &block.Block.Header
		err := history.VerifyBlock(c.network.ID, block, header.Height)
		if err == nil && header.Height > start {
			err = protocol.CheckHash("parent", header.Parent, parentHash)
		}
		blocks, parentHash = append(blocks, block), header.ComputeHash()
		return err
	})
	if err != nil {
		return nil, err
	}
	return blocks, protocol.CheckHash(fmt.Sprintf("block at height %d", end-1), parentHash, lastHash)
}
