package round

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestThresholdMatchesSort(t *testing.T) {
	units, scores := make([]protocol.Unit, 1500), make([]protocol.Hash, 1500)
	for index := range units {
		units[index].Key = protocol.PublicKey(protocol.HashValue(index))
		scores[index] = protocol.ComputeSampleScore(protocol.Hash{}, units[index].Key)
	}
	for rank, expected := range slices.SortedFunc(slices.Values(scores), protocol.Hash.Compare) {
		if sample, actual := SelectSample(protocol.Hash{}, units, uint32(rank+1)); actual != expected || len(sample) != rank+1 {
			t.Fatalf("sample of size %d has %d units and the threshold %s, expected %s", rank+1, len(sample), actual, expected)
		}
	}
}

func TestSelectedSampleMatchesItsThreshold(t *testing.T) {
	units := make([]protocol.Unit, 100)
	for index := range units {
		units[index].Key[0] = byte(index)
	}
	for _, sampleSize := range []int{1, 37, 100, 101} {
		sample, threshold := SelectSample(protocol.Hash{}, units, uint32(sampleSize))
		var expected []protocol.PublicKey
		for _, unit := range units {
			if (&protocol.Round{SampledCount: 1, SampleThreshold: threshold}).IsSampled(unit.Key) {
				expected = append(expected, unit.Key)
			}
		}
		if len(sample) != min(sampleSize, len(units)) || !slices.Equal(sample, expected) {
			t.Errorf("sample of size %d is %v, expected %v", sampleSize, sample, expected)
		}
	}
}

func TestManifestSortsUnitsWithACommonPrefix(t *testing.T) {
	expected := []protocol.PublicKey{{31: 1}, {31: 2}, {8: 1}, {7: 1}, {0: 0xff}}
	var updates []Update
	for _, unit := range slices.Backward(expected) {
		updates = append(updates, Update{Certificate: &protocol.AvailabilityCertificate{Envelope: protocol.SignedEnvelope{Envelope: protocol.Envelope{Unit: unit}}}})
	}
	for index, update := range BuildManifest(&protocol.State{}, &protocol.Header{}, expected, 0, updates).Updates {
		if update.Unit != expected[index] {
			t.Errorf("update %d has unit %s, expected %s", index, update.Unit, expected[index])
		}
	}
}
