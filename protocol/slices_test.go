package protocol_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// No key may keep its slice over rounds or models, or keys could be generated that share one.
func TestSliceIsUniformInEachInput(t *testing.T) {
	schema := protocol.Schema{Groups: make([]protocol.GroupSpec, 3)}
	testutil.RequireEqual(t, "slice without a sliced group", schema.SelectSlice(1, protocol.Hash{1}, protocol.PublicKey{1}), 0)
	schema.Groups[1].Encoding, schema.Groups[2].Encoding = protocol.EncodingSliced8, protocol.EncodingSliced2
	counts := map[string]*[8]int{"round": {}, "model": {}, "unit": {}}
	for index := range uint64(8000) {
		hash := protocol.HashValue(index)
		counts["round"][schema.SelectSlice(index, protocol.Hash{}, protocol.PublicKey{})]++
		counts["model"][schema.SelectSlice(1, hash, protocol.PublicKey{})]++
		counts["unit"][schema.SelectSlice(1, protocol.Hash{}, protocol.PublicKey(hash))]++
	}
	for input, sliceCounts := range counts {
		for sliceIndex, count := range sliceCounts {
			if count < 880 || count > 1120 {
				t.Errorf("%d of 8,000 values of the %s have slice %d, expected 880 to 1,120", count, input, sliceIndex)
			}
		}
	}
}

func TestDefaultEncodingFollowsSampleSizeMinUpdatesAndModelSize(t *testing.T) {
	for sizes, expected := range map[[2]uint32][2]protocol.Encoding{
		{1, 1}: {"1bit", "1bit"}, {499, 499}: {"1bit", "1bit"}, {500, 125}: {"1bit/2", "1bit"}, {1999, 500}: {"1bit/4", "1bit/2"},
		{2000, 500}: {"1bit/8", "1bit/4"}, {2000, 250}: {"1bit/4", "1bit/2"}, {2000, 100}: {"1bit", "1bit"}, {4000, 1000}: {"1bit/8", "1bit/8"},
		{30_000, 7500}: {"1bit/8", "1bit/8"},
	} {
		for index, weightCount := range []uint32{2_000_000, 1_999_999} {
			config := protocol.Config{
				Parameters: protocol.Parameters{SampleSize: sizes[0], MinUpdates: sizes[1]},
				Schema:     protocol.Schema{Tensors: []protocol.TensorSpec{{Shape: []uint32{weightCount}}}, Groups: make([]protocol.GroupSpec, 1)},
			}
			if actual := config.SelectDefaultEncoding(protocol.MaxUnitCount); actual != expected[index] {
				t.Errorf("default encoding for %d weights, sample_size and min_updates %v is %s, expected %s", weightCount, sizes, actual, expected[index])
			}
		}
	}
}

func TestSlicedEncodingNeedsVersion3(t *testing.T) {
	for encoding, isRefused := range map[protocol.Encoding]bool{protocol.EncodingRotated1Bit: false, protocol.EncodingSliced2: true} {
		config := protocol.Config{Schema: protocol.Schema{Groups: make([]protocol.GroupSpec, 2)}}
		config.Schema.Groups[1].Encoding = encoding
		for name, value := range map[string]any{
			"genesis":       &protocol.Genesis{Config: config},
			"set_encoding":  &protocol.Proposal{Action: protocol.Action{SetEncoding: &protocol.SetEncoding{Encoding: encoding}}},
			"replace_model": &protocol.Proposal{Action: protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: config}}},
		} {
			testutil.RequireNoError(t, protocol.CheckFieldVersions(name, value, protocol.Version3))
			if err := protocol.CheckFieldVersions(name, value, protocol.Version2); (err != nil) != isRefused {
				t.Errorf("%s with encoding %s in version 2 gives %v, expected a refusal: %t", name, encoding, err, isRefused)
			}
		}
	}
}
