package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// commitLeaves returns an archive with the leaves first to last of log.
func commitLeaves(t testing.TB, log *checkpoint.MemoryLog, first, last uint64) *Writer {
	directory, head := &Directory{FS: vfs.ToDurable(crashfs.New()), Path: "/archive"}, log.GetCheckpoint()
	testutil.RequireNoError(t, directory.WriteFile(httpapi.PathGenesis, nil))
	blocks := &Blocks{Segment: Segment{Headers: []protocol.HeaderProof{{Header: protocol.Header{Height: first}}}}}
	blocks.Frontier = testutil.RequireValue(checkpoint.ProveInclusion(first, first+1, log))
	for height := first; height <= last; height++ {
		blocks.Leaves = append(blocks.Leaves, protocol.HashValue(height))
	}
	writer := testutil.RequireValue(OpenWriter(directory, protocol.Hash{}, protocol.DefaultTask, false))
	testutil.RequireNoError(t, writer.Commit(&Addition{
		Summary: &protocol.Summary{Round: 1}, Blocks: []*Blocks{blocks}, Head: &protocol.Head{Checkpoint: protocol.SignedCheckpoint{Checkpoint: head}},
		Proof: testutil.RequireValue(checkpoint.ProveInclusion(last, head.Size, log)),
	}))
	return writer
}

