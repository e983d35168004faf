package tensor

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"maps"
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

// Parse is OpenModel for a model with its elements.
func Parse(file []byte) (*Model, error) { return loadOpened(OpenModel(bytes.NewReader(file))) }

func loadOpened(model *Model, err error) (*Model, error) {
	if err != nil {
		return nil, err
	}
	return model.Load()
}

// Read is Parse for a stream, of which it reads at most one byte more than the header declares.
func Read(reader io.Reader) (*Model, error) {
	entries, dataSize, err := readHeader(reader)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(reader, int64(dataSize)+1))
	if err != nil {
		return nil, err
	}
	return loadOpened(openData(entries, dataSize, bytes.NewReader(data)))
}

// readHeader returns the valid entries of a file, sorted by name, and the size of their data.
func readHeader(reader io.Reader) (entries []headerEntry, dataSize uint64, err error) {
	const hint = "write the file with safetensors, not torch.save"
	var headerSize uint64
	if err := binary.Read(reader, binary.LittleEndian, &headerSize); err != nil {
		return nil, 0, newFormatError("read the header size: %v", err)
	}
	if headerSize > maxHeaderSize {
		return nil, 0, protocol.Errorf(protocol.CodeTooLarge, "safetensors: header has %d bytes, limit is %d; %s", headerSize, maxHeaderSize, hint)
	}
	header, err := io.ReadAll(io.LimitReader(reader, int64(headerSize)))
	switch {
	case err != nil:
		return nil, 0, err
	case uint64(len(header)) < headerSize:
		return nil, 0, newFormatError("header has %d bytes, but the file ends after %d; %s", headerSize, len(header), hint)
	case !utf8.Valid(header) || !json.Valid(header):
		return nil, 0, newFormatError("header is not valid UTF-8 JSON; %s", hint)
	}
	if entries, err = parseHeader(header); err != nil {
		return nil, 0, err
	}
	dataSize, err = computeDataSize(entries)
	return entries, dataSize, err
}

// parseHeader reads the header by tokens, which bounds the memory of one with too many entries.
// As in the safetensors library, the last entry of a repeated name counts.
func parseHeader(header []byte) ([]headerEntry, error) {
	decoder := json.NewDecoder(bytes.NewReader(header))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, newFormatError("header is not a JSON object")
	}
	namedEntries := map[string]headerEntry{}
	for entryCount := 0; decoder.More(); {
		token, err := decoder.Token()
		name, _ := token.(string)
		if err == nil && name == metadataKey {
			err = decoder.Decode(&struct{}{})
		} else if err == nil {
			entryCount++
			namedEntries[name], err = decodeEntry(decoder, name)
		}
		if err != nil {
			return nil, newFormatError("header entry %.*q: %v", protocol.MaxTensorNameSize, name, err)
		}
		if entryCount > protocol.MaxTensorCount {
			return nil, protocol.Errorf(protocol.CodeTooLarge, "safetensors: file has more than %d tensors", protocol.MaxTensorCount)
		}
	}
	entries := slices.SortedFunc(maps.Values(namedEntries), func(a, b headerEntry) int { return strings.Compare(a.name, b.name) })
	return entries, checkEntries(entries)
}

func decodeEntry(decoder *json.Decoder, name string) (headerEntry, error) {
	entry := headerEntry{name: name}
	var encoded json.RawMessage
	if err := decoder.Decode(&encoded); err != nil {
		return entry, err
	}
	if size := len(name) + len(encoded); size > maxEntrySize {
		return entry, protocol.Errorf(protocol.CodeTooLarge, "it has %d bytes, limit is %d", size, maxEntrySize)
	}
	err := json.Unmarshal(encoded, &entry)
	if entry.DataType == complexDataType {
		entry.DataType, entry.Shape = string(protocol.DataTypeF32), append(entry.Shape, 2)
	}
	return entry, err
}

func checkEntries(entries []headerEntry) error {
	var parameterCount uint64
	for _, entry := range entries {
		format, isSupported := elementFormats[entry.DataType]
		switch {
		case strings.ContainsFunc(entry.name, unicode.IsControl):
			return newFormatError("tensor name %q contains a control character", entry.name)
		case !isSupported:
			return newFormatError("tensor %q has the unknown dtype %q", entry.name, entry.DataType)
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
		bitCount := elementCount * uint64(format.bitCount)
		if actual, expected := entry.DataOffsets[1]-entry.DataOffsets[0], float64(bitCount)/8; float64(actual) != expected {
			return newFormatError("tensor %q has %d bytes, expected %.12g for dtype %s and shape %v", entry.name, actual, expected, entry.DataType, entry.Shape)
		}
	}
	return nil
}

// computeDataSize requires that the data of the tensors has no gaps or overlaps.
func computeDataSize(entries []headerEntry) (uint64, error) {
	var offset uint64
	compareOffsets := func(a, b headerEntry) int { return slices.Compare(a.DataOffsets, b.DataOffsets) }
	for _, entry := range slices.SortedStableFunc(slices.Values(entries), compareOffsets) {
		if entry.DataOffsets[0] != offset {
			return 0, newFormatError("tensor %q starts at data offset %d, expected %d", entry.name, entry.DataOffsets[0], offset)
		}
		offset = entry.DataOffsets[1]
	}
	return offset, nil
}
