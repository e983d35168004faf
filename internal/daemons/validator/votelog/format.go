package votelog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	formatVersion = 2
	// framePrefixSize is the size of the checksum and the payload size that begin a frame.
	framePrefixSize = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// header is the payload of the first frame. Its size is fixed, so it is replaced in place.
type header struct {
	Version uint64
	Key     protocol.PublicKey
	// SyncedSize is a size that the file had at an fsync.
	SyncedSize uint64
}

var headerFrameSize = framePrefixSize + binary.Size(header{})

func encodeFrame(payload []byte) []byte {
	frame := protocol.AppendFrame(make([]byte, crc32.Size, framePrefixSize+len(payload)), payload)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[crc32.Size:], checksumTable))
	return frame
}

// cutFrame returns the payload of the first frame of data and the bytes after that frame. The
// payload is nil if the frame is incomplete or has a wrong checksum.
func cutFrame(data []byte) (payload, rest []byte) {
	if len(data) < framePrefixSize {
		return nil, data
	}
	end := framePrefixSize + uint64(binary.BigEndian.Uint32(data[crc32.Size:]))
	if end > uint64(len(data)) || crc32.Checksum(data[crc32.Size:end], checksumTable) != binary.BigEndian.Uint32(data) {
		return nil, data
	}
	return data[framePrefixSize:end], data[end:]
}

func (h header) encodeFrame() []byte {
	payload, _ := binary.Append(nil, binary.BigEndian, h) // It fails only for a type without fixed size.
	return encodeFrame(payload)
}

// parseFile returns the key and the content of a log.
func parseFile(data []byte) (key protocol.PublicKey, content Content, _ error) {
	var fileHeader header
	payload, rest := cutFrame(data)
	if _, err := binary.Decode(payload, binary.BigEndian, &fileHeader); err != nil {
		return key, Content{}, fmt.Errorf("%w: the header is incomplete or has a wrong checksum", errDamaged)
	}
	if err := protocol.CheckVersion("vote log", fileHeader.Version, formatVersion); err != nil {
		return key, Content{}, err
	}
	for payload, rest = cutFrame(rest); payload != nil; payload, rest = cutFrame(rest) {
		change, err := protocol.Decode[Content](payload)
		if err != nil {
			return key, Content{}, fmt.Errorf("%w: the frame before offset %d: %w", errDamaged, len(data)-len(rest), err)
		}
		content.ApplyChange(change)
	}
	if validSize := uint64(len(data) - len(rest)); validSize < fileHeader.SyncedSize {
		return key, Content{}, fmt.Errorf("%w: %d bytes were synced, but only the first %d are valid", errDamaged, fileHeader.SyncedSize, validSize)
	}
	return fileHeader.Key, content, nil
}
