package blobfiles

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// A record starts with the unit, the big-endian loss and the blob hash.
const (
	recordLossOffset = len(protocol.PublicKey{})
	recordHashOffset = recordLossOffset + 4
	recordHeaderSize = recordHashOffset + len(protocol.Hash{})
)

func encodeHeader(key Key) []byte {
	return slices.Concat(key.Unit[:], binary.BigEndian.AppendUint32(nil, uint32(key.Loss)), key.Blob[:])
}

func parseHeader(round uint64, header []byte) Key {
	return Key{
		Round: round,
		Unit:  protocol.PublicKey(header),
		Loss:  protocol.Float32(binary.BigEndian.Uint32(header[recordLossOffset:])),
		Blob:  protocol.Hash(header[recordHashOffset:]),
	}
}

// pack is one file of records. Only the process that created it appends to it.
type pack struct {
	// number orders the packs of a round. It is zero for the only pack of an earlier release.
	number   uint64
	blobSize int
	fileSize int64
	// isScanned is true while the records may be only in the page cache of a killed process.
	isScanned bool
	// hasError is true after a failed read or fsync of a scanned pack. Its records are then uncertain, so
	// the round is neither sealed nor compacted until it is loaded again.
	hasError bool
	// hasSyncError is true if the error was that of the fsync.
	hasSyncError bool
}

func (p *pack) formatName() string {
	if p.number == 0 {
		return fmt.Sprintf("blobs-%d.pack", p.blobSize)
	}
	return fmt.Sprintf("blobs-%d-%d.pack", p.blobSize, p.number)
}

// parsePackName returns nil if name is not that of a pack.
func parsePackName(name string) *pack {
	parsed := &pack{}
	_, _ = fmt.Sscanf(name, "blobs-%d-%d.pack", &parsed.blobSize, &parsed.number) // The number is optional.
	if parsed.blobSize < 1 || parsed.formatName() != name {
		return nil
	}
	return parsed
}

func (p *pack) getRecordSize() int64 { return int64(recordHeaderSize) + int64(p.blobSize) }

// scanRecords visits each record whose blob has the hash in its header. It fails only for a lack of resources.
func (p *pack) scanRecords(files *vfs.SharedFiles, path string, visit func(header []byte, found location)) error {
	p.isScanned = true
	if int64(p.blobSize) > p.fileSize {
		return nil
	}
	file, err := files.Open(path)
	if err != nil {
		return p.recordError(err)
	}
	defer file.Close()
	record := make([]byte, p.getRecordSize())
	for offset := int64(0); offset+p.getRecordSize() <= p.fileSize; offset += p.getRecordSize() {
		size, err := file.ReadAt(record, offset)
		if size < len(record) {
			if err := p.recordError(err); err != nil {
				return err
			}
		} else if protocol.HashBytes(record[recordHeaderSize:]) == protocol.Hash(record[recordHashOffset:]) {
			visit(record, location{pack: p, offset: offset, checksum: crc32.ChecksumIEEE(record[recordHeaderSize:])})
		}
	}
	return nil
}

func (p *pack) recordError(err error) error {
	if vfs.IsResourceError(err) {
		return err
	}
	p.hasError = true
	return nil
}

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

// writeRecords writes the blobs of requests from offset on, and syncs the file. It uses one
// descriptor for both, because a later one may not see a write-back error.
func writeRecords(filesystem vfs.FS, path string, offset int64, requests []*writeRequest) error {
	file, err := filesystem.OpenReadWrite(path, vfs.Category)
	if err != nil {
		return err
	}
	writer := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(writer)
	writer.Reset(io.NewOffsetWriter(file, offset))
	for _, request := range requests {
		_, _ = writer.Write(encodeHeader(request.key)) // Flush returns the first error.
		for _, part := range request.parts {
			_, _ = writer.Write(part)
		}
	}
	err = writer.Flush()
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// syncFile makes a file durable that an earlier process wrote.
func syncFile(filesystem vfs.FS, path string) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
