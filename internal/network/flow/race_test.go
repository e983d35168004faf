package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

func TestFurtherSourcesAreAskedMoreAndMoreRarely(t *testing.T) {
	startTime := time.Unix(1, 0)
	race, now := NewRace(protocol.DefaultCommittee, RaceConfig{HedgeDelay: time.Second}), startTime
	var askSeconds []float64
	for range 5 {
		race.RecordAsk(now)
		askSeconds, now = append(askSeconds, now.Sub(startTime).Seconds()), race.GetAskTime()
	}
	if expected := []float64{0, 1, 2, 6, 22}; !slices.Equal(askSeconds, expected) {
		t.Errorf("sources are asked after %v seconds, expected %v", askSeconds, expected)
	}
}

// runRace moves 2 MB from sources that grant at once and have rates, and lists the active ones.
func runRace(knownRate float64, rates ...float64) (race *Race, sourceIDs []int) {
	config, now := NewRaceConfig(300*time.Second), time.Unix(1, 0)
	config.KnownRate = knownRate
	race = NewRace(protocol.DefaultCommittee, config)
	for remainingSize := 2_000_000; remainingSize > 0; {
		sourceID := len(sourceIDs) % len(rates)
		race.RecordAsk(now)
		race.RecordGrant(now, sourceID, remainingSize)
		sourceIDs = append(sourceIDs, sourceID)
		for interval := computeDuration(protocol.SegmentSize, rates[sourceID]); remainingSize > 0; remainingSize -= protocol.SegmentSize {
			if now = now.Add(interval); now.After(race.GetAskTime()) {
				now = race.GetAskTime()
				break
			}
			race.RecordProgress(now, protocol.SegmentSize)
		}
	}
	race.RecordEnd(now)
	return race, sourceIDs
}

func TestRaceTellsASlowSourceFromASlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		knownRate               float64
		rates                   []float64
		expectedActivationCount int
	}{
		"fast link":                   {0, []float64{1e6, 1e6, 1e6}, 1},
		"unknown slow link":           {0, []float64{1e5, 1e5, 1e5, 1e5}, 3},
		"known slow link":             {1e5, []float64{1e5, 1e5, 1e5}, 1},
		"two slow sources first":      {1e5, []float64{4e4, 4e4, 1e5}, 3},
		"slow sources after honest":   {0, []float64{2e5, 4e4, 4e4, 2e5, 2e5}, 5},
		"link that has become slower": {5e5, []float64{1e5, 1e5, 1e5, 1e5}, 3},
	} {
		race, sourceIDs := runRace(test.knownRate, test.rates...)
		ratio := race.GetMinRate() / slices.Max(test.rates)
		expectedRate := race.GetMinRate()
		if test.expectedActivationCount == 1 && test.knownRate > 0 { // A slow rate grows without a comparison.
			expectedRate *= 1 + float64(race.totalSize)/rateDoublingSize
		}
		if race.GetRate() != expectedRate || len(sourceIDs) != test.expectedActivationCount || ratio < 0.95 || ratio > 1.05 {
			t.Errorf("%s: active sources are %v and the rate is %.0f, expected %d sources", name, sourceIDs, race.GetRate(), test.expectedActivationCount)
		}
	}
	if _, sourceIDs := runRace(0, 5e3, 5e3, 5e3, 5e3, 5e3, 5e3, 5e3); len(sourceIDs) > 7 {
		t.Errorf("a link of 0.04 Mbit/s activates the sources %v, expected at most 7", sourceIDs)
	}
}

// An honest source was slow because of its load, and two hostile ones then imitate its rate.
func TestBurstKeepsAnOverloadedSourceFromLoweringTheExpectedRate(t *testing.T) {
	for _, hasBurst := range []bool{false, true} {
		race, now := NewRace(protocol.DefaultCommittee, NewRaceConfig(20*time.Second)), time.Unix(1, 0)
		for sourceID := range 3 {
			race.RecordAsk(now)
			if race.RecordGrant(now, sourceID, 500_000); hasBurst && sourceID == 0 {
				race.RecordProgress(now.Add(2*time.Millisecond), protocol.SegmentSize)
			}
			for range 40 {
				now = now.Add(100 * time.Millisecond)
				race.RecordProgress(now, 5000)
			}
		}
		if isLate := race.GetAskTime().Before(now.Add(100 * time.Millisecond)); isLate != hasBurst {
			t.Errorf("with hasBurst %t, isLate is %t for the third source", hasBurst, isLate)
		}
	}
}

// A small patch is within its target duration at a rate that would be too slow for the upload.
func TestOneSourceCannotEstablishASlowRate(t *testing.T) {
	race, now := NewRace(protocol.DefaultCommittee, NewRaceConfig(20*time.Second)), time.Unix(1, 0)
	race.RecordAsk(now)
	race.RecordGrant(now, 0, 70_000)
	now = now.Add(700 * time.Millisecond)
	race.RecordProgress(now, 70_000)
	if race.RecordEnd(now); race.GetRate() != 0 {
		t.Errorf("rate is %.0f, expected 0", race.GetRate())
	}
}

func TestDownloadThatIsNotFarAheadYieldsToAnEarlierRequest(t *testing.T) {
	race, now := NewRace(protocol.DefaultCommittee, RaceConfig{HedgeDelay: time.Second, TargetDuration: time.Second, IsResumableDownload: true}), time.Unix(1, 0)
	race.RecordAsk(now)
	race.RecordGrant(now, 0, 2e6)
	if delay := race.GetTakeoverTime().Sub(now); delay != 500*time.Millisecond {
		t.Errorf("takeover delay is %v, expected 500ms", delay)
	}
}

