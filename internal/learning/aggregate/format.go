package aggregate

import (
	"bytes"
	"encoding/binary"

	"github.com/ciderlane/fedledger/protocol"
)

// formatVersion is the format version of the files with a prefix.
const formatVersion = 1

// prefixSize is the size of the four magic bytes and the little-endian uint32 version
// that start each format of this package.
const prefixSize = 8

type fileFormat struct{ name, magic string }

var (
	sumFormat       = fileFormat{name: "sum", magic: "FLSM"}
	quantizedFormat = fileFormat{name: "8-bit copy", magic: "FLQ8"}
	optimizerFormat = fileFormat{name: "optimizer state", magic: "FLOP"}
)

// newFile returns size bytes that are zero after the prefix.
func (f fileFormat) newFile(size int) []byte {
	file := make([]byte, size)
	copy(file, f.magic)
	binary.LittleEndian.PutUint32(file[len(f.magic):], formatVersion)
	return file
}

func (f fileFormat) checkPrefix(file []byte) error {
	if len(file) < prefixSize || !bytes.HasPrefix(file, []byte(f.magic)) {
		return protocol.Errorf(protocol.CodeMalformed, "%s does not start with %q and a version", f.name, f.magic)
	}
	return protocol.CheckVersion(f.name, uint64(binary.LittleEndian.Uint32(file[len(f.magic):])), formatVersion)
}

func (f fileFormat) checkFile(file []byte, expectedSize int) error {
	if err := f.checkPrefix(file); err != nil {
		return err
	}
	if len(file) != expectedSize {
		return protocol.Errorf(protocol.CodeSizeMismatch, "%s has %d bytes, expected %d", f.name, len(file), expectedSize)
	}
	return nil
}
