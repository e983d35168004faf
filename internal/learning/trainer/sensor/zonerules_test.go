package sensor

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// checkOutdatedZone compares January 2027 under a database that has outdatedRule with expectedHours.
func checkOutdatedZone(name, outdatedRule string, expectedHours int32) error {
	location := testutil.RequireValue(newRuleLocation(name, outdatedRule))
	if offsetSeconds := getOffset(location, time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC).Unix()); offsetSeconds != expectedHours*secondsPerHour {
		return fmt.Errorf("%s has the offset %s, expected %d hours", name, formatOffset(offsetSeconds), expectedHours)
	}
	return nil
}

func TestZoneChangesCoverAntarcticaAndTheYearsBefore2021(t *testing.T) {
	for _, testCase := range []struct {
		name, outdatedRule string
		expectedHours      int32
	}{
		{"Antarctica/Casey", "<+11>-11", 8}, {"Antarctica/Vostok", "<+06>-6", 5}, {"Europe/Volgograd", "<+04>-4", 3}, {"Africa/Juba", "EAT-3", 2},
		{"America/Sao_Paulo", "<-03>3<-02>,M11.1.0/0,M2.3.0/0", -3}, {"America/Cuiaba", "<-04>4<-03>,M11.1.0/0,M2.3.0/0", -4},
		{"America/Whitehorse", "PST8PDT,M3.2.0,M11.1.0", -7},
	} {
		testutil.RequireNoError(t, checkOutdatedZone(testCase.name, testCase.outdatedRule, testCase.expectedHours))
	}
}

func TestZoneChangeThatTheBinaryDoesNotListApplies(t *testing.T) {
	knownissue.ExpectFailure(t, "a zone change that neither the system nor the binary lists gives wrong local hours", func() error {
		return checkOutdatedZone("Europe/Istanbul", "EET-2EEST,M3.5.0/3,M10.5.0/4", 3)
	})
}

func TestFilesWithoutACountForEachTimeAreRefused(t *testing.T) {
	requireRefusal(t, Options{}, "date,0,1,2\n2026-01-05,4,5,6\n2026-01-06,7,8,9\n", "no header row")
	requireRefusal(t, Options{}, "date,0,1,2,boardings\n2026-01-05,4,5,6,15\n2026-01-06,7,8,9,24\n", "no timestamp has a time of day")
	requireRefusal(t, Options{}, "timestamp,card_id\n2026-01-05 07:01,17\n", "no header row")
}
