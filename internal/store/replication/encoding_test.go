package replication

import (
	"bytes"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type memoryBody struct{ io.Reader }

func (memoryBody) Interrupt() {}

func newSection(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

// drawBytes returns size bytes that are uniform over symbolCount values.
func drawBytes(size, symbolCount int) []byte {
	data, random := make([]byte, size), rand.New(rand.NewPCG(1, 2))
	for index := range data {
		data[index] = byte(random.IntN(symbolCount))
	}
	return data
}

func encodeBytes(blob []byte) []byte { return testutil.RequireValue(EncodeBlob(newSection(blob))) }

func decodeBytes(encoded []byte, blobSize int) ([]byte, error) {
	return io.ReadAll(&decodedBody{Body: memoryBody{bytes.NewReader(encoded)}, remainingSize: blobSize})
}

func FuzzEncodingRoundTrip(f *testing.F) {
	for _, size := range []int{0, 1, 2, 11, 12, 100, segmentSize - 1} {
		f.Add(drawBytes(size, 3))
	}
	prefix := slices.Concat(drawBytes(segmentSize, 64), drawBytes(segmentSize, 256), bytes.Repeat([]byte{7}, segmentSize))
	f.Fuzz(func(t *testing.T, suffix []byte) {
		blob := slices.Concat(prefix, suffix)
		if decoded, err := decodeBytes(encodeBytes(blob), len(blob)); err != nil || !bytes.Equal(decoded, blob) {
			t.Fatalf("blob of %d bytes decodes to %d other bytes with error %v", len(blob), len(decoded), err)
		}
	})
}

func FuzzDecodedBody(f *testing.F) {
	for _, symbolCount := range []int{1, 2, 64, 256} {
		f.Add(encodeBytes(drawBytes(1000, symbolCount)), uint16(1000))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, blobSize uint16) {
		decoded, err := decodeBytes(encoded, int(blobSize))
		if len(decoded) > int(blobSize) || (err == nil && len(decoded) != int(blobSize)) {
			t.Fatalf("decoded %d bytes with error %v, expected %d", len(decoded), err, blobSize)
		}
	})
}

// Stores of different versions exchange this format.
func TestEncodingIsFrozen(t *testing.T) {
	expected := slices.Concat(bytes.Repeat([]byte{7}, segmentSize), bytes.Repeat([]byte{0, 0, 1, 2}, 16))
	const encoded = "\x01\x00\x07" + "\x18\x00\x81\x21\x04\x00\x04\x00\x04\x00\x71\x1c\xc7\x01\x71\x1c\xc7\x01\x71\x1c\xc7\x01\x71\x1c\xc7\x01"
	if decoded, err := decodeBytes([]byte(encoded), len(expected)); err != nil || !bytes.Equal(decoded, expected) {
		t.Fatalf("decoded %d other bytes with error %v; the current encoding is %+q", len(decoded), err, encodeBytes(expected))
	}
}

func TestDecoderRefusesInvalidBodies(t *testing.T) {
	blob := slices.Concat(make([]byte, segmentSize), drawBytes(500, 16))
	valid := encodeBytes(blob)
	bodies := [][]byte{
		slices.Concat(valid, []byte{0}),                         // trailing byte
		bytes.Repeat([]byte{1, 0, 7}, 10_000),                   // 328 MB of repeated bytes
		slices.Concat([]byte{0, 0}, valid),                      // empty payload
		slices.Concat([]byte{0xff, 0xff}, make([]byte, 0xffff)), // payload above segmentSize
		encodeBytes(blob[:len(blob)-8]),                         // short Huffman streams
		encodeBytes(slices.Concat(blob, make([]byte, 8))),       // long Huffman streams
	}
	for size := range valid {
		bodies = append(bodies, valid[:size])
	}
	for index, body := range bodies {
		if decoded, err := decodeBytes(body, len(blob)); protocol.GetErrorCode(err) != protocol.CodeMalformed || len(decoded) > len(blob) {
			t.Errorf("body %d decodes to %d bytes with error %v, expected %s", index, len(decoded), err, protocol.CodeMalformed)
		}
	}
}

func TestCompressedOfferDeclaresASizeBelowTheBlobSize(t *testing.T) {
	for _, size := range []int64{-1, 0, 100, 1 << 40} {
		_, err := Offer{Encoding: EncodingHuffman, Size: size}.OpenBlob(100)
		testchain.RequireCode(t, err, protocol.CodeSizeMismatch)
	}
}

func TestTransfersShareOneEncodingUntilTheyEnd(t *testing.T) {
	blob, compressed := newSection(drawBytes(100_000, 64)), new(compressedBlob)
	content := compressed.getContent(blob)
	runtime.GC()
	if content == nil || compressed.getContent(blob) != content {
		t.Fatal("concurrent transfers do not share an encoding")
	}
	testutil.WaitUntil(t, "the unused encoding is freed", func() bool {
		runtime.GC()
		return compressed.content.Value() == nil
	})
	if compressed.getContent(blob) == nil {
		t.Fatal("later transfer has no encoding")
	}
}

func TestBlobWithMisleadingSampleIsNotCompressed(t *testing.T) {
	// 140 equally frequent values have 7.13 bits, but huff0 needs a frequency of at least 1/128.
	blob := make([]byte, 2*segmentSize)
	for index := range blob {
		blob[index] = byte(index % 140)
	}
	if !IsCompressible(newSection(blob)) || new(compressedBlob).getContent(newSection(blob)) != nil {
		t.Fatal("expected a compressible sample and no encoding")
	}
}

func TestCompressionSkipsLoopbackAndFastLinks(t *testing.T) {
	for _, test := range []struct {
		address      string
		blobInterval time.Duration
		expected     bool
	}{
		{"depot.example:7701", 0, true},
		{"192.0.2.1:7701", 70 * time.Millisecond, true},
		{"192.0.2.1:7701", 20 * time.Millisecond, false},
		{"127.0.0.1:7701", time.Second, false},
		{"[::1]:7701", time.Second, false},
		{"localhost:7701", 0, false},
	} {
		if actual := isLinkBottleneck(test.address, 8e6, test.blobInterval); actual != test.expected {
			t.Errorf("isLinkBottleneck is %t for %+v", actual, test)
		}
	}
}
