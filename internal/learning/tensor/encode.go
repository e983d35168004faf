package tensor

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// nameEscaper escapes a JSON string without control characters. encoding/json is not
// used because it also escapes U+2028 and U+2029, which other encoders do not.
var nameEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// FileLayout describes the canonical file of a list of tensors.
type FileLayout struct {
	// Header is the start of the file, up to the first byte of tensor data.
	Header []byte
	// Offsets holds the file offset of each tensor's data.
	Offsets []int
	// Size is the size of the file.
	Size int
}

// GetDataSize returns the size in bytes of the elements of spec.
func GetDataSize(spec *protocol.TensorSpec) int {
	return elementFormats[string(spec.DataType)].bitCount / 8 * spec.CountElements()
}

// ComputeFileLayout returns the layout of the canonical file of specs, which are
// sorted by name.
func ComputeFileLayout(specs []protocol.TensorSpec) FileLayout {
	offsets := make([]int, len(specs))
	entries := make([]string, 0, len(specs))
	dataSize := 0
	for _, dataType := range []protocol.DataType{protocol.DataTypeI64, protocol.DataTypeF32} {
		for index := range specs {
			if spec := &specs[index]; spec.DataType == dataType {
				offsets[index] = dataSize
				dataSize += GetDataSize(spec)
				entries = append(entries, formatHeaderEntry(spec, offsets[index], dataSize))
			}
		}
	}
	text := "{" + strings.Join(entries, ",") + "}"
	text += strings.Repeat(" ", -len(text)&7)
	header := append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
	for index := range offsets {
		offsets[index] += len(header)
	}
	return FileLayout{Header: header, Offsets: offsets, Size: len(header) + dataSize}
}

func formatHeaderEntry(spec *protocol.TensorSpec, start, end int) string {
	dimensions := make([]string, len(spec.Shape))
	for index, dimension := range spec.Shape {
		dimensions[index] = strconv.FormatUint(uint64(dimension), 10)
	}
	return fmt.Sprintf(`"%s":{"dtype":"%s","shape":[%s],"data_offsets":[%d,%d]}`,
		nameEscaper.Replace(spec.Name), spec.DataType, strings.Join(dimensions, ","), start, end)
}

// Encode returns the canonical safetensors file of m.
func (m *Model) Encode() []byte {
	layout := ComputeFileLayout(m.ListSpecs())
	file := make([]byte, layout.Size)
	copy(file, layout.Header)
	for index := range m.Tensors {
		data := file[layout.Offsets[index]:]
		for elementIndex, value := range m.Tensors[index].Floats {
			StoreFloat(data[4*elementIndex:], value)
		}
		for elementIndex, value := range m.Tensors[index].Integers {
			binary.LittleEndian.PutUint64(data[8*elementIndex:], uint64(value))
		}
	}
	return file
}
