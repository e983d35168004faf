package simulation

import (
	"flag"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seed-count", 250, "number of seeds of TestSeeds")
	depotCount  = flag.Int("depots", 7, "number of depots of TestSeeds")
	stopPattern = flag.String("stop-pattern", "", "regular expression of the failure at which TestSeeds ends early")
)

func TestMain(m *testing.M) {
	// A run has a small heap and much garbage; this halves the time per seed.
	debug.SetGCPercent(1000)
	m.Run()
}

func TestSeeds(t *testing.T) { runSeeds(t, RunSeed, *depotCount, *seedCount) }

// The seeds start with 4 to 10 depots.
func TestDepotChanges(t *testing.T) {
	total := runSeeds(t, runSeedWithDepotChanges, 0, *seedCount/8)
	if total.EpochCount < *seedCount/16 || total.ToleranceChangeCount == 0 {
		t.Errorf("the runs have %d changes of the committee and %d of f", total.EpochCount, total.ToleranceChangeCount)
	}
}

// Two sets of 2f + 1 depots need not share an honest one at 5 and 6.
func TestOtherDepotCounts(t *testing.T) {
	for depotCount, seedCount := range map[int]uint64{4: 40, 5: 40, 6: 40, 10: 10, 16: 4} {
		t.Run(strconv.Itoa(depotCount), func(t *testing.T) { runSeeds(t, RunSeed, depotCount, seedCount) })
	}
}

func runSeeds(t *testing.T, runSeed func(uint64, int) (Report, error), depotCount int, seedCount uint64) Report {
	const maxFailureCount = 10
	var (
		mutex                  sync.Mutex
		total                  Report
		failureCount, runCount int
		isStopped              atomic.Bool
		group                  errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+seedCount && !isStopped.Load(); seed++ {
		runCount++
		group.Go(func() error {
			report, err := runSeed(seed, depotCount)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				isStopFailure := *stopPattern != "" && regexp.MustCompile(*stopPattern).MatchString(err.Error())
				if isStopFailure {
					isStopped.Store(true)
				}
				if failureCount++; failureCount <= maxFailureCount || isStopFailure {
					t.Error(err)
				}
			}
			total.Checkpoint.Size += report.Checkpoint.Size
			total.RoundCount += report.RoundCount
			total.ProposalCount += report.ProposalCount
			total.UpgradeCount += report.UpgradeCount
			total.LostDiskCount += report.LostDiskCount
			total.LeakedKeyCount += report.LeakedKeyCount
			total.ToleranceChangeCount += report.ToleranceChangeCount
			total.EpochCount += report.EpochCount
			total.EquivocationCount += report.EquivocationCount
			total.MaxView, total.RecoveryTime = max(total.MaxView, report.MaxView), max(total.RecoveryTime, report.RecoveryTime)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	t.Logf("%d seeds, %d failed: %d blocks, %d rounds, %d proposals, %d upgrades, %d validator changes, %d leaked keys, "+
		"%d lost disks, %d detected equivocations, highest view %d, longest recovery %v",
		runCount, failureCount, total.Checkpoint.Size, total.RoundCount, total.ProposalCount, total.UpgradeCount, total.EpochCount,
		total.LeakedKeyCount, total.LostDiskCount, total.EquivocationCount, total.MaxView, total.RecoveryTime.Round(time.Millisecond))
	t.Logf("%d changes of f", total.ToleranceChangeCount)
	return total
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(10) {
		expected, expectedErr := RunSeed(seed, 7)
		actual, actualErr := RunSeed(seed, 7)
		if expectedErr != nil || actualErr != nil || actual != expected {
			t.Errorf("seed %d gave %+v (error %v), and then %+v (error %v)", seed, expected, expectedErr, actual, actualErr)
		}
	}
}
