package repair

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzDecodeProgress(f *testing.F) {
	state := progress{ScrubBelow: 9, IntactBelow: 12}
	state.Suspects = []suspect{{DepotIndex: 1, StoreName: "store-0", Evidence: &blobfiles.Key{Round: 3}}}
	f.Add(encodeProgress(&state))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeProgress(data); err == nil && !bytes.Equal(encodeProgress(decoded), data) {
			t.Fatalf("%x does not survive decoding and encoding", data)
		}
	})
}

func TestProgressRejectsCorruptionAndUnknownVersions(t *testing.T) {
	state := progress{ScrubBelow: 9}
	data := encodeProgress(&state)
	_, err := decodeProgress(data)
	testutil.RequireNoError(t, err)
	for index := range data {
		corrupt := slices.Clone(data)
		corrupt[index] ^= 2
		if _, err := decodeProgress(corrupt); err == nil {
			t.Errorf("change of byte %d was accepted", index)
		}
	}
	_, err = decodeProgress(protocol.Encode(&progressFile{Version: progressVersion + 1}))
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
}

func TestCountRoundsUntilFull(t *testing.T) {
	forever := math.Inf(1)
	for _, test := range []struct {
		freeBytes     float64
		blobs, models growth
		expected      float64
	}{
		{1100, growth{100, forever}, growth{10, forever}, 10},
		{1100, growth{100, 5}, growth{10, forever}, 60},
		{1100, growth{100, 5}, growth{10, 20}, forever},
		{220, growth{100, 5}, growth{10, 20}, 2},
		{0, growth{0, 1}, growth{10, 1}, 0},
	} {
		if actual := countRoundsUntilFull(test.freeBytes, test.blobs, test.models); actual != test.expected {
			t.Errorf("result for %+v is %v", test, actual)
		}
	}
}
