package transfersim

import (
	"flag"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

var generationCount = flag.Int("generations", 8, "generations of BenchmarkWorstStrategy, each with six strategies")

func newBurst(contentSize int, period time.Duration, megabits ...float64) Config {
	config := Config{
		Seed: 1, UnitCount: 2000, UploadCount: 1400, ContentSize: contentSize, Period: period, RoundTrip: 20 * time.Millisecond,
		MinUnitRate: 1e9, MaxUnitRate: 1e9, FaultyDepots: protocol.DepotSet(0).Add(2).Add(3),
	}
	for depotIndex := range config.DepotRates {
		config.DepotRates[depotIndex] = megabits[depotIndex%len(megabits)] * 1e6 / 8
	}
	return config
}

func newCellularRound(contentSize int, megabits ...float64) Config {
	config := newBurst(contentSize, 300*time.Second, megabits...)
	config.MinUnitRate, config.MaxUnitRate, config.MaxArrivalDelay, config.MaxTrainingTime = 0.5e6/8, 4e6/8, 30*time.Second, 90*time.Second
	return config
}

func getTransferTime(result Result) time.Duration { return result.TransferTime }
func getDelay(result Result) time.Duration        { return result.DelayP99 }

// scaleRound divides the units and the depots' rates by divisor.
func scaleRound(config Config, divisor int) Config {
	config.UnitCount, config.UploadCount = config.UnitCount/divisor, config.UploadCount/divisor
	for depotIndex := range config.DepotRates {
		config.DepotRates[depotIndex] /= float64(divisor)
	}
	return config
}

func requireCostLimit(t *testing.T, config Config, getCost func(Result) time.Duration, maxDeadCost, maxExtraCost time.Duration) {
	t.Helper()
	dead := Run(config)
	if again := Run(config); dead != again || dead.SavedCount != config.UploadCount || getCost(dead) > maxDeadCost {
		t.Fatalf("two dead depots give %+v and then %+v, expected a cost of at most %s", dead, again, maxDeadCost)
	}
	for _, trial := range FindWorstStrategy(config, 2, getCost) {
		if trial.Result.SavedCount != config.UploadCount || getCost(trial.Result) > getCost(dead)+maxExtraCost {
			t.Errorf("strategy %v gives %+v, and two dead depots %+v", trial.Strategy, trial.Result, dead)
		}
	}
}

func TestHostileDepotsProlongABurstLittleMoreThanDeadOnes(t *testing.T) {
	// The roofline is 6.1 s.
	requireCostLimit(t, scaleRound(newBurst(500_000, time.Minute, 1000), 5), getTransferTime, 8*time.Second, 3*time.Second)
}

// Each unit that a throttling depot serves also waits at honest ones, while its position advances.
func TestHonestLinksStayBusyBesideThrottlingDepots(t *testing.T) {
	config, throttle := newBurst(2e6, 40*time.Second, 1000), &Tactic{BytesPerSecond: 200e3}
	config.Strategy = &Strategy{VictimFraction: 1, Tactics: [...]*Tactic{throttle, throttle, throttle}}
	// The roofline of the five honest depots is 24.3 s.
	if result := Run(config); result.SavedCount != config.UploadCount || result.TransferTime > 29*time.Second {
		t.Errorf("result is %+v, expected all updates within 29s", result)
	}
}

func TestHostileDepotsDelayCellularUnitsByAtMostFiveSeconds(t *testing.T) {
	requireCostLimit(t, scaleRound(newCellularRound(2e6, 2000), 10), getDelay, 2*time.Second, 5*time.Second)
}

func TestThinLinksOfUnequalDepotsStayBusy(t *testing.T) {
	config := newBurst(2e6, time.Minute, 200, 1000, 1000, 100, 500, 1000, 1000)
	config.FaultyDepots, config.UnitCount, config.UploadCount = 0, 1000, 700
	// The three thin links receive the fifth replicas in 14 s.
	for config.Seed = 1; config.Seed <= 3; config.Seed++ {
		if result := Run(config); result.SavedCount != config.UploadCount || result.TransferTime > 23*time.Second {
			t.Errorf("seed %d gives %+v, expected all updates within 23s", config.Seed, result)
		}
	}
}

// BenchmarkWorstStrategy searches rounds of full size, and logs the results in virtual time.
func BenchmarkWorstStrategy(b *testing.B) {
	for name, test := range map[string]struct {
		config  Config
		getCost func(Result) time.Duration
	}{
		"reference": {newBurst(2e6, time.Minute, 1000), getTransferTime},
		"compact":   {newBurst(262_000, 20*time.Second, 1000), getTransferTime},
		"cellular":  {newCellularRound(2e6, 1000), getDelay},
		"unequal":   {newCellularRound(2e6, 500, 1000, 100, 200, 1000, 1000, 1000), getDelay},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				trials := FindWorstStrategy(test.config, *generationCount, test.getCost)
				b.Logf("two dead: %+v\nworst: %+v", Run(test.config), trials[len(trials)-1])
			}
		})
	}
}

// While honest stores have queues or stall, hostile ones get several turns of one transfer.
func TestNoUnitIsStrandedAtAHostileDepot(t *testing.T) {
	for name, tactic := range map[string]*Tactic{
		"last bytes": {FastFraction: 0.9, BytesPerSecond: 1e3},
		"adaptive":   {BytesPerSecond: 1e8, IsAdaptive: true},
	} {
		config := scaleRound(newBurst(2e6, 300*time.Second, 1000), 2)
		config.StallFraction = 0.15
		config.Strategy = &Strategy{VictimFraction: 1, Tactics: [...]*Tactic{tactic, tactic, tactic}}
		for config.Seed = 1; config.Seed <= 2; config.Seed++ {
			// One stall lasts up to 2 s.
			if result := Run(config); result.SavedCount != config.UploadCount || result.Tail > 4*time.Second {
				t.Errorf("%s with seed %d gives %+v, expected all updates and a tail of at most 4s", name, config.Seed, result)
			}
		}
	}
}

func TestSlowestLinksSaveTheirUpdatesBesideThrottlingDepots(t *testing.T) {
	config, throttle := scaleRound(newCellularRound(1e6, 2000), 10), &Tactic{BytesPerSecond: 5e3}
	config.MinUnitRate, config.MaxUnitRate, config.MaxTrainingTime = 0.1e6/8, 0.15e6/8, 10*time.Second
	config.Strategy = &Strategy{VictimFraction: 1, Tactics: [...]*Tactic{throttle, throttle, throttle}}
	if result := Run(config); result.SavedCount != config.UploadCount || result.MeanExtraSize > 300_000 {
		t.Errorf("result is %+v, expected all updates and at most 300000 extra bytes", result)
	}
}
