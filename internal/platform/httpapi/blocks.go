package httpapi

import (
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/protocol"
)

// ReadBlock reads the next block of a response to FormatBlocksPath, which must be at height. It also
// returns the size of its encoding. The caller verifies the block.
func ReadBlock(body io.Reader, height uint64) (_ *protocol.CommittedBlock, size int, _ error) {
	frame, err := protocol.ReadFrame(body, protocol.MaxBlockSize)
	if err != nil {
		return nil, 0, fmt.Errorf("block at height %d: %w", height, err)
	}
	block, err := protocol.Decode[protocol.CommittedBlock](frame)
	if err != nil {
		return nil, 0, fmt.Errorf("block at height %d: %w", height, err)
	}
	return block, len(frame), CheckBlockHeight(block, height)
}

// CheckBlockHeight checks the position of block in a response or a feed.
func CheckBlockHeight(block *protocol.CommittedBlock, expected uint64) error {
	if actual := block.Block.Header.Height; actual != expected {
		return protocol.Errorf(protocol.CodeInvalidBlock, "block at height %d: header has height %d", expected, actual)
	}
	return nil
}
