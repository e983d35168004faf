package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/ciderlane/fedledger/internal/platform/flow"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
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
	race := flow.NewRace(c.getDelayedRaceConfig())
	err = c.trySources(ctx, c.sources.listForRead(), "GET "+path, race, func(ctx context.Context, source source, limits *timeouts, turn *hedge.Turn) error {
		return c.streamResponse(ctx, source, limits, transport.Request{Path: path}, func(_ *http.Response, body io.Reader) (err error) {
			if err := turn.Take(protocol.MaxBlockSize); err != nil {
				return err
			}
			reader := &errorRecorder{reader: io.TeeReader(body, turn)}
			if blocks, err = c.readBlocks(reader, start, end, last.Header.ComputeHash()); reader.err != nil {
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
	history := c.buildHistory(c.GetView().Transitions)
	blocks := make([]*protocol.CommittedBlock, 0, end-start)
	var parentHash protocol.Hash
	for height := start; height < end; height++ {
		block, _, err := httpapi.ReadBlock(body, height)
		if err != nil {
			return nil, err
		}
		err = history.VerifyBlock(c.network.ID, block, height)
		if err == nil && height > start {
			err = checkHash("parent", block.Block.Header.Parent, parentHash)
		}
		if err != nil {
			return nil, fmt.Errorf("block at height %d: %w", height, err)
		}
		blocks, parentHash = append(blocks, block), block.Block.Header.ComputeHash()
	}
	if _, err := io.ReadFull(body, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("response does not end after the block at height %d", end-1)
	}
	if err := checkHash(fmt.Sprintf("block at height %d", end-1), parentHash, lastHash); err != nil {
		return nil, err
	}
	return blocks, nil
}
