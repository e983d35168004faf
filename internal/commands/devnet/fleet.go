package devnet

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

func formatUnitName(processIndex int) string { return fmt.Sprintf("unit-%d/unit", processIndex) }

// writeUnitFiles writes the key, data and configuration of a unit process. The unit
// processes follow the simulated units in the fleet.
func (l *launcher) writeUnitFiles(processIndex int) error {
	settings := config.NewUnit()
	settings.GenesisFile, settings.DataFile = filepath.Join("..", GenesisFileName), sensorFileName
	if l.Settings.TrainerCommand != "" {
		settings.TrainerCommand = []string{"/bin/sh", "-c", l.Settings.TrainerCommand}
		settings.TrainerDirectory = l.Settings.TrainerDirectory
	}
	configPath := filepath.Join(l.Directory, formatUnitName(processIndex)+".toml")
	dataDirectory := filepath.Join(filepath.Dir(configPath), settings.DataDirectory)
	if err := vfs.MakeDirectory(vfs.Default, dataDirectory); err != nil {
		return err
	}
	if l.Settings.recordings != nil {
		if err := vfs.WriteFileAtomic(vfs.Default, l.getUnitFilePath(processIndex, recordingFileName), l.Settings.recordings[processIndex]); err != nil {
			return err
		}
	}
	if l.Settings.RawDataPaths != nil {
		settings.DataFile, settings.IsDataRaw = l.Settings.RawDataPaths[processIndex], true
	} else if err := l.writeSensorFile(processIndex); err != nil {
		return err
	}
	unitIndex := l.Settings.SimulatedUnitCount + processIndex
	return errors.Join(
		writeMissingKey(filepath.Join(dataDirectory, unit.KeyFileName), DeriveUnitKey(fleetSeed, unitIndex)),
		config.Write(configPath, settings),
	)
}

// startFleet starts the unit processes and the simulators, and waits for the simulators.
func (l *launcher) startFleet(ctx context.Context) ([]*Process, error) {
	var processes []*Process
	for processIndex := range l.Settings.UnitProcessCount {
		name := formatUnitName(processIndex)
		arguments := []string{l.Executable, "unit", "--config", filepath.Join(l.Directory, name+".toml")}
		// Each unit is its own device, whose noisy counts are deleted with the devnet.
		noiseDirectory, err := filepath.Abs(l.getUnitFilePath(processIndex, "noise"))
		if err != nil {
			return nil, err
		}
		process, err := l.cluster.Start(ProcessSpec{Name: name, Arguments: arguments, Environment: []string{privacy.DeviceDirectoryVariable + "=" + noiseDirectory}})
		if err != nil {
			return nil, err
		}
		processes = append(processes, process)
	}
	shardCount := (l.Settings.SimulatedUnitCount + maxUnitsPerSimulator - 1) / maxUnitsPerSimulator
	for shardIndex := range shardCount {
		process, err := l.startSimulator(ctx, Shard{Index: shardIndex, Count: shardCount})
		if err != nil {
			return nil, err
		}
		processes = append(processes, process)
	}
	return processes, nil
}

func (l *launcher) startSimulator(ctx context.Context, shard Shard) (*Process, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	var isReady atomic.Bool
	go func() {
		defer reader.Close()
		for lines := bufio.NewScanner(reader); lines.Scan(); isReady.Store(true) {
			var message simulatorMessage
			if json.Unmarshal(lines.Bytes(), &message) == nil {
				l.receipts.record(message.Round, message.ReceiptTime)
			}
		}
	}()
	process, err := l.cluster.Start(ProcessSpec{
		Name:      fmt.Sprintf("simulators/shard-%d", shard.Index),
		Arguments: []string{l.Executable, "devnet", SimulatorCommandName, l.Directory, "--shard", shard.String()},
		Stdout:    writer,
	})
	if err != nil {
		return nil, err
	}
	return process, process.WaitUntilReady(ctx, func(context.Context) bool { return isReady.Load() })
}

// receiptTimes holds the time of the latest receipt of each round. It is safe for
// concurrent use.
type receiptTimes struct {
	mutex       sync.Mutex
	latestTimes map[uint64]time.Time
}

func (r *receiptTimes) record(round uint64, receiptTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.latestTimes == nil {
		r.latestTimes = map[uint64]time.Time{}
	}
	if receiptTime.After(r.latestTimes[round]) {
		r.latestTimes[round] = receiptTime
	}
}

// removeLatest removes and returns the time of the latest receipt of round.
func (r *receiptTimes) removeLatest(round uint64) (receiptTime time.Time, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receiptTime, isFound = r.latestTimes[round]
	delete(r.latestTimes, round)
	return receiptTime, isFound
}
