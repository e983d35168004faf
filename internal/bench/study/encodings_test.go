package study

import (
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRotatedEncodingsLearnLikeInt8(t *testing.T) {
	report := testutil.RequireValue(CompareEncodings(t.Context(), newSmallSettings(60)))
	for _, result := range report[1:] {
		if change := result.Losses[0]/report[0].Losses[0] - 1; change == 0 || math.Abs(change) > 0.01 {
			t.Errorf("%s changes the loss by %v, expected a nonzero change within 0.01", result.EncodingName, change)
		}
	}
	if table := report.FormatMarkdown(); !strings.Contains(table, "| 2bit | 258 |") || !strings.Contains(table, "| 1bit | 130 |") {
		t.Errorf("table is\n%s\nexpected updates of 258 and 130 bytes", table)
	}
}
