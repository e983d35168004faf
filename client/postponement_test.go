package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// slowStoreDelay exceeds the failover timeout.
const slowStoreDelay = 7 * time.Second

// allowOnlyTLS gives a unit the single route that it has behind a proxy. The result counts the requests for a head.
// All but the first fastCount of them take delay.
func (u *runningUnit) allowOnlyTLS(fastCount int64, delay time.Duration) (headCount *atomic.Int64) {
	headCount = new(atomic.Int64)
	setFaults(u.network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		switch {
		case request.TLS == nil:
			mockstore.RefuseWith(protocol.CodeMalformed)(writer, request, honest)
		case request.URL.Path == "/v1/head" && headCount.Add(1) > fastCount:
			delayResponses(delay, new(atomic.Int64))(writer, request, honest)
		default:
			honest.ServeHTTP(writer, request)
		}
	})
	return headCount
}

func (u *runningUnit) isIdle() bool {
	state := u.network.GetHead().Last.State
	return !state.Round.IsSampled(u.key) && !state.IsSampledNext(u.key)
}

// runIdleUnits runs test trialCount times with a unit that has missed a round, and is in neither of the latest samples.
func runIdleUnits(t *testing.T, trialCount int, test func(*testing.T, *runningUnit)) {
	for skippedKeyCount := 0; trialCount > 0; {
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			if u.network.FinishRounds(2); u.isIdle() {
				trialCount--
				test(t, u)
			} else {
				skippedKeyCount++
			}
		})
	}
}

// advanceUntilResult stays within the number of summaries up to which a unit may postpone a comparison.
func (u *runningUnit) advanceUntilResult(t *testing.T) {
	t.Helper()
	for periodCount := 0; len(u.results) == 0; periodCount++ {
		if periodCount > 30 {
			t.Fatalf("unit has not compared depots in %d periods", periodCount)
		}
		u.advanceTime(period)
	}
}

func TestOnlySampledUnitsCompareDepotsOverTLSRightAfterAnOutage(t *testing.T) {
	var seenSampled, seenIdle bool
	for skippedKeyCount := 0; !seenSampled || !seenIdle; skippedKeyCount++ {
		runUnitAfter(t, protocol.Version2, false, skippedKeyCount, 0, func(t *testing.T, u *runningUnit) {
			for _, store := range u.network.Stores {
				u.refusingStores.Store(store.GetURL(), nil)
			}
			u.advanceTime(period * 22 / 10)
			headCount := u.allowOnlyTLS(0, 0)
			u.refusingStores.Clear()
			if u.advanceTime(period / 4); u.isIdle() {
				seenIdle = true
				testutil.RequireEqual(t, "requests for a head", headCount.Load(), 1)
				u.advanceUntilResult(t)
			} else {
				seenSampled = true
			}
			testutil.RequireEqual(t, "results", len(u.results), 1)
			testutil.RequireEqual(t, "compared depots", (<-u.results).ComparedCount, testcommittee.WeakQuorum)
		})
	}
}

func TestIdleUnitPostponesItsComparisonOverTLSAfterASlowCheckIn(t *testing.T) {
	runIdleUnits(t, 1, func(t *testing.T, u *runningUnit) {
		u.allowOnlyTLS(0, slowStoreDelay)
		time.Sleep(period * 2)
		u.requireRound(t, 0)
		u.allowOnlyTLS(0, 0)
		u.advanceUntilResult(t)
	})
}

func TestIdleUnitAbandonsASlowComparisonOverTLS(t *testing.T) {
	runIdleUnits(t, 1, func(t *testing.T, u *runningUnit) {
		headCount := u.allowOnlyTLS(1, 12*time.Second)
		time.Sleep(period * 2)
		u.requireRound(t, 0)
		testutil.RequireEqual(t, "a comparison has started", headCount.Load() >= testcommittee.WeakQuorum, true)
		testutil.RequireEqual(t, "connection count", u.connectionCount.Load(), 0)
		u.advanceUntilResult(t)
	})
}

// A sixteenth of the trials is 10 and a quarter 40. Chance exceeds maxRepeatCount less than once in ten million runs.
func TestFewIdleUnitsRepeatAFailedComparisonOverTLSInTheNextPeriod(t *testing.T) {
	t.Parallel()
	const trialCount, maxRepeatCount = 160, 30
	repeatCount := 0
	runIdleUnits(t, trialCount, func(t *testing.T, u *runningUnit) {
		u.allowOnlyTLS(1, slowStoreDelay)
		time.Sleep(period * 19 / 10)
		u.requireRound(t, 0)
		headCount := u.allowOnlyTLS(1, slowStoreDelay)
		if time.Sleep(period); headCount.Load() > 1 {
			repeatCount++
		}
	})
	if repeatCount > maxRepeatCount {
		t.Errorf("%d of %d units repeated the comparison, expected at most %d", repeatCount, trialCount, maxRepeatCount)
	}
}

// The link of the unit may always be that slow.
func TestIdleUnitWhoseCheckInsOverTLSStaySlowComparesDepots(t *testing.T) {
	runIdleUnits(t, 1, func(t *testing.T, u *runningUnit) {
		u.allowOnlyTLS(0, slowStoreDelay)
		u.advanceUntilResult(t)
	})
}

// A recent block proves that the next round has not opened, and that it ends after the next check-in.
func TestLatePublicationCostsACheckInOverTLSNoComparison(t *testing.T) {
	runUnitAfter(t, protocol.Version2, false, 0, period*8/10, func(t *testing.T, u *runningUnit) {
		headCount := u.allowOnlyTLS(0, 0)
		time.Sleep(period * 14 / 10)
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.CertifyUpdates(1)...)
			ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline.Add(protocol.NewMilliseconds(period * 4 / 10)))
		})
		u.advanceTime(period / 2)
		testutil.RequireEqual(t, "round of the network", u.network.GetHead().Last.State.Round.Number, 2)
		testutil.RequireEqual(t, "requests for a head", headCount.Load(), 1)
	})
}
