package protocol

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/fxamacker/cbor/v2"
)

// Major types and simple values of RFC 8949, as the first byte of an item.
const (
	cborUnsigned byte = 0x00
	cborNegative byte = 0x20
	cborBytes    byte = 0x40
	cborText     byte = 0x60
	cborArray    byte = 0x80
	cborMap      byte = 0xa0
	cborNull     byte = 0xf6

	cborTypeMask byte = 0xe0
	// cborUint8 is the first of the four codes for an argument of 1, 2, 4 and 8 bytes.
	cborUint8 = 24
)

type codecKind int

const (
	// kindLibrary leaves a type to the CBOR library. The other kinds produce the same bytes as the
	// library, which copies byte arrays one element at a time and decodes past the first error.
	kindLibrary codecKind = iota
	kindUnsigned
	kindSigned
	kindText
	kindBytes
	kindArray
	kindPointer
	kindStruct
	kindUnion
	kindInterface
)

// codec encodes and decodes the addressable values of one type, which must not be recursive.
type codec struct {
	kind    codecKind
	element *codec
	// fields omits the leading "_" field of a kindStruct.
	fields []*codec
}

// codecs maps a reflect.Type to its *codec.
var codecs sync.Map

func getCodec(valueType reflect.Type) *codec {
	cached, isCached := codecs.Load(valueType)
	if !isCached {
		cached, _ = codecs.LoadOrStore(valueType, newCodec(valueType))
	}
	return cached.(*codec)
}

func newCodec(valueType reflect.Type) *codec {
	switch reflect.New(valueType).Interface().(type) {
	case cbor.Marshaler, encoding.BinaryMarshaler:
		return &codec{kind: kindLibrary}
	}
	switch valueType.Kind() {
	case reflect.Uint, reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return &codec{kind: kindUnsigned}
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return &codec{kind: kindSigned}
	case reflect.String:
		return &codec{kind: kindText}
	case reflect.Array, reflect.Slice:
		if valueType.Elem().Kind() == reflect.Uint8 {
			return &codec{kind: kindBytes}
		}
		return &codec{kind: kindArray, element: getCodec(valueType.Elem())}
	case reflect.Pointer:
		return &codec{kind: kindPointer, element: getCodec(valueType.Elem())}
	case reflect.Struct:
		return newStructCodec(valueType)
	case reflect.Interface:
		return &codec{kind: kindInterface}
	default:
		return &codec{kind: kindLibrary}
	}
}

// newStructCodec covers a struct that starts with a "toarray" field, and a union of pointers, slices
// and uint64 numbers with the keys 1 to at most 23, whose head is one byte.
func newStructCodec(structType reflect.Type) *codec {
	result := &codec{kind: kindUnion}
	for index := range structType.NumField() {
		field := structType.Field(index)
		tag := field.Tag.Get("cbor")
		if index == 0 && field.Name == "_" && tag == ",toarray" {
			result.kind = kindStruct
			continue
		}
		isElement := result.kind == kindStruct && tag == "" && field.Tag.Get("json") != "-"
		isVariant := result.kind == kindUnion && index+1 < cborUint8 && tag == strconv.Itoa(index+1)+",keyasint,omitempty" &&
			slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Uint64}, field.Type.Kind())
		if !isElement && !isVariant || !field.IsExported() || field.Anonymous {
			return &codec{kind: kindLibrary}
		}
		result.fields = append(result.fields, getCodec(field.Type))
	}
	return result
}

func appendHead(buffer []byte, majorType byte, argument uint64) []byte {
	switch {
	case argument < cborUint8:
		return append(buffer, majorType|byte(argument))
	case argument <= math.MaxUint8:
		return append(buffer, majorType|cborUint8, byte(argument))
	case argument <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, majorType|(cborUint8+1)), uint16(argument))
	case argument <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(buffer, majorType|(cborUint8+2)), uint32(argument))
	default:
		return binary.BigEndian.AppendUint64(append(buffer, majorType|(cborUint8+3)), argument)
	}
}

