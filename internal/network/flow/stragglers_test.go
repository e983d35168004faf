package flow

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// simulateTransfer moves size bytes. The source of each turn grants at once, and getSource returns its ID and its rate.
// A source with rate zero is silent.
func simulateTransfer(config RaceConfig, size int, getSource func(turnIndex int) (sourceID int, rate float64),
) (race *Race, duration time.Duration, turnCount int) {
	const recordSize = protocol.SegmentSize / 2
	startTime := time.Unix(1, 0)
	race = NewRace(protocol.DefaultCommittee, config)
	now := startTime
	for ; size > 0; turnCount++ {
		sourceID, rate := getSource(turnCount)
		race.RecordAsk(now)
		race.RecordGrant(now, sourceID, size)
		for ; size > 0; size -= recordSize {
			askTime := race.GetAskTime()
			if rate == 0 || now.Add(computeDuration(recordSize, rate)).After(askTime) {
				now = now.Add(max(0, askTime.Sub(now)))
				break
			}
			now = now.Add(computeDuration(recordSize, rate))
			race.RecordProgress(now, recordSize)
		}
	}
	race.RecordEnd(now)
	return race, now.Sub(startTime), turnCount
}

func newDownloadConfig(knownRate float64) RaceConfig {
	config := NewRaceConfig(300 * time.Second)
	config.KnownRate, config.IsResumableDownload = knownRate, true
	return config
}

// selectRates gives each turn a new source, and repeats the last of rates.
func selectRates(rates ...float64) func(int) (int, float64) {
	return func(turnIndex int) (int, float64) {
		return turnIndex % protocol.DefaultDepotCount, rates[min(turnIndex, len(rates)-1)]
	}
}

func TestFastUnitLeavesHostileSources(t *testing.T) {
	const fastRate = 2e7
	for name, test := range map[string]struct {
		knownRate   float64
		size        int
		getSource   func(int) (int, float64)
		maxDuration time.Duration
	}{
		"two sources alternate while honest ones have queues": {8e6, 2e6, func(turnIndex int) (int, float64) {
			if turnIndex < 8 {
				return turnIndex % 2, 30e3
			}
			return 2, fastRate
		}, 8 * time.Second},
		"two honest sources stall":       {0, 2e6, selectRates(0, 0, 30e3, 30e3, fastRate), 10 * time.Second},
		"rate just above sufficientRate": {0, 16e6, selectRates(1.1e6, 1.1e6, fastRate), 6 * time.Second},
	} {
		_, duration, _ := simulateTransfer(newDownloadConfig(test.knownRate), test.size, test.getSource)
		if duration > test.maxDuration {
			t.Errorf("%s: transfer takes %v, expected at most %v", name, duration, test.maxDuration)
		}
	}
}

// A preferred hostile depot is the first source of each transfer, so no single transfer has a reason to leave it.
func TestWrongKnownRateIsComparedAgain(t *testing.T) {
	knownRate := 30e3
	for range 10 {
		race, _, _ := simulateTransfer(newDownloadConfig(knownRate), 2e6, selectRates(30e3, 2e7))
		knownRate = race.GetRate()
	}
	if knownRate < sufficientRate {
		t.Errorf("known rate is %.0f after 10 transfers, expected at least %.0f", knownRate, sufficientRate)
	}
}

// Each change of the source wastes about two segments.
func TestSlowLinkRarelyChangesItsSource(t *testing.T) {
	const transferCount, maxWasteFraction = 300, 0.02
	for _, linkRate := range []float64{12_500, 125_000} {
		for _, size := range []int{58_000, 220_000, 1_100_000, 2_000_000} {
			config, changeCount := newDownloadConfig(0), 0
			for range transferCount {
				race, _, turnCount := simulateTransfer(config, size, selectRates(linkRate))
				config.LinkRates, changeCount = race.GetLinkRates(), changeCount+turnCount-1
			}
			fraction := float64(changeCount*2*protocol.SegmentSize) / float64(transferCount*size)
			t.Logf("link of %.0f B/s, size %d: %.2f%% waste", linkRate, size, 100*fraction)
			if fraction > maxWasteFraction {
				t.Errorf("link of %.0f B/s wastes %.3f of size %d, expected at most %.3f",
					linkRate, fraction, size, maxWasteFraction)
			}
		}
	}
}

// Such a transfer measures only size / HedgeDelay. As a known rate, that would triple the lead of each later source.
func TestSmallTransferWithinAHedgeDelayLeavesNoSlowRate(t *testing.T) {
	const size, fastRate, slowRate = 3 * protocol.SegmentSize / 2, 8e6, 5e4
	for name, test := range map[string]struct {
		knownRate, expected float64
		getSource           func(int) (int, float64)
	}{
		"after two silent sources":  {fastRate, fastRate, selectRates(0, 0, fastRate)},
		"after an earlier slow one": {slowRate, 0, selectRates(fastRate)},
	} {
		race, _, _ := simulateTransfer(newDownloadConfig(test.knownRate), size, test.getSource)
		if actual := race.GetRate(); actual != test.expected {
			t.Errorf("rate %s is %.0f, expected %.0f", name, actual, test.expected)
		}
	}
}

// A congested round leaves a slow known rate, and each stalled honest source divides it.
func TestUnitWithASlowKnownRateLeavesASourceBelowAnyLink(t *testing.T) {
	const size, throttledRate, maxDuration = 8 * protocol.SegmentSize, 5400, 30 * time.Second
	_, duration, _ := simulateTransfer(newDownloadConfig(30e3), size, selectRates(0, 0, throttledRate, throttledRate, 2e7))
	if duration > maxDuration {
		t.Errorf("transfer took %v, expected at most %v", duration, maxDuration)
	}
}

// All sources of one transfer were congested. The next one starts at two that throttle it just above that rate.
func TestThrottlerAboveARateOfOneComparisonIsLeft(t *testing.T) {
	const slowRate, fastRate, maxDuration = 30e3, 2e7, 6 * time.Second
	for _, knownRate := range []float64{0, 8e6} {
		race, _, _ := simulateTransfer(newDownloadConfig(knownRate), 220_000, selectRates(slowRate))
		config := NewRaceConfig(300 * time.Second)
		config.LinkRates, config.SufficientRate = race.GetLinkRates(), SufficientUploadRate
		_, duration, _ := simulateTransfer(config, 2e6, selectRates(slowRate, slowRate, fastRate))
		if duration > maxDuration {
			t.Errorf("after knownRate %.0f, transfer took %v, expected at most %v", knownRate, duration, maxDuration)
		}
	}
}
