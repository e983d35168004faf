package httpapi

import (
	"errors"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/protocol"
)

// ReadValueFrame decodes the next frame of body, and also returns the size of its payload.
func ReadValueFrame[T any](body io.Reader, maxSize int) (_ *T, size int, _ error) {
	frame, err := protocol.ReadFrame(body, maxSize)
	if err != nil {
		return nil, 0, err
	}
	value, err := protocol.Decode[T](frame)
	return value, len(frame), err
}

// ReadBlock is ReadValueFrame for the block at height in a response to FormatBlocksPath. The caller verifies it.
func ReadBlock(body io.Reader, height uint64) (*protocol.CommittedBlock, int, error) {
	block, size, err := ReadValueFrame[protocol.CommittedBlock](body, protocol.MaxBlockSize)
	if err != nil {
		return nil, 0, err
	}
	return block, size, CheckBlockHeight(block, height)
}

// ReadBlocks passes each block of the response to FormatBlocksPath(start, end) to visit as it arrives.
// It reads to the end of body, which lets the next request reuse the connection.
func ReadBlocks(body io.Reader, start, end uint64, visit func(block *protocol.CommittedBlock, size int) error) error {
	for height := start; height < end; height++ {
		block, size, err := ReadBlock(body, height)
		if err == nil {
			err = visit(block, size)
		}
		if err != nil {
			return fmt.Errorf("block at height %d: %w", height, err)
		}
	}
	if _, err := io.ReadFull(body, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return fmt.Errorf("response does not end after the block at height %d", end-1)
	}
	return nil
}

// CheckBlockHeight checks the position of block in a response or a feed.
func CheckBlockHeight(block *protocol.CommittedBlock, expected uint64) error {
	if actual := block.Block.Header.Height; actual != expected {
		return protocol.Errorf(protocol.CodeInvalidBlock, "header has height %d, expected %d", actual, expected)
	}
	return nil
}