// appendEncoding appends Encode(value) to buffer.
func appendEncoding(buffer []byte, value any) []byte {
	if value == nil {
		return append(buffer, cborNull)
	}
	reflected := reflect.ValueOf(value)
	if kind := reflected.Kind(); kind == reflect.Array || kind == reflect.Struct {
		addressable := reflect.New(reflected.Type()).Elem()
		addressable.Set(reflected)
		reflected = addressable
	}
	return getCodec(reflected.Type()).appendValue(buffer, reflected)
}

func (c *codec) appendValue(buffer []byte, value reflect.Value) []byte {
	switch c.kind {
	case kindUnsigned:
		return appendHead(buffer, cborUnsigned, value.Uint())
	case kindSigned:
		if value.Int() < 0 {
			return appendHead(buffer, cborNegative, uint64(^value.Int()))
		}
		return appendHead(buffer, cborUnsigned, uint64(value.Int()))
	case kindText:
		return append(appendHead(buffer, cborText, uint64(value.Len())), value.String()...)
	case kindBytes:
		data := value.Bytes()
		return append(appendHead(buffer, cborBytes, uint64(len(data))), data...)
	case kindArray:
		return c.appendArray(buffer, value)
	case kindPointer:
		if value.IsNil() {
			return append(buffer, cborNull)
		}
		return c.element.appendValue(buffer, value.Elem())
	case kindStruct:
		buffer = appendHead(buffer, cborArray, uint64(len(c.fields)))
		for index, field := range c.fields {
			buffer = field.appendValue(buffer, value.Field(index+1))
		}
		return buffer
	case kindUnion:
		return c.appendUnion(buffer, value)
	case kindInterface:
		return appendEncoding(buffer, value.Interface())
	default:
		data, err := encodingMode.Marshal(value.Interface())
		if err != nil {
			panic(fmt.Sprintf("encode %s: %v", value.Type(), err))
		}
		return append(buffer, data...)
	}
}

func (c *codec) appendArray(buffer []byte, value reflect.Value) []byte {
	length := value.Len()
	// The size in memory approximates the encoded size.
	buffer = slices.Grow(appendHead(buffer, cborArray, uint64(length)), length*int(value.Type().Elem().Size()))
	for index := range length {
		buffer = c.element.appendValue(buffer, value.Index(index))
	}
	return buffer
}

func (c *codec) appendUnion(buffer []byte, value reflect.Value) []byte {
	headOffset := len(buffer)
	buffer = append(buffer, cborMap)
	for index, field := range c.fields {
		if variant := value.Field(index); !variant.IsZero() && (variant.Kind() != reflect.Slice || variant.Len() > 0) {
			buffer[headOffset]++
			buffer = field.appendValue(appendHead(buffer, cborUnsigned, uint64(index+1)), variant)
		}
	}
	return buffer
}

// decoder consumes data up to the first error. It accepts some non-canonical input, such as an
// integer that overflows its field, which Decode detects by encoding the result.
type decoder struct {
	data           []byte
	maxArrayLength int
}

// readHead consumes the head of an item of majorType and returns its argument.
func (d *decoder) readHead(majorType byte) (argument uint64, err error) {
	if len(d.data) == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	code, size := d.data[0]&^cborTypeMask, 1
	switch {
	case d.data[0]&cborTypeMask != majorType || code > cborUint8+3:
		return 0, fmt.Errorf("item starts with byte %#02x, expected major type %d with a definite length", d.data[0], majorType>>5)
	case code < cborUint8:
		argument = uint64(code)
	default:
		size += 1 << (code - cborUint8)
	}
	if size > len(d.data) {
		return 0, io.ErrUnexpectedEOF
	}
	for _, argumentByte := range d.data[1:size] {
		argument = argument<<8 | uint64(argumentByte)
	}
	d.data = d.data[size:]
	return argument, nil
}

