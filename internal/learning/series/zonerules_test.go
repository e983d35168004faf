package series

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// checkOutdatedZone compares January 2027 under a database that has outdatedRule with expectedHours.
func checkOutdatedZone(name, outdatedRule string, expectedHours int32) error {
	location := testutil.RequireValue(newRuleLocation(name, outdatedRule))
	if offsetSeconds := GetOffset(location, time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC).Unix()); offsetSeconds != expectedHours*SecondsPerHour {
		return fmt.Errorf("%s has the offset %d s, expected %d hours", name, offsetSeconds, expectedHours)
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

func TestZoneChangesCoverDatabasesSince2011(t *testing.T) {
	testutil.RequireNoError(t, checkOutdatedZone("Europe/Istanbul", "EET-2EEST,M3.5.0/3,M10.5.0/4", 3))
	testutil.RequireNoError(t, checkOutdatedZone("Europe/Moscow", "MSK-4", 3))
	testutil.RequireNoError(t, checkOutdatedZone("America/Montevideo", "<-03>3<-02>,M10.1.0,M3.2.0", -3))
	// This rule agrees with the current one in January and July.
	santiago := testutil.RequireValue(newRuleLocation("America/Santiago", "<-04>4<-03>,M8.2.6/24,M5.2.6/24"))
	testutil.RequireEqual(t, "offset of Santiago in April", GetOffset(santiago, time.Date(2027, 4, 20, 0, 0, 0, 0, time.UTC).Unix()), -4*SecondsPerHour)
}

// A listed change must not hide a later one that only the system's database has.
func TestDatabaseThatHasAListedChangeTakesPrecedence(t *testing.T) {
	for name, changes := range getZoneChanges() {
		location := testutil.RequireValue(LoadLocation(name))
		for _, probe := range changes[0].probes {
			_, expected := probe.In(changes[0].rule).Zone()
			if _, actual := probe.In(location).Zone(); changes[0].startTime.Year() < 2021 && actual != expected {
				t.Errorf("%s has the offset %d at %v, and its listed rule %d", name, actual, probe, expected)
			}
		}
	}
}

func TestZoneChangesOverrideOnlyAnOutdatedDatabase(t *testing.T) {
	for _, testCase := range []struct {
		name, databaseRule string
		expectedHours      [2]int32
	}{
		{"America/Mexico_City", "CST6CDT,M4.1.0,M10.5.0", [2]int32{-6, -6}},
		{"Africa/Cairo", "EET-2", [2]int32{2, 3}},
		{"America/Asuncion", "<-04>4<-03>,M10.1.0/0,M3.4.0/0", [2]int32{-3, -3}},
		{"America/Vancouver", "PST8PDT,M3.2.0,M11.1.0", [2]int32{-7, -7}},
		{"America/Vancouver", "MST7MDT,M4.1.0,M10.1.0", [2]int32{-7, -6}}, // A later release.
	} {
		location := testutil.RequireValue(newRuleLocation(testCase.name, testCase.databaseRule))
		for index, month := range []time.Month{time.January, time.July} {
			offsetSeconds := GetOffset(location, time.Date(2027, month, 1, 0, 0, 0, 0, time.UTC).Unix())
			testutil.RequireEqual(t, testCase.name+" in "+month.String(), offsetSeconds, testCase.expectedHours[index]*SecondsPerHour)
		}
	}
}
