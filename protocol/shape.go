package protocol

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// The CBOR library accepts null or a short value for any type, and continues after an error. It would
// therefore allocate a whole element for each byte of an array. Decode first checks, without allocating,
// that each value has the type and the length that Encode gives it. The decoded value is then at most
// a small multiple of its encoding.

// Major types and simple values of RFC 8949, section 3.
const (
	cborUnsigned = 0
	cborNegative = 1
	cborBytes    = 2
	cborText     = 3
	cborArray    = 4
	cborMap      = 5
	cborSimple   = 7
	cborNull     = 0xf6
)

// shape describes the canonical encodings of a Go type. A nil shape matches any value.
type shape struct {
	valueType reflect.Type
	// element is that of a pointer, a slice or an array.
	element *shape
	// isSlotArray is set for an array with the encoding of SlotArray.
	isSlotArray bool
	// fields is set for a structure that is an array, of which the last optionalCount may be absent.
	// keyedFields is set for one that is a map with integer keys.
	fields        []*shape
	optionalCount int
	keyedFields   map[uint64]*shape
}

// shapes maps a reflect.Type to its *shape.
var shapes sync.Map

// getShape requires a type that does not contain itself.
func getShape(valueType reflect.Type) *shape {
	cached, isCached := shapes.Load(valueType)
	if !isCached {
		cached, _ = shapes.LoadOrStore(valueType, buildShape(valueType))
	}
	return cached.(*shape)
}

func buildShape(valueType reflect.Type) *shape {
	switch kind := valueType.Kind(); {
	case valueType == reflect.TypeFor[cbor.RawMessage](), kind == reflect.Interface, kind == reflect.Map:
		return nil
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		isSlotArray := kind == reflect.Array && valueType.Implements(reflect.TypeFor[cbor.Marshaler]())
		return &shape{valueType: valueType, element: getShape(valueType.Elem()), isSlotArray: isSlotArray}
	case kind == reflect.Struct:
		return buildStructureShape(valueType)
	default:
		return &shape{valueType: valueType}
	}
}

// buildStructureShape returns nil for a structure with text keys or with flattened fields, which no message has.
func buildStructureShape(valueType reflect.Type) *shape {
	built := &shape{valueType: valueType}
	if blank, hasBlank := valueType.FieldByName("_"); !hasBlank || len(blank.Index) > 1 || !strings.Contains(blank.Tag.Get("cbor"), "toarray") {
		built.keyedFields = map[uint64]*shape{}
	}
	for field := range valueType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		key, keyErr := strconv.ParseUint(name, 10, 64)
		switch {
		case field.Anonymous && name == "":
			return nil
		case !field.IsExported() || name == "-" || field.Tag.Get("cbor") == "" && field.Tag.Get("json") == "-":
		case built.keyedFields == nil:
			built.fields = append(built.fields, getShape(field.Type))
			if name == "extension" {
				built.optionalCount = 1
			}
		case keyErr != nil || !strings.Contains(options, "keyasint"):
			return nil
		default:
			built.keyedFields[key] = getShape(field.Type)
		}
	}
	return built
}

// readHead returns the major type and the argument of the well-formed value at the start of data.
func readHead(data []byte) (majorType byte, argument uint64, rest []byte) {
	const firstExtendedArgument = 24
	majorType, argument, rest = data[0]>>5, uint64(data[0]&0x1f), data[1:]
	if argument < firstExtendedArgument {
		return majorType, argument, rest
	}
	size := 1 << (argument - firstExtendedArgument)
	argument = 0
	for _, digit := range rest[:size] {
		argument = argument<<8 | uint64(digit)
	}
	return majorType, argument, rest[size:]
}

// skipValue returns what follows the well-formed value at the start of data, or an error unless the value matches s.
func (s *shape) skipValue(data []byte) (rest []byte, err error) {
	if s != nil && s.valueType.Kind() == reflect.Pointer {
		if data[0] == cborNull {
			return data[1:], nil
		}
		return s.element.skipValue(data)
	}
	majorType, argument, rest := readHead(data)
	if s != nil && s.valueType == reflect.TypeFor[Header]() {
		if err := CheckEncodedVersion("header", data, LatestVersion); err != nil {
			return nil, err
		}
	}
	if s != nil && !s.matchesHead(majorType, argument) {
		return nil, fmt.Errorf("value of major type %d and argument %d is no %s", majorType, argument, s.valueType)
	}
	switch majorType {
	case cborBytes, cborText:
		return rest[argument:], nil
	case cborArray:
		for index := 0; index < int(argument) && err == nil; index++ {
			rest, err = s.getElement(index).skipValue(rest)
		}
	case cborMap:
		for index := 0; index < int(argument) && err == nil; index++ {
			rest, err = s.skipPair(rest)
		}
	}
	return rest, err
}

func (s *shape) getElement(index int) *shape {
	switch {
	case s == nil:
		return nil
	case s.valueType.Kind() == reflect.Struct:
		return s.fields[index]
	default:
		return s.element
	}
}

// skipPair accepts an unknown integer key, whose value the library skips, so that a later header can name its version.
func (s *shape) skipPair(data []byte) ([]byte, error) {
	var keyShape, valueShape *shape
	if s != nil {
		_, key, _ := readHead(data)
		keyShape, valueShape = integerKeyShape, s.keyedFields[key]
	}
	rest, err := keyShape.skipValue(data)
	if err != nil {
		return nil, err
	}
	return valueShape.skipValue(rest)
}

var integerKeyShape = &shape{valueType: reflect.TypeFor[uint64]()}

func (s *shape) matchesHead(majorType byte, argument uint64) bool {
	switch kind := s.valueType.Kind(); kind {
	case reflect.Slice, reflect.Array:
		expectedType := byte(cborArray)
		if s.valueType.Elem().Kind() == reflect.Uint8 {
			expectedType = cborBytes
		}
		if s.isSlotArray {
			return majorType == cborArray && argument >= MinDepotCount && argument <= MaxDepotCount
		}
		return majorType == expectedType && (kind == reflect.Slice || argument == uint64(s.valueType.Len()))
	case reflect.Struct:
		if s.keyedFields != nil {
			return majorType == cborMap
		}
		return majorType == cborArray && argument <= uint64(len(s.fields)) && argument >= uint64(len(s.fields)-s.optionalCount)
	case reflect.String:
		if s.valueType == reflect.TypeFor[MetricValues]() {
			return majorType == cborBytes
		}
		return majorType == cborText
	case reflect.Bool, reflect.Float32, reflect.Float64:
		return majorType == cborSimple
	case reflect.Int, reflect.Int8, reflect.Int16, reflect.Int32, reflect.Int64:
		return majorType == cborUnsigned || majorType == cborNegative
	default:
		return majorType == cborUnsigned
	}
}
