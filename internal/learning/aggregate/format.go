package aggregate

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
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
	momentsFormat   = fileFormat{name: "optimizer state", magic: "FLOM"}
)

func (f fileFormat) newPrefix() []byte {
	return binary.LittleEndian.AppendUint32([]byte(f.magic), formatVersion)
}

func (f fileFormat) checkPrefix(file []byte) error {
	if len(file) < prefixSize || !bytes.HasPrefix(file, []byte(f.magic)) {
		return protocol.Errorf(protocol.CodeMalformed, "%s does not start with %q and a version", f.name, f.magic)
	}
	return protocol.CheckVersion(f.name, uint64(binary.LittleEndian.Uint32(file[len(f.magic):])), formatVersion)
}

func (f fileFormat) checkFile(file tensor.Content, expectedSize int) error {
	prefix := make([]byte, min(prefixSize, file.Size()))
	if err := cmp.Or(tensor.ReadRange(file, prefix, 0), f.checkPrefix(prefix)); err != nil {
		return err
	}
	if file.Size() != int64(expectedSize) {
		return protocol.Errorf(protocol.CodeSizeMismatch, "%s has %d bytes, expected %d", f.name, file.Size(),
			expectedSize)
	}
	return nil
}
