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
// floating-point and complex tensors to F32, converts integer and boolean tensors to I64, and drops
// metadata. It refuses data that overlaps or belongs to no tensor.
func OpenModel(content Content) (*Model, error) {
	model, _, err := openFile(content)
	return model, err
}

// openFile also returns the header entry of each tensor.
func openFile(content Content) (*Model, []headerEntry, error) {
	reader := io.NewSectionReader(content, 0, content.Size())
	entries, dataSize, err := readHeader(reader)
	if err != nil {
		return nil, nil, err
	}
	dataOffset, _ := reader.Seek(0, io.SeekCurrent) // It fails only for a negative position.
	model, err := openData(entries, dataSize, io.NewSectionReader(content, dataOffset, content.Size()-dataOffset))
	return model, entries, err
}

// openData returns the model whose header has entries and declares dataSize. data is the rest of the file.
func openData(entries []headerEntry, dataSize uint64, data Content) (*Model, error) {
	if uint64(data.Size()) != dataSize {
		return nil, newFormatError("read %d bytes of tensor data, expected %d", data.Size(), dataSize)
	}
	specs := make([]protocol.TensorSpec, len(entries))
	for index, entry := range entries {
		specs[index] = protocol.TensorSpec{Name: entry.name, DataType: protocol.DataTypeI64, Shape: entry.Shape}
		if elementFormats[entry.DataType].decodeFloat != nil {
			specs[index].DataType = protocol.DataTypeF32
		}
	}
	return NewLazyModel(specs, func(output *Tensor, tensorIndex, start int) error {
		entry := &entries[tensorIndex]
		format, count := elementFormats[entry.DataType], len(output.Floats)+len(output.Integers)
		offset := int64(entry.DataOffsets[0]) + int64(start/8)*int64(format.bitCount)
		return VisitRange(io.NewSectionReader(data, offset, data.Size()), 0, count*format.bitCount/8,
			func(elements []byte) {
				format.decodeElements(output, elements)
			})
	}), nil
}
