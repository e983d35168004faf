//go:build external

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Neither the network nor the unit has a time zone, so the local time of the stop may be up to 12 hours behind
// UTC or 14 ahead. Its readings end at the current UTC time.
func TestExternalUnitWithoutAZoneSavesUpdatesAndForecastsTheNext24Hours(t *testing.T) {
	const layout = "2006-01-02T15:04:05"
	n := startOperatedNetwork(t, networkOptions{unitCount: 1, sampleSize: 1, minUpdates: 1, period: smallNetwork.period, l2Bound: 1})
	testutil.RequireEqual(t, "time zone of the network", testutil.RequireValue(n.client.GetConfig(n.ctx, n.syncView().GetState().Config)).Parameters.TimeZone, "")
	startTime, stop := time.Now().UTC(), n.writeUnitFiles(0)
	n.startDaemon("unit", stop)
	n.waitForLog(stop, "update saved")
	var forecast struct {
		Status, Reason string
		Hours          []struct {
			Start string
			Count *float64
		}
	}
	testutil.WaitUntil(t, "a forecast from the shared model", func() bool {
		data, err := os.ReadFile(filepath.Join(filepath.Dir(stop), config.NewUnit().DataDirectory, "forecast.json"))
		forecast.Reason = ""
		return err == nil && json.Unmarshal(data, &forecast) == nil && forecast.Status == "ok" && forecast.Reason == ""
	})
	first := testutil.RequireValue(time.Parse(layout, forecast.Hours[0].Start))
	for index, hour := range forecast.Hours {
		testutil.RequireEqual(t, "start of an hour", hour.Start, first.Add(time.Duration(index)*time.Hour).Format(layout))
		testutil.RequireEqual(t, "presence of the count at "+hour.Start, hour.Count != nil, true)
	}
	// The forecast was made between startTime and now, so the checks hold also if an hour ends meanwhile.
	end, minEnd := first.Add(time.Duration(len(forecast.Hours))*time.Hour), startTime.Truncate(time.Hour).Add((14+24)*time.Hour)
	if first.After(time.Now()) || end.Before(minEnd) || len(forecast.Hours) > 50 {
		t.Errorf("forecast covers %v to %v, expected at most 50 hours from the current one to %v", first, end, minEnd)
	}
}