// readLength is readHead for a length of minLength to maxLength that fits the remaining data.
func (d *decoder) readLength(majorType byte, minLength, maxLength int) (int, error) {
	length, err := d.readHead(majorType)
	switch {
	case err != nil:
		return 0, err
	case length < uint64(minLength) || length > uint64(maxLength):
		return 0, fmt.Errorf("item of major type %d has length %d, expected %d to %d", majorType>>5, length, minLength, maxLength)
	case length > uint64(len(d.data)):
		return 0, io.ErrUnexpectedEOF
	default:
		return int(length), nil
	}
}

// readString consumes a byte or text string. The result refers to the data of d.
func (d *decoder) readString(majorType byte, minLength, maxLength int) ([]byte, error) {
	length, err := d.readLength(majorType, minLength, maxLength)
	content := d.data[:length]
	d.data = d.data[length:]
	return content, err
}

func (d *decoder) readValue(c *codec, value reflect.Value) (err error) {
	switch c.kind {
	case kindUnsigned:
		argument, err := d.readHead(cborUnsigned)
		value.SetUint(argument)
		return err
	case kindSigned:
		return d.readSigned(value)
	case kindText:
		content, err := d.readString(cborText, 0, math.MaxInt)
		if !utf8.Valid(content) {
			return errors.New("text is not valid UTF-8")
		}
		value.SetString(string(content))
		return err
	case kindBytes:
		return d.readBytes(value)
	case kindArray:
		return d.readArray(c, value)
	case kindPointer:
		var isNull bool
		if d.data, isNull = bytes.CutPrefix(d.data, []byte{cborNull}); isNull {
			return nil
		}
		value.Set(reflect.New(value.Type().Elem()))
		return d.readValue(c.element, value.Elem())
	case kindStruct:
		_, err = d.readLength(cborArray, len(c.fields), len(c.fields))
		for index := 0; err == nil && index < len(c.fields); index++ {
			err = d.readValue(c.fields[index], value.Field(index+1))
		}
		return err
	case kindUnion:
		return d.readUnion(c, value)
	default:
		d.data, err = decodingMode.UnmarshalFirst(d.data, value.Addr().Interface())
		return err
	}
}

func (d *decoder) readSigned(value reflect.Value) error {
	majorType, signMask := cborUnsigned, int64(0)
	if len(d.data) > 0 && d.data[0]&cborTypeMask == cborNegative {
		majorType, signMask = cborNegative, -1
	}
	argument, err := d.readHead(majorType)
	value.SetInt(int64(argument) ^ signMask)
	return err
}

func (d *decoder) readBytes(value reflect.Value) error {
	if value.Kind() == reflect.Slice {
		content, err := d.readString(cborBytes, 0, math.MaxInt)
		value.SetBytes(bytes.Clone(content))
		return err
	}
	destination := value.Bytes()
	content, err := d.readString(cborBytes, len(destination), len(destination))
	copy(destination, content)
	return err
}

func (d *decoder) readArray(c *codec, value reflect.Value) (err error) {
	var length int
	if value.Kind() == reflect.Slice {
		length, err = d.readLength(cborArray, 0, d.maxArrayLength)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
	} else {
		length, err = d.readLength(cborArray, value.Len(), value.Len())
	}
	for index := 0; err == nil && index < length; index++ {
		err = d.readValue(c.element, value.Index(index))
	}
	return err
}

func (d *decoder) readUnion(c *codec, value reflect.Value) error {
	variantCount, err := d.readLength(cborMap, 0, len(c.fields))
	for ; err == nil && variantCount > 0; variantCount-- {
		var key uint64
		if key, err = d.readHead(cborUnsigned); err != nil {
			return err
		}
		if key == 0 || key > uint64(len(c.fields)) {
			return fmt.Errorf("%s has key %d, expected 1 to %d", value.Type(), key, len(c.fields))
		}
		err = d.readValue(c.fields[key-1], value.Field(int(key-1)))
	}
	return err
}
