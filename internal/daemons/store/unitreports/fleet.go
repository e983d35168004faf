package unitreports

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// FleetCounts counts the recently seen units. It is immutable.
type FleetCounts struct {
	// Version counts those that support the next protocol version.
	Version httpapi.Fleet
	// architectureCounts counts those whose trainer for a task declares an architecture.
	architectureCounts map[taskArchitecture]uint32
	// taskCounts counts those that have a trainer for a task other than the default one.
	taskCounts map[protocol.TaskName]uint32
	// trafficLimits holds the monthly limits of those that have one, in ascending order.
	trafficLimits []uint64
}

type taskArchitecture struct {
	task         protocol.TaskName
	architecture protocol.Architecture
}

// CountFleet counts those of statuses that were seen recently before state, which has directory.
func CountFleet(statuses []UnitStatus, state *protocol.State, directory *protocol.TaskDirectory) *FleetCounts {
	counts := &FleetCounts{
		Version:    httpapi.Fleet{NextVersion: state.Version + 1},
		taskCounts: map[protocol.TaskName]uint32{}, architectureCounts: map[taskArchitecture]uint32{},
	}
	unitCounts := map[protocol.UnitReportExtension]uint32{} // Most units have equal trainers.
	for _, status := range statuses {
		if round := status.GetLastSeenRound(); round == 0 || round+httpapi.RecentRoundCount < state.Round.Number {
			continue
		}
		counts.Version.SeenCount++
		if status.GetSoftware().LatestVersion >= counts.Version.NextVersion {
			counts.Version.ReadyCount++
		}
		if status.hasCurrentReport() {
			unitCounts[status.Report.UnitReportExtension]++
			if limit := status.Report.MonthlyByteLimit; limit > 0 {
				counts.trafficLimits = append(counts.trafficLimits, limit)
			}
		}
	}
	for report, unitCount := range unitCounts {
		counts.addTrainers(&report, unitCount, directory)
	}
	slices.Sort(counts.trafficLimits)
	return counts
}

// addTrainers counts the tasks and the architectures of unitCount units with report.
func (c *FleetCounts) addTrainers(report *protocol.UnitReportExtension, unitCount uint32,
	directory *protocol.TaskDirectory,
) {
	names := []protocol.TaskName{protocol.DefaultTask}
	for field := range strings.FieldsSeq(report.Tasks) {
		// A compromised unit may repeat a name, or list more than a network has tasks.
		if name := protocol.TaskName(field); len(names) <= protocol.MaxTaskCount && !slices.Contains(names, name) {
			names, c.taskCounts[name] = append(names, name), c.taskCounts[name]+unitCount
		}
	}
	for _, task := range directory.ListLiveTasks() {
		position := slices.Index(names, directory.FindTrainerTask(task, names))
		for index, architecture := range report.Architectures {
			if position >= 0 && cmp.Or(report.TrainerSets[index], 1)>>position&1 == 1 &&
				slices.Index(report.Architectures[:], architecture) == index {
				c.architectureCounts[taskArchitecture{task, architecture}] += unitCount
			}
		}
	}
}

// GetTraffic counts the units without a monthly limit below size bytes as ready.
func (c *FleetCounts) GetTraffic(size uint64) httpapi.Fleet {
	limitedCount, _ := slices.BinarySearch(c.trafficLimits, size)
	return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: c.Version.SeenCount - uint32(limitedCount)}
}

// GetArchitecture returns the counts for the valid architecture, with the trainers that run task.
func (c *FleetCounts) GetArchitecture(task protocol.TaskName, architecture protocol.Architecture) httpapi.Fleet {
	readyCount := c.architectureCounts[taskArchitecture{task, architecture}]
	return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: readyCount, Architecture: architecture, Task: task}
}

// GetTask returns the counts for task, which need not exist. Every unit is ready for the default task.
func (c *FleetCounts) GetTask(task protocol.TaskName) httpapi.Fleet {
	if task == protocol.DefaultTask {
		return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: c.Version.SeenCount}
	}
	return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: c.taskCounts[task], Task: task}
}

// fleetCache limits the scans of all units, whoever asks.
type fleetCache struct {
	mutex      sync.Mutex
	counts     *FleetCounts
	expiryTime time.Time
}

// GetFleetCounts returns counts that are at most fleetCacheDuration old. It fails like ListUnits.
func (r *Registry) GetFleetCounts() (*FleetCounts, error) {
	r.fleet.mutex.Lock()
	defer r.fleet.mutex.Unlock()
	if time.Now().Before(r.fleet.expiryTime) {
		return r.fleet.counts, nil
	}
	statuses, err := r.ListUnits()
	if err != nil {
		return nil, err
	}
	r.fleet.counts, r.fleet.expiryTime = r.countUnits(statuses), time.Now().Add(fleetCacheDuration)
	return r.fleet.counts, nil
}

func (r *Registry) countUnits(statuses []UnitStatus) *FleetCounts {
	snapshot := r.options.Ledger.GetSnapshot()
	return CountFleet(statuses, &snapshot.State, snapshot.GetNextSettings().Tasks)
}
