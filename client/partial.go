package client

import (
	"errors"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// PartialDownload keeps what one interrupted GetModel has received, so that the next call for that file continues
// there. If that was a training copy, a call for the next round's copy patches the same segments from that part, and
// the others from ModelFile.Base. The zero value is empty. It serves one call at a time.
type PartialDownload struct {
	// DiscardedCopy stands for the interrupted training copy if DownloadModel had no destination for it. It lets
	// the units of a simulator share their copies.
	DiscardedCopy PatchBase

	// file is that of the latest call, and source the hash of its 8-bit copy if it is a training copy.
	file    ModelFile
	source  protocol.Hash
	prefix  patchPrefix
	content memoryFile
	// transfer is nil unless content is the start of file.
	transfer *download
}

// patchPrefix is a base for the first segmentCount segments of a copy.
type patchPrefix struct {
	base         PatchBase
	segmentCount int64
}

// HasContentOf reports whether p holds the start of the file with hash.
func (p *PartialDownload) HasContentOf(hash protocol.Hash) bool {
	return p.transfer != nil && p.transfer.expectedHash == hash
}

// selectFile prepares p for a download of file under schema. view may be nil.
func (p *PartialDownload) selectFile(file ModelFile, schema *protocol.Schema, view *View, isDiscarded bool) {
	isSameMode := p.transfer == nil || isDiscarded == (p.transfer.destination == nil)
	if file.Base, file.Partial = nil, nil; p.file.Hash == file.Hash && isSameMode {
		p.file = file
		return
	}
	previous := *p
	*p = PartialDownload{DiscardedCopy: p.DiscardedCopy, file: file}
	if view != nil && view.GetRound().BaseModel.GetCopyHash(file.Variant) == file.Hash {
		p.source = view.GetRound().BaseModel.Quantized
	}
	if previous.transfer == nil || !previous.transfer.hasSegments || previous.source == (protocol.Hash{}) ||
		p.source == (protocol.Hash{}) || previous.file.Round+1 != file.Round ||
		previous.file.Config != file.Config || previous.file.Variant != file.Variant {
		return
	}
	// A patch also reads one block of the adjacent segments of its base, so the last received segment is no base.
	prefix := patchPrefix{base: p.DiscardedCopy, segmentCount: previous.transfer.position.Load() - 1}
	if previous.transfer.destination != nil {
		// Segment 0 is the end of a file, so content has its full size.
		prefix.base = patch.NewPartialBase(schema, previous.source, previous.content[:previous.transfer.size])
	}
	if prefix.base != nil {
		p.prefix = prefix
	}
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
	if p.transfer = nil; !errors.Is(err, ErrUnavailable) {
		p.prefix = patchPrefix{}
	} else if transfer.position.Load() > 0 {
		p.transfer = transfer
	}
}
