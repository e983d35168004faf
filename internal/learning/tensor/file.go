package tensor

import (
	"io"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/protocol"
)

// Content is an open file or its bytes. ReadAt is safe for concurrent use.
type Content interface {
	io.ReaderAt
	Size() int64
}

// ReadRange fills buffer with the bytes of content from offset on.
func ReadRange(content io.ReaderAt, buffer []byte, offset int) error {
	if len(buffer) == 0 {
		return nil
	}
	if size, err := content.ReadAt(buffer, int64(offset)); size < len(buffer) {
		return err
	}
	return nil
}

var rangeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// VisitRange passes size bytes of content from offset on to visit, which may modify but not retain them.
func VisitRange(content io.ReaderAt, offset, size int, visit func(data []byte)) error {
	buffer := rangeBuffers.Get().(*[]byte)
	defer rangeBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	err := ReadRange(content, *buffer, offset)
	if err == nil {
		visit(*buffer)
	}
	return err
}

// OpenModel returns the lazy model in a safetensors file, and reads only its header. It converts
// floating-point and complex tensors to F32, converts integer and boolean tensors to I64, and drops the
// metadata of other programs. It refuses data that overlaps or belongs to no tensor.
func OpenModel(content Content) (*Model, error) {
	header, err := openFile(content, modelLimits)
	if err != nil {
		return nil, err
	}
	model := openEntries(header.entries)
	model.FrozenBase = header.FrozenBase
	return model, nil
}

// openFile returns the header of content, whose entries have their data.
func openFile(content Content, limits fileLimits) (*fileHeader, error) {
	reader := io.NewSectionReader(content, 0, content.Size())
	header, err := readHeader(reader, limits)
	if err != nil {
		return nil, err
	}
	dataOffset, _ := reader.Seek(0, io.SeekCurrent) // It fails only for a negative position.
	if size := content.Size() - dataOffset; uint64(size) != header.dataSize {
		return nil, newFormatError("read %d bytes of tensor data, expected %d", size, header.dataSize)
	}
	for index := range header.entries {
		start, end := int64(header.entries[index].DataOffsets[0]), int64(header.entries[index].DataOffsets[1])
		header.entries[index].data = io.NewSectionReader(content, dataOffset+start, end-start)
	}
	return header, nil
}

// openEntries returns the lazy model with the tensors of entries.
func openEntries(entries []headerEntry) *Model {
	specs := make([]protocol.TensorSpec, len(entries))
	for index, entry := range entries {
		specs[index] = protocol.TensorSpec{Name: entry.name, DataType: protocol.DataTypeF32, Shape: entry.Shape}
		if entry.DataType == complexDataType {
			specs[index].Shape = append(slices.Clip(entry.Shape), 2)
		} else if elementFormats[entry.DataType].decodeFloat == nil {
			specs[index].DataType = protocol.DataTypeI64
		}
	}
	return NewLazyModel(specs, func(output *Tensor, tensorIndex, start int) error {
		entry := &entries[tensorIndex]
		format, count := elementFormats[entry.DataType], len(output.Floats)+len(output.Integers)
		if entry.DataType == complexDataType {
			format = elementFormats[string(protocol.DataTypeF32)]
		}
		data := io.NewSectionReader(entry.data, int64(start/8)*int64(format.bitCount), entry.data.Size())
		return VisitRange(data, 0, count*format.bitCount/8,
			func(elements []byte) { format.decodeElements(output, elements) })
	})
}
