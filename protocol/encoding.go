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

	"github.com/fxamacker/cbor/v2"
)

var (
	encodingMode         = newEncodingMode()
	decodingMode         = newDecodingMode(MaxArrayLength)
	registryDecodingMode = newDecodingMode(MaxRegistrySize / unitOverheadSize)
)

func newEncodingMode() cbor.UserBufferEncMode {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	mode, err := options.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	return mode
}

func newDecodingMode(maxArrayLength int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		MaxNestedLevels:  MaxNestingDepth,
		MaxArrayElements: maxArrayLength,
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
func Encode(value any) []byte {
	marshal := encodingMode.Marshal
	if manifest, isManifest := value.(*Manifest); isManifest && manifest != nil {
		// The library would validate and copy the result of MarshalCBOR, which has megabytes.
		marshal = func(any) ([]byte, error) { return manifest.MarshalCBOR() }
	}
	data, err := marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode parses data, which must be the canonical encoding of one T. Errors have
// code CodeMalformed, or CodeUnsupportedVersion for a versioned format.
func Decode[T any](data []byte) (*T, error) {
	value := new(T)
	mode := decodingMode
	if _, isRegistry := any(value).(*UnitRegistry); isRegistry {
		mode = registryDecodingMode
	}
	if format, isVersioned := any(value).(versioned); isVersioned {
		if err := CheckEncodedVersion(fmt.Sprintf("%T", *value), data, format.getLatestVersion()); err != nil {
			return nil, err
		}
	}
	err := mode.Wellformed(data)
	if err == nil {
		_, err = getShape(reflect.TypeFor[T]()).skipValue(data)
	}
	if manifest, isManifest := any(value).(*Manifest); isManifest && err == nil {
		err = manifest.UnmarshalCBOR(data) // The library would scan data twice more.
	} else if err == nil {
		err = mode.Unmarshal(data, value)
	}
	if GetNewerVersion(err) > 0 {
		return nil, err
	} else if err != nil {
		return nil, Errorf(CodeMalformed, "decode %T: %v", *value, err)
	}
	if !bytes.Equal(Encode(value), data) {
		return nil, Errorf(CodeMalformed, "decode %T: encoding is not canonical", *value)
	}
	return value, nil
}

// List is an array whose elements contain arrays themselves. It is decoded one element at
// a time, up to the first invalid one. The CBOR library instead continues after an error,
// and would allocate a signature for every byte of a malformed block.
type List[T any] []T

// UnmarshalCBOR implements cbor.Unmarshaler.
func (l *List[T]) UnmarshalCBOR(data []byte) error {
	var elements []cbor.RawMessage
	if err := decodingMode.Unmarshal(data, &elements); err != nil {
		return err
	}
	*l = make(List[T], len(elements))
	for index, encoded := range elements {
		element, err := Decode[T](encoded)
		if err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
		(*l)[index] = *element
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
	return ReadFrameInto(nil, reader, maxSize)
}

// ReadFrameInto is ReadFrame, and uses the capacity of buffer for a payload that fits.
func ReadFrameInto(buffer []byte, reader io.Reader, maxSize int) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if int64(size) > int64(maxSize) {
		return nil, Errorf(CodeTooLarge, "frame has %d bytes, limit is %d", size, maxSize)
	}
	if cap(buffer) < int(size) && size > maxPreallocatedFrameSize {
		payload, err := io.ReadAll(io.LimitReader(reader, int64(size)))
		if err == nil && len(payload) < int(size) {
			return nil, io.ErrUnexpectedEOF
		}
		return payload, err
	} else if buffer == nil || cap(buffer) < int(size) {
		buffer = make([]byte, size)
	}
	payload := buffer[:size]
	if _, err := io.ReadFull(reader, payload); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return payload, nil
}
