// Package protocol defines every signed, hashed and stored value of a fedledger
// network, with its canonical encoding and its limits. It performs no I/O.
//
// Values are encoded as deterministic CBOR (RFC 8949, section 4.2.1). A struct is
// an array of its fields in declaration order, a union is a map with one integer
// key, and a nil pointer is null. Decode accepts only the bytes that Encode
// produces, so each value has exactly one hash. docs/protocol.md specifies the
// formats without reference to Go.
//
// Values are immutable once shared, and all functions are safe for concurrent use.
package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// FormatVersion is the version of all formats that this package defines.
const FormatVersion = 1

var (
	// encodingMode and decodingMode cover the types of kindLibrary.
	encodingMode = newEncodingMode()
	decodingMode = newDecodingMode()

	encodingBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

func newEncodingMode() cbor.EncMode {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	mode, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	return mode
}

func newDecodingMode() cbor.DecMode {
	mode, err := cbor.DecOptions{
		MaxNestedLevels:  MaxNestingDepth,
		MaxArrayElements: MaxArrayLength,
		MaxMapPairs:      MaxMapLength,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// Encode returns the canonical encoding of value. It panics if the type of value
// has no CBOR representation, which is a programming error.
func Encode(value any) []byte { return visitEncoding(value, bytes.Clone) }

// visitEncoding passes the encoding of value to visit, which must not retain it.
func visitEncoding[Result any](value any, visit func([]byte) Result) Result {
	buffer := encodingBuffers.Get().(*[]byte)
	*buffer = appendEncoding((*buffer)[:0], value)
	if cap(*buffer) <= maxPooledBufferSize {
		defer encodingBuffers.Put(buffer)
	}
	return visit(*buffer)
}

// Decode parses data, which must be the canonical encoding of one T. Errors have
// code CodeMalformed, or CodeUnsupportedVersion for a versioned format.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	input := decoder{data: data, maxArrayLength: MaxArrayLength}
	if _, isRegistry := any(value).(*UnitRegistry); isRegistry {
		input.maxArrayLength = MaxUnitCount
	}
	if _, isVersioned := any(value).(versioned); isVersioned {
		// A versioned format is an array of fewer than 24 fields that starts with its
		// version, so the check does not depend on the layout of the other fields.
		fields := decoder{data: data[min(1, len(data)):]}
		if version, err := fields.readHead(cborUnsigned); err == nil && version != FormatVersion {
			return nil, CheckVersion(fmt.Sprintf("%T", *value), version)
		}
	}
	if err := input.readValue(getCodec(reflect.TypeFor[T]()), reflect.ValueOf(value).Elem()); err != nil {
		return nil, Errorf(CodeMalformed, "decode %T: %v", *value, err)
	}
	if !visitEncoding(value, func(encoded []byte) bool { return bytes.Equal(encoded, data) }) {
		return nil, Errorf(CodeMalformed, "decode %T: encoding is not canonical", *value)
	}
	return value, nil
}

// versioned marks the formats whose first field is FormatVersion.
type versioned interface{ markVersioned() }

func (Header) markVersioned()   {}
func (State) markVersioned()    {}
func (Manifest) markVersioned() {}
func (Summary) markVersioned()  {}
func (Receipt) markVersioned()  {}
func (Proposal) markVersioned() {}

// CheckVersion returns an error with code CodeUnsupportedVersion unless version is
// FormatVersion.
func CheckVersion(formatName string, version uint64) error {
	if version != FormatVersion {
		return Errorf(CodeUnsupportedVersion, "%s has format version %d, but this release supports version %d",
			formatName, version, FormatVersion)
	}
	return nil
}

// AppendFrame appends payload to buffer, prefixed with its length as a big-endian
// uint32.
func AppendFrame(buffer, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

// ReadFrame returns the payload of the next frame of at most maxSize bytes. It
// returns io.EOF only at a frame boundary.
func ReadFrame(reader io.Reader, maxSize int) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if int64(size) > int64(maxSize) {
		return nil, Errorf(CodeTooLarge, "frame has %d bytes, limit is %d", size, maxSize)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(reader, payload); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return payload, nil
}
