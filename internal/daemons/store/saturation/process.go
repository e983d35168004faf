package saturation

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// minSaturatedCoreRatio is the share of its cores that a saturated process uses or waits for.
const minSaturatedCoreRatio = 0.85

// NewProcessProbes returns the probes of the limits of this process. memoryLimit is the configured limit of
// the Go runtime, or zero. The daemon raises that limit while the live memory does not fit.
func NewProcessProbes(memoryLimit int64) Probes {
	sampleTime, demand := time.Now(), readCPUDemand()
	return Probes{
		httpapi.ResourceCPU: func() bool {
			previousTime, previousDemand := sampleTime, demand
			sampleTime, demand = time.Now(), readCPUDemand()
			return (demand - previousDemand).Seconds() > minSaturatedCoreRatio*float64(runtime.GOMAXPROCS(0))*sampleTime.Sub(previousTime).Seconds()
		},
		httpapi.ResourceMemory:      func() bool { return memoryLimit > 0 && debug.SetMemoryLimit(-1) > memoryLimit },
		httpapi.ResourceDescriptors: httpserver.IsNearConnectionLimit,
	}
}

// readCPUDemand returns the time for which the threads of this process have run or waited for a core,
// so it also shows cores that other processes fill. It omits threads that /proc does not describe.
func readCPUDemand() (demand time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		demand += time.Duration(statistics.RunningNanoseconds + statistics.WaitingNanoseconds)
	}
	return demand
}
