package tensor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ciderlane/fedledger/protocol"
)

const metadataKey = "__metadata__"

type headerEntry struct {
	name        string
	DataType    string   `json:"dtype"`
	Shape       []uint32 `json:"shape"`
	DataOffsets []uint64 `json:"data_offsets"`
}

func newFormatError(format string, arguments ...any) error {
	return protocol.Errorf(protocol.CodeMalformed, "safetensors: "+format, arguments...)
}

// Parse reads a safetensors file. It converts floating-point tensors to F32, converts
// integer and boolean tensors to I64, and drops metadata. It refuses repeated names,
// and data that overlaps or belongs to no tensor.
func Parse(file []byte) (*Model, error) {
	header, data, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	entries, err := parseHeader(header)
	if err != nil {
		return nil, err
	}
	if err := checkCoverage(entries, uint64(len(data))); err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b headerEntry) int { return strings.Compare(a.name, b.name) })
	model := &Model{Tensors: make([]Tensor, len(entries))}
	for index, entry := range entries {
		if index > 0 && entries[index-1].name == entry.name {
			return nil, newFormatError("tensor %q occurs twice", entry.name)
		}
		model.Tensors[index] = elementFormats[entry.DataType].decodeTensor(entry.name, entry.Shape, data[entry.DataOffsets[0]:entry.DataOffsets[1]])
	}
	return model, nil
}

func splitFile(file []byte) (header, data []byte, err error) {
	if len(file) <= headerSizeLength || file[headerSizeLength] != '{' {
		return nil, nil, newFormatError("file of %d bytes has no JSON header at offset %d; write it with safetensors, not torch.save",
			len(file), headerSizeLength)
	}
	headerSize, content := binary.LittleEndian.Uint64(file), file[headerSizeLength:]
	if headerSize > maxHeaderSize {
		return nil, nil, protocol.Errorf(protocol.CodeTooLarge, "safetensors: header has %d bytes, limit is %d", headerSize, maxHeaderSize)
	}
	if headerSize > uint64(len(content)) {
		return nil, nil, newFormatError("header has %d bytes, but the file ends after %d", headerSize, len(content))
	}
	return content[:headerSize], content[headerSize:], nil
}

// parseHeader reads the header by tokens, because decoding it into a map would hide
// repeated names.
func parseHeader(header []byte) ([]headerEntry, error) {
	if !utf8.Valid(header) || !json.Valid(header) {
		return nil, newFormatError("header is not valid UTF-8 JSON")
	}
	decoder := json.NewDecoder(bytes.NewReader(header))
	if _, err := decoder.Token(); err != nil {
		return nil, newFormatError("header: %v", err)
	}
	var entries []headerEntry
	for decoder.More() {
		token, err := decoder.Token()
		name, isName := token.(string)
		if err != nil || !isName {
			return nil, newFormatError("header is not a JSON object")
		}
		entry := headerEntry{name: name}
		if name == metadataKey {
			err = decoder.Decode(new(map[string]string))
		} else {
			err = decoder.Decode(&entry)
			entries = append(entries, entry)
		}
		if err != nil {
			return nil, newFormatError("header entry %q: %v", name, err)
		}
		if len(entries) > protocol.MaxTensorCount {
			return nil, protocol.Errorf(protocol.CodeTooLarge, "safetensors: file has more than %d tensors", protocol.MaxTensorCount)
		}
	}
	return entries, checkEntries(entries)
}

func checkEntries(entries []headerEntry) error {
	var parameterCount uint64
	for _, entry := range entries {
		format, isSupported := elementFormats[entry.DataType]
		switch {
		case strings.ContainsFunc(entry.name, unicode.IsControl):
			return newFormatError("tensor name %q contains a control character", entry.name)
		case !isSupported:
			return newFormatError("tensor %q has dtype %q, expected %s", entry.name, entry.DataType, supportedDataTypes)
		case entry.Shape == nil || len(entry.DataOffsets) != 2 || entry.DataOffsets[0] > entry.DataOffsets[1]:
			return newFormatError("tensor %q needs a shape and two ascending data_offsets", entry.name)
		}
		elementCount := uint64(1)
		for _, dimension := range entry.Shape {
			elementCount = min(elementCount*uint64(dimension), protocol.MaxParameterCount+1)
		}
		if parameterCount += elementCount; parameterCount > protocol.MaxParameterCount {
			return protocol.Errorf(protocol.CodeTooLarge, "safetensors: file has more than %d parameters", protocol.MaxParameterCount)
		}
		if actual, expected := entry.DataOffsets[1]-entry.DataOffsets[0], elementCount*uint64(format.size); actual != expected {
			return newFormatError("tensor %q has %d bytes, expected %d for dtype %s and shape %v", entry.name, actual, expected, entry.DataType, entry.Shape)
		}
	}
	return nil
}

// checkCoverage requires that the tensors partition dataSize bytes. It reorders entries.
func checkCoverage(entries []headerEntry, dataSize uint64) error {
	slices.SortFunc(entries, func(a, b headerEntry) int {
		return cmp.Or(slices.Compare(a.DataOffsets, b.DataOffsets), strings.Compare(a.name, b.name))
	})
	var offset uint64
	for _, entry := range entries {
		if entry.DataOffsets[0] != offset {
			return newFormatError("tensor %q starts at data offset %d, expected %d", entry.name, entry.DataOffsets[0], offset)
		}
		offset = entry.DataOffsets[1]
	}
	if offset != dataSize {
		return newFormatError("file has %d bytes of tensor data, expected %d", dataSize, offset)
	}
	return nil
}