func TestRateOfACompleteUploadIncludesItsUnprovenSegments(t *testing.T) {
	race, now := NewRace(protocol.DefaultCommittee, RaceConfig{HedgeDelay: time.Second, TargetDuration: time.Second}), time.Unix(1, 0)
	race.RecordAsk(now)
	race.RecordGrant(now, 0, 250_000)
	race.RecordCompletion(now.Add(time.Second))
	if race.GetMinRate() != 250_000 {
		t.Errorf("rate is %.0f, expected 250000", race.GetMinRate())
	}
}

func TestAttemptWithoutProgressDoesNotEndTheComparison(t *testing.T) {
	for firstSize, isEndExpected := range map[int]bool{0: false, 30_000: true} {
		race, now := NewRace(protocol.DefaultCommittee, RaceConfig{HedgeDelay: time.Second, TargetDuration: time.Second, IsResumableDownload: true}), time.Unix(1, 0)
		for sourceID, size := range []int{firstSize, 30_000} {
			race.RecordAsk(now)
			race.RecordGrant(now, sourceID, 2e6)
			now = now.Add(time.Second)
			race.RecordProgress(now, size)
		}
		if race.RecordEnd(now); (race.getReferenceRate(2) == 30_000+unreportedDownloadSize) != isEndExpected {
			t.Errorf("after a first attempt of %d bytes, the reference rate is %.0f", firstSize, race.getReferenceRate(2))
		}
	}
}

func TestSmallFilesHaveAShorterTargetDuration(t *testing.T) {
	for size, expected := range map[int64]time.Duration{sufficientRate / 2: 1500 * time.Millisecond, 1 << 40: 5 * time.Second} {
		config := RaceConfig{HedgeDelay: time.Second, TargetDuration: 5 * time.Second}
		if config.LimitTargetDuration(size); config.TargetDuration != expected {
			t.Errorf("target duration of %d bytes is %s, expected %s", size, config.TargetDuration, expected)
		}
	}
}

func TestSecondLateResultCostsOnlyAHedgeDelay(t *testing.T) {
	race, now := NewRace(protocol.DefaultCommittee, RaceConfig{HedgeDelay: time.Second, ResultDelay: 3 * time.Second, TargetDuration: time.Minute}), time.Unix(1, 0)
	var delaySeconds []float64
	for sourceID := range 4 {
		race.RecordAsk(now)
		race.RecordGrant(now, sourceID, 0)
		race.RecordCompletion(now)
		delaySeconds, now = append(delaySeconds, race.GetAskTime().Sub(now).Seconds()), race.GetAskTime()
	}
	if expected := []float64{3, 1, 6, 12}; !slices.Equal(delaySeconds, expected) {
		t.Errorf("result delays are %v seconds, expected %v", delaySeconds, expected)
	}
}

func TestTimelySourceIsNotReplaced(t *testing.T) {
	race, now := NewRace(protocol.DefaultCommittee, NewRaceConfig(time.Minute)), time.Unix(1, 0)
	for range 3 {
		race.RecordAsk(now)
	}
	actual := []bool{race.RecordGrant(now, 0, 2e6), race.RecordGrant(now, 1, 2e6), race.RecordGrant(now.Add(time.Second), 2, 2e6)}
	if expected := []bool{true, false, true}; !slices.Equal(actual, expected) {
		t.Errorf("grants became active as %v, expected %v", actual, expected)
	}
}

func TestOnlyTwoOtherDepotsProveProgress(t *testing.T) {
	witnesses := Witnesses{60, 60, 5, 3}
	if actual := [2]int{witnesses.CountProven(protocol.DefaultCommittee, 0), witnesses.CountProven(protocol.DefaultCommittee, 2)}; actual != [2]int{5, 60} {
		t.Errorf("proven counts are %v, expected [5 60]", actual)
	}
	if actual := [3]int{GetSendLimit(10, 0), GetSendLimit(10, 11), GetSendLimit(10, 40)}; actual != [3]int{13, 16, 48} {
		t.Errorf("send limits are %v, expected [13 16 48]", actual)
	}
}

// At the default period, a hostile store could otherwise keep a small upload for seconds.
func TestRateOfTheDownloadShortensTheWaitForASilentStore(t *testing.T) {
	for downloadDuration, expected := range map[time.Duration]time.Duration{500 * time.Millisecond: 673 * time.Millisecond, 10 * time.Second: 1545 * time.Millisecond} {
		config, now := NewRaceConfig(300*time.Second), time.Unix(1, 0)
		download := NewRace(protocol.DefaultCommittee, config)
		download.RecordAsk(now)
		download.RecordGrant(now, 0, 220_000)
		now = now.Add(downloadDuration)
		download.RecordProgress(now, 220_000)
		download.RecordEnd(now)
		config.KnownRate, config.MinRate = download.GetRate(), download.GetMinRate()
		upload := NewRace(protocol.DefaultCommittee, config)
		upload.RecordAsk(now)
		upload.RecordGrant(now, 1, 42_000)
		if actual := upload.GetAskTime().Sub(now).Round(time.Millisecond); actual != expected {
			t.Errorf("after a download in %v, the next store is asked after %v, expected %v", downloadDuration, actual, expected)
		}
	}
}
