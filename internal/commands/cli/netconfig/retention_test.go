package netconfig

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRetentionAcceptsRoundsAndUnambiguousDurations(t *testing.T) {
	for text, expected := range map[string]uint64{"forever": 0, "2016": 2016, "7d": 2016, "1.5d": 432, "36h": 432, "11min": 3, "1s": 1} {
		var value RetentionValue
		testutil.RequireNoError(t, value.Set(text))
		testutil.RequireEqual(t, "rounds of "+text, value.countRounds(300_000), expected)
	}
	for _, text := range []string{"", "0", "0d", "-7d", "6m", "d", "1.5", "NaNd", "1e300d", "4294967296"} {
		if new(RetentionValue).Set(text) == nil {
			t.Errorf("retention %q is accepted, expected an error", text)
		}
	}
}

func FuzzRetentionValue(f *testing.F) {
	f.Add("7d")
	f.Add("0.0001s")
	f.Fuzz(func(t *testing.T, text string) {
		var value RetentionValue
		if value.Set(text) == nil && (value.countRounds(300_000) == protocol.RetainForever) != (text == "forever") {
			t.Fatalf("retention %q has %d rounds", text, value.countRounds(300_000))
		}
	})
}
