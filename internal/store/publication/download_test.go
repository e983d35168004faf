package publication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// newSimulatedSource returns an attempt that passes size bytes to meter at bytesPerSecond, and
// returns that rate.
func newSimulatedSource(meter *downloadMeter, size, bytesPerSecond int) attempt[int] {
	const piecesPerSecond = 128
	return func(ctx context.Context) (int, error) {
		piece := make([]byte, bytesPerSecond/piecesPerSecond)
		for sentSize := 0; sentSize < size; sentSize += len(piece) {
			if err := notify.WaitForDuration(ctx, time.Second/piecesPerSecond); err != nil {
				return 0, err
			}
			_, _ = meter.Write(piece)
		}
		return bytesPerSecond, nil
	}
}

// The durations are those of a simulated clock.
func TestHedgeStartsOnlyOnAnIdleLink(t *testing.T) {
	const size, honestRate, busyRate = 3 << 20, 100 << 20, 2 * busyBytesPerSecond
	for name, test := range map[string]struct {
		// The first two sources send at firstRate, beside a download of otherSize at busyRate.
		firstRate, otherSize, expectedRate int
		minDuration, maxDuration           time.Duration
	}{
		"silent hostile sources":             {0, 0, honestRate, minHedgeDelay, 400 * time.Millisecond},
		"slow hostile sources":               {busyBytesPerSecond / 2, 0, honestRate, minHedgeDelay, 400 * time.Millisecond},
		"source that fills the link":         {busyRate, 0, busyRate, 0, time.Second},
		"hostile sources beside a busy link": {1 << 10, busyRate, honestRate, time.Second, 1400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.maxDuration)
				defer cancel()
				var meter downloadMeter
				go func() { _, _ = newSimulatedSource(&meter, test.otherSize, busyRate)(ctx) }()
				first, startTime := newSimulatedSource(&meter, size, test.firstRate), time.Now()
				rate, err := runHedged(ctx, meter.startHedgeTimer(ctx, size), first, first, newSimulatedSource(&meter, size, honestRate))
				testutil.RequireNoError(t, err)
				if duration := time.Since(startTime); rate != test.expectedRate || duration < test.minDuration {
					t.Fatalf("source with rate %d finished after %s, expected rate %d and at least %s", rate, duration, test.expectedRate, test.minDuration)
				}
			})
		})
	}
}

func TestEachSignerServesOneDownloadAtATime(t *testing.T) {
	const signers protocol.DepotSet = 0b0101010
	attestations := newTally(nil)
	for depotIndex := range signers.All() {
		attestations.addAttestation(peers.Peer{DepotIndex: depotIndex}, &Attestation{Sum: &SumStatement{}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // acquireSource then fails instead of waiting.
	requireSources := func(preferredDepots, expected protocol.DepotSet) {
		t.Helper()
		var actual protocol.DepotSet
		for range protocol.DepotCount {
			if _, depotIndex, err := attestations.acquireSource(ctx, TotalHolders, preferredDepots); err == nil {
				if actual.Contains(depotIndex) {
					t.Fatalf("depot %d was reserved twice", depotIndex)
				}
				actual = actual.Add(depotIndex)
			}
		}
		if actual != expected {
			t.Fatalf("reserved depots are %07b, expected %07b", actual, expected)
		}
	}
	requireSources(0b0001111, 0b0001010)
	requireSources(0b0000001, 0b0100000)
	attestations.releaseSource(3)
	requireSources(protocol.AllDepots, 0b0001000)
}
