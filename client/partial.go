package client

import (
	"errors"

	"github.com/ciderlane/fedledger/protocol"
)

// PartialDownload keeps what one interrupted GetModel has received, so that the next call for that
// file continues there. The zero value is empty. It serves one call at a time.
type PartialDownload struct {
	content memoryFile
	// transfer is nil unless content is the start of its file.
	transfer *download
}

// HasContentOf reports whether p holds the start of the file with hash.
func (p *PartialDownload) HasContentOf(hash protocol.Hash) bool {
	return p.transfer != nil && p.transfer.expectedHash == hash
}

// resumeTransfer gives the new transfer the position of the interrupted one.
func (p *PartialDownload) resumeTransfer(transfer *download) {
	if !p.HasContentOf(transfer.expectedHash) || p.transfer.hasSegments != transfer.hasSegments {
		return
	}
	previous := p.transfer
	transfer.position.Store(previous.position.Load())
	transfer.isSingleSource.Store(previous.isSingleSource.Load())
	transfer.size, transfer.chain, transfer.hasher, transfer.contributors = previous.size, previous.chain, previous.hasher, previous.contributors
}

// recordTransfer keeps transfer if an outage or a cancellation ended it with err.
func (p *PartialDownload) recordTransfer(transfer *download, err error) {
	if p.transfer = nil; errors.Is(err, ErrUnavailable) && transfer.position.Load() > 0 {
		p.transfer = transfer
	}
}
