package protocol

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

// maxAllocationPerByte bounds all memory that Decode allocates, including that of its second encoding.
const (
	maxAllocationPerByte = 256
	maxFixedAllocation   = 64 << 10
)

type decodedFormat struct {
	valueType reflect.Type
	decode    func([]byte) error
}

func describeFormat[T any]() decodedFormat {
	return decodedFormat{reflect.TypeFor[T](), func(data []byte) error {
		_, err := Decode[T](data)
		return err
	}}
}

var receivedFormats = []decodedFormat{
	describeFormat[SignedProposal](), describeFormat[Entry](), describeFormat[CommittedBlock](), describeFormat[SignedUnitReport](),
	describeFormat[SignedEnvelope](), describeFormat[Head](), describeFormat[HeaderProof](), describeFormat[Receipt](),
	describeFormat[Transition](), describeFormat[[]Summary](), describeFormat[Manifest](), describeFormat[Config](),
	describeFormat[Roster](), describeFormat[Governance](), describeFormat[UnitRegistry](), describeFormat[VoidRangePage](),
	describeFormat[UploadAuthorization](), describeFormat[DownloadAuthorization](),
	describeFormat[State](), describeFormat[TaskDirectory](), describeFormat[TaskStates](),
	describeFormat[PendingChanges](),
}

// fillValue sets every field of value at random. An integer is 1 if isVersionValid, because any may be a version.
func fillValue(value reflect.Value, random *rand.Rand, isVersionValid bool) {
	switch value.Kind() {
	case reflect.Pointer:
		if random.IntN(3) > 0 {
			value.Set(reflect.New(value.Type().Elem()))
			fillValue(value.Elem(), random, isVersionValid)
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			length := random.IntN(3)
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), random, isVersionValid)
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if member.CanSet() && (!field.Anonymous || random.IntN(2) == 0) {
				fillValue(member, random, isVersionValid || field.Name == "Version")
			}
		}
	case reflect.String:
		value.SetString("text"[:random.IntN(5)])
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	default:
		number := random.Uint64() >> random.IntN(64)
		if isVersionValid {
			number = 1
		}
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

func generateEncoding(format decodedFormat, random *rand.Rand) []byte {
	value := reflect.New(format.valueType)
	fillValue(value.Elem(), random, false)
	return Encode(value.Interface())
}

func TestEveryCanonicalEncodingIsDecoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, format := range receivedFormats {
		for range 200 {
			if data := generateEncoding(format, random); format.decode(data) != nil {
				t.Fatalf("encoding %x of %s is refused: %v", data, format.valueType, format.decode(data))
			}
		}
	}
}

func checkAllocation(t *testing.T, format decodedFormat, data []byte) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_ = format.decode(data)
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; size > uint64(maxFixedAllocation+maxAllocationPerByte*len(data)) {
		t.Fatalf("%d bytes of %s allocated %d bytes; they start with %x", len(data), format.valueType, size, data[:min(len(data), 200)])
	}
}

// Each array of each format is replaced with one of minimal values.
func TestArraysOfShortValuesAllocateInProportionToTheirSize(t *testing.T) {
	const length = 4096
	random := rand.New(rand.NewPCG(2, 0))
	for _, format := range receivedFormats {
		for range 4 {
			data := generateEncoding(format, random)
			_ = format.decode(data) // It fills the caches of the type.
			for offset := 0; offset < len(data); {
				majorType, argument, rest := readHead(data[offset:])
				if majorType == cborArray && argument < 3 {
					following, _ := (*shape)(nil).skipValue(data[offset:])
					for _, element := range [][]byte{{cborNull}, {cborArrayType}, {cborEmptyMap}, {0x83, 0x60, 0x60, 0x80}} {
						checkAllocation(t, format, slices.Concat(data[:offset], []byte{0x99, length >> 8, 0}, bytes.Repeat(element, length), following))
					}
				}
				if offset = len(data) - len(rest); majorType == cborBytes || majorType == cborText {
					offset += int(argument)
				}
			}
		}
	}
}

func FuzzDecodeAllocatesInProportionToItsInput(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 0))
	for index, format := range receivedFormats {
		f.Add(uint8(index), generateEncoding(format, random))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		format := receivedFormats[int(index)%len(receivedFormats)]
		_ = format.decode(data) // It fills the caches of the type.
		checkAllocation(t, format, data)
	})
}

func TestTruncatedFrameAllocatesInProportionToItsBytes(t *testing.T) {
	readFrame := func(data []byte) error {
		_, err := ReadFrame(bytes.NewReader(data), MaxBlockSize)
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("error is %v, expected %v", err, io.ErrUnexpectedEOF)
		}
		return err
	}
	checkAllocation(t, decodedFormat{reflect.TypeFor[[]byte](), readFrame}, AppendFrame(nil, make([]byte, MaxBlockSize))[:100])
}
