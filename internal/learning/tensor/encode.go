package tensor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// nameEscaper escapes a JSON string without control characters. encoding/json is not
// used because it also escapes U+2028 and U+2029, which other encoders do not.
var nameEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// fileOrder is the order of the tensors in a canonical file, which aligns every element.
var fileOrder = []protocol.DataType{protocol.DataTypeI64, protocol.DataTypeF32}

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
func GetDataSize(spec *protocol.TensorSpec) int { return GetElementSize(spec) * spec.CountElements() }

// GetElementSize returns the size in bytes of one element of spec.
func GetElementSize(spec *protocol.TensorSpec) int {
	return elementFormats[string(spec.DataType)].bitCount / 8
}

// ComputeFileLayout returns the layout of the canonical file of specs, which are
// sorted by name. Unless frozenBase is zero, the file names that base.
func ComputeFileLayout(specs []protocol.TensorSpec, frozenBase protocol.Hash) FileLayout {
	offsets := make([]int, len(specs))
	entries := make([]string, 0, len(specs))
	if frozenBase != (protocol.Hash{}) {
		entries = append(entries, fmt.Sprintf(`"%s":{"fedledger_frozen_base":"%s"}`, metadataKey, frozenBase))
	}
	dataSize := 0
	for _, dataType := range fileOrder {
		for index := range specs {
			if spec := &specs[index]; spec.DataType == dataType {
				offsets[index] = dataSize
				dataSize += GetDataSize(spec)
				entries = append(entries, formatHeaderEntry(spec, int64(offsets[index]), int64(dataSize)))
			}
		}
	}
	header := formatHeader(entries)
	for index := range offsets {
		offsets[index] += len(header)
	}
	return FileLayout{Header: header, Offsets: offsets, Size: len(header) + dataSize}
}

func formatHeader(entries []string) []byte {
	text := "{" + strings.Join(entries, ",") + "}"
	text += strings.Repeat(" ", -len(text)&7)
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
}

func formatHeaderEntry(spec *protocol.TensorSpec, start, end int64) string {
	dimensions := make([]string, len(spec.Shape))
	for index, dimension := range spec.Shape {
		dimensions[index] = strconv.FormatUint(uint64(dimension), 10)
	}
	return fmt.Sprintf(`"%s":{"dtype":"%s","shape":[%s],"data_offsets":[%d,%d]}`,
		nameEscaper.Replace(spec.Name), spec.DataType, strings.Join(dimensions, ","), start, end)
}

// Encode returns the canonical safetensors file of m.
func (m *Model) Encode() []byte {
	file := bytes.NewBuffer(make([]byte, 0, ComputeFileLayout(m.ListSpecs(), m.FrozenBase).Size))
	if err := m.WriteFile(file); err != nil {
		panic(err) // Only a lazy model fails.
	}
	return file.Bytes()
}

// WriteFile writes the canonical safetensors file of m, which may be lazy.
func (m *Model) WriteFile(writer io.Writer) error {
	specs := m.ListSpecs()
	_, err := writer.Write(ComputeFileLayout(specs, m.FrozenBase).Header)
	var buffer Tensor
	var data []byte
	for _, dataType := range fileOrder {
		for index := range specs {
			if err != nil || specs[index].DataType != dataType {
				continue
			}
			err = m.visitElements(index, &buffer, func(_ int, elements *Tensor) error {
				size := (len(elements.Floats) + len(elements.Integers)) * GetElementSize(&specs[index])
				data = slices.Grow(data[:0], size)[:size]
				elements.StoreElements(data)
				_, err := writer.Write(data)
				return err
			})
		}
	}
	return err
}

// StoreElements writes the little-endian elements of t to the start of data.
func (t *Tensor) StoreElements(data []byte) {
	for index, value := range t.Floats {
		StoreFloat(data[4*index:], value)
	}
	for index, value := range t.Integers {
		binary.LittleEndian.PutUint64(data[8*index:], uint64(value))
	}
}
