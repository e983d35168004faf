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
	data        *io.SectionReader
	// isFrozen and isLookupTable are what the metadata of the file declares. The latter is nil without a declaration.
	isFrozen      bool
	isLookupTable *bool
	// hasFrozenList is true if the file lists its frozen tensors, even if there are none.
	hasFrozenList bool
}

// countElements is exact for every tensor that fits a file, and cannot overflow.
func (e *headerEntry) countElements() float64 {
	count := 1.0
	for _, dimension := range e.Shape {
		count = min(count*float64(dimension), 1<<53)
	}
	return count
}

// fileHeader holds valid entries, sorted by name, and the metadata that docs/training.md specifies.
type fileHeader struct {
	entries      []headerEntry
	dataSize     uint64
	FrozenBase   protocol.Hash `json:"fedledger_frozen_base"`
	Frozen       nameSet       `json:"fedledger_frozen"`
	LookupTables nameSet       `json:"fedledger_lookup_tables"`
}

// nameSet is a JSON array within a string, because safetensors allows only strings as metadata.
type nameSet map[string]bool

func (s *nameSet) UnmarshalText(text []byte) error {
	var names []string
	err := json.Unmarshal(text, &names)
	*s = nameSet{}
	for _, name := range names {
		(*s)[name] = true
	}
	return err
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

// ReadStream returns the file of a model in reader, of which it reads at most one byte more than the header declares.
func ReadStream(reader io.Reader) (Content, error) {
	var file bytes.Buffer
	header, err := readHeader(io.TeeReader(reader, &file), modelLimits)
	if err == nil {
		_, err = file.ReadFrom(io.LimitReader(reader, int64(header.dataSize)+1))
	}
	return bytes.NewReader(file.Bytes()), err
}

func readHeader(reader io.Reader, limits fileLimits) (*fileHeader, error) {
	const hint = "write the file with safetensors, not torch.save"
	var headerSize uint64
	if err := binary.Read(reader, binary.LittleEndian, &headerSize); err != nil {
		return nil, newFormatError("read the header size: %v", err)
	}
	if headerSize > maxHeaderSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "safetensors: header has %d bytes, limit is %d; %s",
			headerSize, maxHeaderSize, hint)
	}
	header, err := io.ReadAll(io.LimitReader(reader, int64(headerSize)))
	switch {
	case err != nil:
		return nil, err
	case uint64(len(header)) < headerSize:
		return nil, newFormatError("header has %d bytes, but the file ends after %d; %s", headerSize, len(header), hint)
	case !utf8.Valid(header) || !json.Valid(header):
		return nil, newFormatError("header is not valid UTF-8 JSON; %s", hint)
	}
	return parseHeader(header, limits)
}

// parseHeader reads the header by tokens, which bounds the memory of one with too many entries.
// As in the safetensors library, the last entry of a repeated name counts.
func parseHeader(text []byte, limits fileLimits) (header *fileHeader, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return nil, newFormatError("header is not a JSON object")
	}
	header, namedEntries := &fileHeader{}, map[string]headerEntry{}
	for entryCount := int64(0); decoder.More(); {
		token, err := decoder.Token()
		name, _ := token.(string)
		if err == nil && name == metadataKey {
			err = decoder.Decode(header)
		} else if err == nil {
			entryCount++
			namedEntries[name], err = decodeEntry(decoder, name)
		}
		if err != nil {
			return nil, newFormatError("header entry %.*q: %v", protocol.MaxTensorNameSize, name, err)
		}
		if entryCount > limits.tensorCount {
			return nil, newLimitError(limits.tensorCount, "tensors")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(namedEntries)) {
		entry := namedEntries[name]
		entry.isFrozen, entry.hasFrozenList = header.Frozen[name], header.Frozen != nil
		if header.LookupTables != nil {
			entry.isLookupTable = new(header.LookupTables[name])
		}
		header.entries = append(header.entries, entry)
	}
	if err = checkEntries(header.entries, limits); err == nil {
		header.dataSize, err = computeDataSize(header.entries)
	}
	return header, err
}

func newLimitError(limit int64, noun string) error {
	return protocol.Errorf(protocol.CodeTooLarge, "safetensors: file has more than %d %s", limit, noun)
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
	return entry, err
}

func checkEntries(entries []headerEntry, limits fileLimits) error {
	if int64(len(entries)) > limits.tensorCount {
		return newLimitError(limits.tensorCount, "tensors")
	}
	var parameterCount float64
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
		if parameterCount += entry.countElements(); entry.DataType == complexDataType {
			parameterCount += entry.countElements()
		}
		if parameterCount > float64(limits.parameterCount) {
			return newLimitError(limits.parameterCount, "parameters")
		}
		expected := entry.countElements() * float64(format.bitCount) / 8
		if actual := entry.DataOffsets[1] - entry.DataOffsets[0]; float64(actual) != expected {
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
