package sensor

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// requireRemedyByTripColumn expects that file is read correctly only if its second column is named trip_id.
func requireRemedyByTripColumn(t *testing.T, title, timeColumn string, file *generatedFile) {
	rows := file.lines
	file.lines = append([]string{timeColumn + ",trip_id,boardings"}, rows...)
	testutil.RequireNoError(t, file.compareCounts(0))
	file.lines[0] = timeColumn + ",route,boardings"
	knownissue.ExpectFailure(t, title, func() error { return file.compareCounts(0) })
}

func TestRoutesThatResembleLateDoorsKeepTheHours(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0, 20)
	for index := range 4 * file.hourCount {
		route, count := index%2, file.drawCount(12)
		file.counts[index/4] += count
		file.addLine(0, 30*(index/2)+1+2*route, route, count)
	}
	requireRemedyByTripColumn(t, "exact end labels of routes in the first minutes of each interval count as late ones", "interval_end", file)
}

func TestDelayedBusesThatSometimesPassGiveCompleteSums(t *testing.T) {
	file := newGeneratedFile(2*HoursPerWeek, 1, 0.1, 20)
	for index := range 4 * file.hourCount {
		if count := 10 + file.drawCount(12); !file.drawDamage() {
			file.counts[index/4] += count
			file.addLine(0, 15*index+file.random.IntN(5), 7, count)
		}
	}
	requireRemedyByTripColumn(t, "rows per bus on a regular headway count as a logger that loses rows", "timestamp", file)
}
