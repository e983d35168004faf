package devnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const sensorFileName = "sensor.csv"

// appendGeneratorComment marks rows as generated, in a way that no edit preserves.
func appendGeneratorComment(rows []byte) []byte {
	return fmt.Appendf(nil, "%s# devnet renews this file every hour unless it is edited: %s\n", rows, protocol.HashBytes(rows))
}

func (l *launcher) getUnitFilePath(processIndex int, fileName string) string {
	return filepath.Join(l.Directory, filepath.Dir(formatUnitName(processIndex)), fileName)
}

// writeSensorFile gives a unit process current data: its recording, or three synthetic weeks.
func (l *launcher) writeSensorFile(processIndex int) (err error) {
	now := time.Now().UTC()
	if location, _ := series.LoadLocation(l.Settings.TimeZone); location != nil { // The flag has validated the name.
		now = now.In(location)
	}
	timeSeries := series.GenerateRecentSeries(fleetSeed, l.Settings.SimulatedUnitCount+processIndex, now)
	if l.Settings.RecordingsHash != (protocol.Hash{}) {
		currentHour := timeSeries.GetLocalHour(len(timeSeries.Counts))
		if timeSeries, _, err = sensorfile.ReadFile(l.getUnitFilePath(processIndex, recordingFileName), sensorfile.Declaration{IntervalLabel: "start"}); err != nil {
			return err
		}
		shiftRecording(timeSeries, currentHour)
		// A unit would report the later rows as future timestamps.
		timeSeries = timeSeries.Slice(0, int(currentHour-timeSeries.StartHour))
	}
	// With the column name "timestamp", a unit refuses rows from 01:00 to 00:00 as ambiguous.
	rows := bytes.Replace(timeSeries.FormatCSV(), []byte("timestamp"), []byte("interval_start"), 1)
	return vfs.WriteFileAtomic(vfs.Default, l.getUnitFilePath(processIndex, sensorFileName), appendGeneratorComment(rows))
}

// startSensors keeps the generated sensor files from becoming stale, until stopSensors is called.
func (l *launcher) startSensors(ctx context.Context) (stopSensors func()) {
	l.renewSensorFiles()
	return parallel.StartTask(ctx, func(ctx context.Context) {
		for notify.WaitForDuration(ctx, time.Hour) == nil {
			l.renewSensorFiles()
		}
	})
}

func (l *launcher) renewSensorFiles() {
	for processIndex := range l.Settings.UnitProcessCount {
		file, err := os.ReadFile(l.getUnitFilePath(processIndex, sensorFileName))
		rows, _, _ := bytes.Cut(file, []byte("#"))
		// Release 0.1.0 generated fixed dates, and no comment.
		fixedFile := series.GenerateSeries(fleetSeed, l.Settings.SimulatedUnitCount+processIndex).FormatCSV()
		if err != nil || !bytes.Equal(file, appendGeneratorComment(rows)) && !bytes.Equal(file, fixedFile) {
			continue
		}
		if err := l.writeSensorFile(processIndex); err != nil {
			l.PrintLine("warning: %v", err)
		}
	}
}
