package protocol

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func buildFrames(t testing.TB, content []byte) (frames [][]byte) {
	chain, err := ComputeSegmentChain(bytes.NewReader(content), len(content))
	if err != nil || chain.GetHash() != HashBytes(content) {
		t.Fatalf("chain has hash %s and error %v, expected %s", chain.GetHash(), err, HashBytes(content))
	}
	for segmentIndex := range CountSegments(len(content)) {
		frame, err := chain.BuildFrame(new([MaxSegmentFrameSize]byte), bytes.NewReader(content), segmentIndex)
		if err != nil {
			t.Fatal(err)
		}
		frames = append(frames, frame)
	}
	return frames
}

func TestEachSegmentIsVerifiedAgainstThePlainHash(t *testing.T) {
	for _, size := range []int{1, 64, SegmentSize - 1, SegmentSize, SegmentSize + 1, 3 * SegmentSize, 3*SegmentSize + 57} {
		content, received := make([]byte, size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		chain := NewSegmentChain(HashBytes(content), size)
		for segmentIndex, frame := range buildFrames(t, content) {
			for _, offset := range []int{0, len(frame) / 2, len(frame) - 1} {
				corrupt := slices.Clone(frame)
				corrupt[offset] ^= 1
				if _, _, err := chain.AddFrame(corrupt); GetErrorCode(err) != CodeHashMismatch {
					t.Fatalf("size %d, frame %d, corrupt byte %d: error is %v", size, segmentIndex, offset, err)
				}
			}
			segment, offset, err := chain.AddFrame(frame)
			if err != nil {
				t.Fatalf("size %d, frame %d: %v", size, segmentIndex, err)
			}
			copy(received[offset:], segment)
			if forwarded, _ := chain.BuildFrame(new([MaxSegmentFrameSize]byte), bytes.NewReader(received), segmentIndex); !bytes.Equal(forwarded, frame) {
				t.Fatalf("size %d: the receiver forwards another frame %d", size, segmentIndex)
			}
		}
		if _, _, err := chain.AddFrame(nil); !chain.IsComplete() || !bytes.Equal(received, content) || GetErrorCode(err) != CodeSizeMismatch {
			t.Errorf("size %d: complete is %t, and a further frame has error %v", size, chain.IsComplete(), err)
		}
	}
}

// The length is part of the last block, so a source cannot forge it either.
func FuzzFirstSegmentFrame(f *testing.F) {
	content := bytes.Repeat([]byte{7}, SegmentSize+10)
	expected := buildFrames(f, content)[0]
	f.Add(uint32(len(content)), expected)
	f.Add(uint32(len(content)+SegmentSize), expected)
	f.Fuzz(func(t *testing.T, size uint32, frame []byte) {
		chain := NewSegmentChain(HashBytes(content), int(size%(1<<30)))
		if _, _, err := chain.AddFrame(frame); (err == nil) != (chain.GetSize() == len(content) && bytes.Equal(frame, expected)) {
			t.Errorf("size %d and frame %x have error %v", size, frame, err)
		}
	})
}