func TestTreeProvesWhatTheWholeLogProves(t *testing.T) {
	var log checkpoint.MemoryLog
	for size := uint64(1); size <= 19; size++ {
		log.Append(protocol.HashValue(size - 1))
		for last := range size {
			for first := range last + 1 {
				writer := commitLeaves(t, &log, first, last)
				archived := (&tileBuffer{storage: writer.storage, index: writer.GetIndex(), tiles: map[uint64][]protocol.Hash{}}).getTree()
				for height := first; height <= last; height++ {
					expected := testutil.RequireValue(checkpoint.ProveInclusion(height, size, &log))
					testutil.RequireEqual(t, "inclusion proof", testutil.RequireValue(archived.listRoots(listSiblings(height, size))), expected)
					if height+1 < size {
						expected = testutil.RequireValue(checkpoint.ProveConsistency(height+1, size, &log))
						testutil.RequireEqual(t, "consistency proof", testutil.RequireValue(archived.proveConsistency(height+1, size)), expected)
					}
				}
			}
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	if _, err := decodeIndex(encodeFile(&Index{Version: formatVersion + 1})); err == nil {
		t.Error("an index of format version 2 was accepted")
	}
	if _, err := decodeIndex(encodeFile(&Index{Version: taskIndexVersion + 1})); err == nil || !strings.Contains(err.Error(), "format version 6") {
		t.Errorf("error is %v, expected one that names format version 6", err)
	}
}

// The checksums are valid, so that the fuzzer reaches the code behind them.
func FuzzBuildResponse(f *testing.F) {
	index := Index{Version: formatVersion, LastHeight: 5}
	index.Head.Checkpoint.Checkpoint.Size, index.Head.Last.State.SummaryCount = 6, 1
	segment := Segment{Headers: []protocol.HeaderProof{{Header: protocol.Header{Height: 1}}, {Header: protocol.Header{Height: 5}}}, Ranges: [][]byte{{1}}}
	for _, path := range []string{"/v1/headers/1/6", "/v1/blocks/2/6", "/v1/consistency/3/6", "/v1/summaries/0/1", "/v1/rounds/1"} {
		f.Add(path, protocol.Encode(&index), protocol.Encode([]protocol.Summary{{Round: 1, OpenHeight: 1, Height: 5}}), protocol.Encode(&segment), protocol.Encode(make([]protocol.Hash, 10)))
	}
	f.Fuzz(func(t *testing.T, path string, indexData, page, segment, tile []byte) {
		index, err := protocol.Decode[Index](indexData)
		if err != nil {
			return
		}
		errInvalid := errors.New("invalid")
		r := &reader{index: index, markInvalid: func(error) error { return errInvalid }, fetchFile: func(_ context.Context, path string, _ int) ([]byte, error) {
			data := map[string][]byte{"pages": page, "segments": segment, "tiles": tile}[strings.Split(path, "/")[2]]
			checksum := protocol.HashBytes(data)
			return append(data[:len(data):len(data)], checksum[:]...), nil
		}}
		if _, err := r.buildResponse(t.Context(), path); err != nil && !errors.Is(err, errInvalid) && !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error is %v, expected a damaged or a missing file", err)
		}
	})
}

func TestLargeSegmentIsReadOnce(t *testing.T) {
	index := &Index{LastHeight: 5}
	index.Head.Checkpoint.Checkpoint.Size, index.Head.Last.State.SummaryCount = 6, 1
	files, readCounts := map[string][]byte{
		formatPagePath(protocol.DefaultTask, 0): encodeFile([]protocol.Summary{{Round: 1, OpenHeight: 1, Height: 5}}),
		formatSegmentPath(1): encodeFile(&Segment{
			Headers: []protocol.HeaderProof{{Header: protocol.Header{Height: 1}}, {Header: protocol.Header{Height: 3}}, {Header: protocol.Header{Height: 5}}},
			Ranges:  [][]byte{make([]byte, maxCachedBytes), {1}},
		}),
	}, map[string]int{}
	r := &reader{index: index, markInvalid: func(err error) error { return err }, fetchFile: func(_ context.Context, path string, _ int) ([]byte, error) {
		readCounts[path]++
		return files[path], nil
	}}
	for _, path := range []string{"/v1/blocks/2/4", "/v1/blocks/4/6"} {
		testutil.RequireValue(r.buildResponse(t.Context(), path))
	}
	testutil.RequireEqual(t, "read counts", readCounts,
		map[string]int{formatPagePath(protocol.DefaultTask, 0): 1, formatSegmentPath(1): 1})
}

func TestTruncatedFileIsCalledTruncated(t *testing.T) {
	data := encodeFile([]protocol.Hash{{1}, {2}})
	for size := range len(data) {
		_, err := decodeFile[[]protocol.Hash]("tile", data[:size])
		testutil.RequireEqual(t, "error", err.Error(), fmt.Sprintf("tile is truncated after %d bytes", size))
	}
	for _, position := range []int{10, len(data) - 1} {
		damaged := bytes.Clone(data)
		damaged[position] ^= 1
		_, err := decodeFile[[]protocol.Hash]("tile", damaged)
		testutil.RequireEqual(t, "error", err.Error(), "tile does not match its checksum")
	}
}

func TestLargeRoundHasSeveralSegments(t *testing.T) {
	const openHeight, lastHeight = 7, 7 + 3*RangeLength + 5
	directory := &Directory{FS: vfs.ToDurable(crashfs.New()), Path: "/archive"}
	blocks := &Blocks{Segment: Segment{Headers: []protocol.HeaderProof{{Header: protocol.Header{Height: openHeight}}}}}
	expected := map[string][]byte{}
	for position, size := range []int{1, 2, segmentSplitSize, 3} {
		start := uint64(openHeight + 1 + position*RangeLength)
		last := &protocol.CommittedBlock{}
		last.Block.Header.Height = min(start+RangeLength-1, lastHeight)
		path := httpapi.FormatBlocksPath(start, last.Block.Header.Height+1)
		expected[path] = make([]byte, size)
		testutil.RequireNoError(t, blocks.AppendRange(directory, []*protocol.CommittedBlock{last}, expected[path], &protocol.State{}))
	}
	testutil.RequireEqual(t, "ranges in memory", len(blocks.Ranges), 2)
	testutil.RequireNoError(t, writeSegment(directory, &blocks.Segment))
	testutil.RequireNoError(t, (&Writer{storage: directory}).WritePage([]*protocol.Summary{{Round: 1, OpenHeight: openHeight, Height: lastHeight}}))
	index := &Index{LastHeight: lastHeight}
	index.Head.Last.State.SummaryCount = 1
	r := &reader{index: index, markInvalid: func(err error) error { return err }, fetchFile: func(_ context.Context, path string, maxSize int) ([]byte, error) {
		return directory.ReadFile(path, maxSize)
	}}
	for path, frames := range expected {
		testutil.RequireEqual(t, "size of "+path, len(testutil.RequireValue(r.buildResponse(t.Context(), path))), len(frames))
	}
	for height := uint64(openHeight); height < lastHeight+RangeLength; height += RangeLength {
		segment, position, err := r.findHeader(t.Context(), min(height, lastHeight))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "height", segment.Headers[position].Header.Height, min(height, lastHeight))
	}
}
