package devnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/trainer/sensor"
	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const sensorFileName = "sensor.csv"

// appendGeneratorComment marks rows as generated, in a way that no edit preserves.
func appendGeneratorComment(rows []byte) []byte {
	return fmt.Appendf(nil, "%s# devnet renews this file every hour unless it is edited: %s\n", rows, protocol.HashBytes(rows))
}

// generateSensorFile returns the last three weeks of the stop of a unit process.
func (l *launcher) generateSensorFile(processIndex int) []byte {
	now := time.Now().UTC()
	if location, _ := sensor.LoadLocation(l.Settings.TimeZone); location != nil { // The flag has validated the name.
		now = now.In(location)
	}
	return appendGeneratorComment(sensor.GenerateRecentSeries(fleetSeed, l.Settings.SimulatedUnitCount+processIndex, now).FormatCSV())
}

// startSensors keeps the generated sensor files from becoming stale, until stopSensors is called.
func (l *launcher) startSensors(ctx context.Context) (stopSensors func()) {
	ctx, cancel := context.WithCancel(ctx)
	l.renewSensorFiles()
	var group sync.WaitGroup
	group.Go(func() {
		for notify.WaitForDuration(ctx, time.Hour) == nil {
			l.renewSensorFiles()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (l *launcher) renewSensorFiles() {
	for processIndex := range l.Settings.UnitProcessCount {
		path := filepath.Join(l.Directory, filepath.Dir(formatUnitName(processIndex)), sensorFileName)
		file, err := os.ReadFile(path)
		rows, _, _ := bytes.Cut(file, []byte("#"))
		// Release 0.1.0 generated fixed dates, and no comment.
		fixedFile := sensor.GenerateSeries(fleetSeed, l.Settings.SimulatedUnitCount+processIndex).FormatCSV()
		if err != nil || !bytes.Equal(file, appendGeneratorComment(rows)) && !bytes.Equal(file, fixedFile) {
			continue
		}
		if err := vfs.WriteFileAtomic(vfs.Default, path, l.generateSensorFile(processIndex)); err != nil {
			l.PrintLine("warning: %v", err)
		}
	}
}
