package saturation

import (
	"fmt"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyALastingSaturationLimitsRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 300 * time.Second
		startTime := time.Now()
		newProbe := func(duration time.Duration) func() bool {
			return func() bool { return time.Since(startTime) < 2*period && time.Since(startTime)%period < duration }
		}
		monitor := NewMonitor(Probes{httpapi.ResourceLink: newProbe(period / 2), httpapi.ResourceDisk: newProbe(period * 3 / 4)},
			func() time.Duration { return period }, nil)
		testutil.RunUntilCleanup(t, monitor.Run)
		for _, expected := range []string{"[disk]", "[disk]", "[]"} {
			time.Sleep(period)
			testutil.RequireEqual(t, "saturated resources", fmt.Sprint(monitor.ListSaturatedResources()), expected)
		}
	})
}

func TestProcessProbesReadTheProcess(t *testing.T) {
	startDemand := readCPUDemand()
	testutil.WaitUntil(t, "the CPU demand grows", func() bool { return readCPUDemand() > startDemand })
	const limit = 1 << 30
	isMemorySaturated := NewProcessProbes(limit)[httpapi.ResourceMemory]
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	testutil.RequireEqual(t, "saturation at the configured limit", isMemorySaturated(), false)
	debug.SetMemoryLimit(2 * limit)
	testutil.RequireEqual(t, "saturation at a raised limit", isMemorySaturated(), true)
}

func TestSaturatedCPUDoesNotCountAgainstTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isSaturated := func() bool { return true }
		monitor := NewMonitor(Probes{httpapi.ResourceLink: isSaturated, httpapi.ResourceCPU: isSaturated}, func() time.Duration { return time.Minute }, nil)
		testutil.RunUntilCleanup(t, monitor.Run)
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "saturated resources", fmt.Sprint(monitor.ListSaturatedResources()), "[cpu]")
	})
}
