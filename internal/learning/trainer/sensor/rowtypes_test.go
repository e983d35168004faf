package sensor

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// requireRefusalWithoutRowType expects that file is read correctly with a column of trips or with Options.RowType,
// and is refused with neither.
func requireRefusalWithoutRowType(t *testing.T, timeColumn string, file *generatedFile) {
	t.Helper()
	file.lines = append([]string{timeColumn + ",trip_id,boardings"}, file.lines...)
	testutil.RequireNoError(t, file.compareCounts(0))
	file.lines[0] = timeColumn + ",route,boardings"
	if err := file.compareCounts(0); err == nil || !strings.Contains(err.Error(), "set --row-type (row_type in unit.toml) to trip or interval") {
		t.Errorf("error is %v, expected a refusal that names row_type", err)
	}
	file.options.RowType = rowTypeTrip
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestRoutesThatResembleLateDoorsKeepTheHours(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
	for index := range 4 * file.hourCount {
		route, count := index%2, file.drawCount(12)
		file.counts[index/4] += count
		file.addLine(0, 30*(index/2)+1+2*route, route, count)
	}
	requireRefusalWithoutRowType(t, "interval_end", file)
}

func TestDelayedBusesThatSometimesPassGiveCompleteSums(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 20)
	for index := range 4 * file.hourCount {
		if count := 10 + file.drawCount(12); !file.drawDamage() {
			file.counts[index/4] += count
			file.addLine(0, 15*index+file.random.IntN(5), 7, count)
		}
	}
	requireRefusalWithoutRowType(t, "timestamp", file)
}

func TestRowTypeIntervalAcceptsALoggerThatResemblesTrips(t *testing.T) {
	for column, category := range map[string]string{"timestamp": "door", "interval_end": "route"} {
		file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 200)
		file.addLoggerRows(loggerLayout{column: column, doorCount: 1, getInterval: getConstant(15),
			getDelaySeconds: func(int) int { return file.random.IntN(240) }, isLost: func(int, int, int) bool { return file.drawDamage() }})
		file.lines[0] = column + "," + category + ",boardings"
		if err := file.compareCounts(0); err == nil || !strings.Contains(err.Error(), "to trip or interval") {
			t.Errorf("%s: error is %v, expected a refusal that names row_type", column, err)
		}
		file.options.RowType = rowTypeInterval
		testutil.RequireNoError(t, file.compareCounts(0))
	}
}

func TestUnevenTimetableWithoutRoutesNeedsARowType(t *testing.T) {
	file := newGeneratedFile(HoursPerWeek, 1, 0, 20)
	file.lines = []string{"interval_end,boardings"}
	for index := range 2 * file.hourCount {
		count := file.drawCount(12)
		file.counts[index/2] += count
		file.addLine(index/2, 1+index%2*25, count)
	}
	if err := file.compareCounts(0); err == nil || !strings.Contains(err.Error(), "uneven times") {
		t.Errorf("error is %v, expected a refusal that names the uneven times", err)
	}
	file.options.RowType = rowTypeTrip
	testutil.RequireNoError(t, file.compareCounts(0))
}

func TestRowTypeIntervalOverrulesTheSignsOfTrips(t *testing.T) {
	for name, getLayout := range map[string]func(*generatedFile) loggerLayout{
		"recurring delays": func(file *generatedFile) loggerLayout {
			return loggerLayout{column: "interval_end", getInterval: getConstant(15), getDelaySeconds: func(int) int { return []int{10, 70, 5, 130}[(len(file.lines)-1)%4] }}
		},
		"exact labels of two minutes": func(*generatedFile) loggerLayout {
			return loggerLayout{column: "interval_end", getInterval: getConstant(2), omitsZeros: true, getMean: func(int) float64 { return 0.15 }}
		},
		"lost rows of four minutes": func(file *generatedFile) loggerLayout {
			return loggerLayout{column: "timestamp", getInterval: getConstant(4), isLost: func(int, int, int) bool { return file.drawDamage() }}
		},
		"lost rows": func(file *generatedFile) loggerLayout {
			return loggerLayout{column: "timestamp", getInterval: getConstant(5), getDelaySeconds: func(int) int { return file.random.IntN(70) }, isLost: func(int, int, int) bool { return file.drawDamage() }}
		},
	} {
		file := newGeneratedFile(2*HoursPerWeek, 1, 0.01, 20)
		layout := getLayout(file)
		layout.doorCount, file.options.RowType = 1, rowTypeInterval
		file.addLoggerRows(layout)
		if err := file.compareCounts(0); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestWordsOfAColumnSuggestRoutes(t *testing.T) {
	for column, isRefused := range map[string]bool{"route_no": true, "Route Number": true, "vehicleId": true, "line": true, "door": false, "bus_voltage": false, "router_rssi": false, "bus_stop_door": false} {
		file := newGeneratedFile(HoursPerWeek, 1, 0, 20)
		file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 2, getInterval: getConstant(30), getDelaySeconds: func(door int) int { return 60 + 120*door }})
		file.lines[0] = "interval_end," + column + ",boardings"
		testutil.RequireEqual(t, "refusal with the column "+column, file.compareCounts(0) != nil, isRefused)
	}
}

// newSparseFileWithDelays returns end labels of 5 minutes that are late by up to 260 s, without zeros.
func newSparseFileWithDelays(seed uint64) *generatedFile {
	file := newGeneratedFile(2*HoursPerWeek, seed, 0, 20)
	file.addLoggerRows(loggerLayout{column: "interval_end", doorCount: 1, getInterval: getConstant(5), omitsZeros: true, getDelaySeconds: func(int) int { return file.random.IntN(260) }})
	return file
}

func TestVaryingDelaysOfShortIntervalsThatOmitZerosKeepTheHours(t *testing.T) {
	file := newSparseFileWithDelays(1)
	file.options.RowType = rowTypeInterval
	testutil.RequireNoError(t, file.compareCounts(0))
}
