package protocol

import (
	"bytes"
	"math"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// codecSample has a field of every codecKind.
type codecSample struct {
	_        struct{} `cbor:",toarray"`
	Unsigned []uint64
	Signed   []int64
	Narrow   [2]int8
	Text     string
	Pointers []*Checkpoint
	Unions   []codecUnion
	Block    CommittedBlock
	IsSet    bool
	Untagged struct{ Count uint16 }
}

type codecUnion struct {
	Entry  *Entry   `cbor:"1,keyasint,omitempty"`
	Number uint64   `cbor:"2,keyasint,omitempty"`
	Frames [][]byte `cbor:"3,keyasint,omitempty"`
	Hash   *Hash    `cbor:"4,keyasint,omitempty"`
}

func newCodecSample() *codecSample {
	entry := Entry{Update: &AvailabilityCertificate{SquaredNorms: []uint64{7}, Attestations: MultiSignature{Signers: 1, Signatures: []Signature{{9}}}}}
	return &codecSample{
		Unsigned: []uint64{0, 23, 24, 255, 256, 65535, 65536, math.MaxUint32, math.MaxUint32 + 1, math.MaxUint64},
		Signed:   []int64{-1, -24, -25, math.MinInt64, math.MaxInt64},
		Narrow:   [2]int8{-128, 127},
		Text:     "Peñarol",
		Pointers: []*Checkpoint{nil, {Size: 1}},
		Unions:   []codecUnion{{}, {Entry: &Entry{}, Frames: [][]byte{}}, {Number: 1, Frames: [][]byte{nil, {1}}}, {Hash: &Hash{}}},
		Block:    CommittedBlock{Block: Block{Entries: []Entry{entry, {Proposal: &SignedProposal{}}}}},
	}
}

func TestEncodeAgreesWithLibrary(t *testing.T) {
	sample := newCodecSample()
	for _, value := range []any{
		nil, sample, *sample, (*Header)(nil), &Genesis{}, &Manifest{}, &Receipt{}, &State{}, &Summary{},
		[]any{1, "text", nil, Hash{1}, Checkpoint{}, cbor.RawMessage{0x80}, map[string]int{"key": 1}, []DepotSet{3}},
	} {
		expected, err := encodingMode.Marshal(value)
		if actual := Encode(value); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("encoding of %T is %x, expected %x (error %v)", value, actual, expected, err)
		}
	}
}

// requireLibraryResult ends the test unless Decode accepts data exactly if the library finds it canonical.
func requireLibraryResult(t *testing.T, data []byte) {
	expected := &codecSample{}
	isCanonical := decodingMode.Unmarshal(data, expected) == nil
	if isCanonical {
		encoded, _ := encodingMode.Marshal(expected)
		isCanonical = bytes.Equal(encoded, data)
	}
	actual, err := Decode[codecSample](data)
	if isCanonical != (err == nil) || isCanonical && !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoding of %x is %+v with error %v, expected %+v (canonical: %t)", data, actual, err, expected, isCanonical)
	}
}

func TestDecodeAgreesWithLibraryOnChangedBytes(t *testing.T) {
	data := Encode(newCodecSample())
	for offset := range data {
		requireLibraryResult(t, data[:offset])
		for _, replacement := range []byte{data[offset] + 1, data[offset] - 1, 0x00, 0x18, 0x1c, 0x20, 0x5b, 0x80, 0x9f, 0xa0, 0xc1, 0xf6, 0xff} {
			requireLibraryResult(t, slices.Concat(data[:offset], []byte{replacement}, data[offset+1:]))
			requireLibraryResult(t, slices.Concat(data[:offset], []byte{replacement}, data[offset:]))
		}
	}
}

func FuzzDecodeAgreesWithLibrary(f *testing.F) {
	f.Add(Encode(newCodecSample()))
	f.Fuzz(requireLibraryResult)
}

func TestOnlyTheRegistryExceedsMaxArrayLength(t *testing.T) {
	units := make([]Unit, MaxArrayLength+1)
	if _, err := Decode[[]Unit](Encode(units)); GetErrorCode(err) != CodeMalformed {
		t.Errorf("error is %v, expected code %s", err, CodeMalformed)
	}
	if _, err := Decode[UnitRegistry](Encode(&UnitRegistry{Active: units})); err != nil {
		t.Error(err)
	}
}

func TestDecodeStopsAllocatingAtTheFirstError(t *testing.T) {
	// Each one-byte integer stands where a signature of 64 bytes is expected.
	data := Encode(slices.Repeat([][]int{make([]int, 1000)}, 1000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Decode[[][]Signature](data)
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; err == nil || size > uint64(len(data)) {
		t.Fatalf("Decode allocated %d bytes with error %v, expected an error and at most %d bytes", size, err, len(data))
	}
}
