package sensor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// A unit of the genesis that has only its key cannot be told from a first unit, so it uses earlier hours.
func TestUnitThatKeepsOnlyItsKeyDrawsNoSecondNoisyCount(t *testing.T) {
	file, clock := buildFile(time.DateTime, 200, getRampCount), newClock(200, "UTC")
	expected := loadNoisyCounts(t, newTestSource(t, file), clock)
	testutil.RequireEqual(t, "noisy counts of the same file", loadNoisyCounts(t, newTestSource(t, file), clock), expected)
	const correctedIndex = 100
	corrected := buildFile(time.DateTime, 200, func(hourIndex int) int {
		if hourIndex == correctedIndex {
			return hourIndex + 1
		}
		return hourIndex
	})
	actual := loadNoisyCounts(t, newTestSource(t, corrected), clock)
	testutil.RequireEqual(t, "number of noisy counts", len(actual), len(expected))
	knownissue.ExpectFailure(t, "a unit of the genesis that keeps only its key draws a corrected hour again", func() error {
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("hour %d has the noisy counts %v and %v", correctedIndex, expected[correctedIndex], actual[correctedIndex])
		}
		return nil
	})
}
