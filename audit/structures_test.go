package audit

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestIndexSetMatchesMap(t *testing.T) {
	const limit = 60
	random := rand.New(rand.NewPCG(1, 2))
	var set indexSet
	isMember := map[uint64]bool{}
	for range 4 * limit {
		index := random.Uint64N(limit)
		if set.containsIndex(index) != isMember[index] {
			t.Fatalf("set %v: membership of %d is %t, expected %t", set, index, !isMember[index], isMember[index])
		}
		set, isMember[index] = set.addIndex(index), true
		expected := slices.Sorted(maps.Keys(isMember))
		start := random.IntN(len(expected))
		if actual := set.listIndexes(start, set.countIndexes()); set.validate(limit) != nil || !slices.Equal(actual, expected[start:]) {
			t.Fatalf("set %v lists %v from position %d, expected valid ranges and %v", set, actual, start, expected[start:])
		}
	}
}

func FuzzDecodeFiles(f *testing.F) {
	const summaryCount = 100
	header, ranges := newFileHeader(protocol.Hash{1}), indexSet{{Start: 1, End: 3}, {Start: 7, End: 9}}
	for _, value := range []any{archiveIndex{fileHeader: header, Summaries: ranges}, progressRecord{fileHeader: header, Ledger: ranges, Content: ranges}} {
		data, err := json.Marshal(value)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if set, err := decodeArchiveIndex(data, header.NetworkID, summaryCount); err == nil {
			if indexes := set.Summaries.listIndexes(0, set.Summaries.countIndexes()); len(indexes) > summaryCount || !slices.IsSorted(indexes) {
				t.Errorf("accepted index lists %v, expected at most %d ascending indexes", indexes, summaryCount)
			}
		}
		if record, err := decodeProgressRecord(data, header.NetworkID, 1<<62); err == nil && !record.Ledger.addIndex(5).containsIndex(5) {
			t.Errorf("accepted record %+v lacks index 5 after it was added", record)
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(protocol.Encode(newHistory(2).Summaries))
	f.Fuzz(func(t *testing.T, data []byte) {
		if page, err := decodePage(data, 0, 2, 100); err == nil && page[1].Previous != protocol.HashValue(&page[0]) {
			t.Errorf("accepted page %+v is not a hash chain", page)
		}
	})
}
