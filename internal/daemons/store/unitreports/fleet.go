package unitreports

import (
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
	// architectureCounts counts those whose trainers declare an architecture.
	architectureCounts map[protocol.Architecture]uint32
	// taskCounts counts those that have a trainer for a task other than the default one.
	taskCounts map[protocol.TaskName]uint32
	// trafficLimits holds the monthly limits of those that have one, in ascending order.
	trafficLimits []uint64
}

// CountFleet counts those of statuses that were seen recently before state.
func CountFleet(statuses []UnitStatus, state *protocol.State) *FleetCounts {
	counts := &FleetCounts{Version: httpapi.Fleet{NextVersion: state.Version + 1}, architectureCounts: map[protocol.Architecture]uint32{}}
	counts.taskCounts = map[protocol.TaskName]uint32{}
	for _, status := range statuses {
		if round := status.GetLastSeenRound(); round == 0 || round+httpapi.RecentRoundCount < state.Round.Number {
			continue
		}
		counts.Version.SeenCount++
		if status.GetSoftware().LatestVersion >= counts.Version.NextVersion {
			counts.Version.ReadyCount++
		}
		if status.hasCurrentReport() {
			// A compromised unit may list more names than a network has tasks.
			names := slices.Compact(slices.Sorted(strings.FieldsSeq(status.Report.Tasks)))
			for _, name := range names[:min(len(names), protocol.MaxTaskCount)] {
				counts.taskCounts[protocol.TaskName(name)]++
			}
			if limit := status.Report.MonthlyByteLimit; limit > 0 {
				counts.trafficLimits = append(counts.trafficLimits, limit)
			}
			architectures := status.Report.Architectures[:]
			for index, architecture := range architectures {
				if slices.Index(architectures, architecture) == index {
					counts.architectureCounts[architecture]++
				}
			}
		}
	}
	slices.Sort(counts.trafficLimits)
	return counts
}

// GetTraffic counts the units without a monthly limit below size bytes as ready.
func (c *FleetCounts) GetTraffic(size uint64) httpapi.Fleet {
	limitedCount, _ := slices.BinarySearch(c.trafficLimits, size)
	return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: c.Version.SeenCount - uint32(limitedCount)}
}

// GetArchitecture returns the counts for the valid architecture.
func (c *FleetCounts) GetArchitecture(architecture protocol.Architecture) httpapi.Fleet {
	return httpapi.Fleet{SeenCount: c.Version.SeenCount, ReadyCount: c.architectureCounts[architecture], Architecture: architecture}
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
	r.fleet.counts, r.fleet.expiryTime = CountFleet(statuses, &r.options.Ledger.GetSnapshot().State), time.Now().Add(fleetCacheDuration)
	return r.fleet.counts, nil
}
