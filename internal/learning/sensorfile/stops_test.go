package sensorfile

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestReadStopsSplitsAFileByItsStopColumn(t *testing.T) {
	t.Chdir(t.TempDir())
	const header, rows = "stop_id,timestamp,boardings\n", "B,2026-03-14 07:00,1\nA,2026-03-14 07:00,2\nB,2026-03-14 08:00,4\n"
	const bothStops = `all.csv, stop "A": 14 07h [2]; all.csv, stop "B": 14 07h [1 4]; `
	for _, testCase := range []struct{ name, file, stop, expected string }{
		{"interleaved rows", header + rows, "", bothStops},
		{"totals and a torn line", header + rows + "Total,2026-03-14 07:00,3\nA,Total,2\nC,2026-\n", "", bothStops},
		{"one selected stop", header + rows, "B", "all.csv: 14 07h [1 4]; "},
		{"all stops combined", header + rows, allStops, "all.csv: 14 07h [3 4]; "},
		{"one stop", header + "A,2026-03-14 07:00,2\n,2026-03-14 08:00,3\n", "", "all.csv: 14 07h [2 3]; "},
		{"zone in the row of units", header + ",UTC,persons\n" + rows, "", strings.ReplaceAll(bothStops, "07h", "08h")},
		{"date order of another stop", header + "A,03/04/2026 07:00,2\nB,03/14/2026 07:00,1\n", "", `all.csv, stop "A": 04 07h [2]; all.csv, stop "B": 14 07h [1]; `},
		{"ambiguous date order", header + "A,03/04/2026 07:00,2\nB,03/05/2026 07:00,1\n", "", "all.csv: line 2: date may be day/month"},
		{"row without a stop", header + rows + ",2026-03-14 09:00,4\n", "", "all.csv: line 5: stop_id is empty"},
		{"one column per stop", "timestamp,stop_1,stop_2\n2026-03-14 07:00,1,2\n", "", "reshape a table with one column per stop"},
	} {
		testutil.RequireNoError(t, os.WriteFile("all.csv", []byte(testCase.file), 0o600))
		declaration := Declaration{Stop: testCase.stop, TimeZone: "Europe/Berlin"}
		if testCase.stop == allStops {
			declaration.MissingRow = missingRowZero
		}
		stops, err := ReadStops("all.csv", declaration)
		var actual string
		for _, stop := range stops {
			actual += fmt.Sprintf("%s: %sh %v; ", stop.Name, stop.Series.Zone.GetTime(stop.Series.StartHour).Format("02 15"), stop.Series.Counts)
		}
		if actual != testCase.expected && (err == nil || !strings.Contains(err.Error(), testCase.expected)) {
			t.Errorf("%s: stops are %q with error %v, expected %q", testCase.name, actual, err, testCase.expected)
		}
	}
}
