package unit

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const pauseMessage = "monthly byte limit reached"

// advanceTime lets duration pass on the unit's clock and on the ledger, and opens a new round.
func (u *testUnit) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	u.appendBlockAfter(duration)
	last := u.network.GetHead().Last
	time.Sleep(last.State.Round.Deadline.ToTime().Sub(last.Header.Time.ToTime()))
	u.network.FinishRounds(1)
}

func (u *testUnit) getTimeUntilNextMonth() time.Duration {
	blockTime := u.network.GetHead().Last.Header.Time
	return Usage{BlockTime: blockTime}.getNextMonthStart().Sub(blockTime.ToTime())
}

// reachMonthlyLimit runs the daemon until it pauses.
func (u *testUnit) reachMonthlyLimit() {
	u.config.MonthlyByteLimit = 300_000
	u.startDaemon()
	for !strings.Contains(u.getLog(), pauseMessage) {
		u.runRound()
	}
}

func (u *testUnit) requireSavedRound() {
	u.Helper()
	if !u.runRound() {
		u.Fatalf("the round saved no update; log:\n%s", u.getLog())
	}
}

func TestUnitAtItsLimitIsSilentAndResumesInTheNextMonth(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.reachMonthlyLimit()
		for range 2 {
			u.runRound()
			usedBytes := u.readStatus().Usage.Bytes
			u.advanceTime(u.getTimeUntilNextMonth() - 24*time.Hour)
			testutil.RequireEqual(t, "bytes used after the pause began", u.readStatus().Usage.Bytes, usedBytes)
			u.advanceTime(23 * time.Hour)
			for u.getTimeUntilNextMonth() < 2*time.Hour {
				testutil.RequireEqual(t, "update before the end of the month", u.runRound(), false)
			}
			u.requireSavedRound()
			for pauseCount := strings.Count(u.getLog(), pauseMessage); strings.Count(u.getLog(), pauseMessage) == pauseCount; {
				u.runRound()
			}
		}
	})
}

func TestFailedSyncInANewMonthStartsNoLongPause(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.reachMonthlyLimit()
		u.cutPower()
		u.advanceTime(u.getTimeUntilNextMonth() + time.Hour)
		u.setFaults(mockstore.RewriteBody(func([]byte) []byte { return []byte("<html>Captive portal</html>") }))
		u.startDaemon()
		time.Sleep(2 * time.Second)
		u.setFaults(nil)
		u.requireSavedRound()
	})
}

func TestStalledLedgerDoesNotProlongThePause(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.reachMonthlyLimit()
		u.cutPower()
		stallDuration := u.getTimeUntilNextMonth()
		time.Sleep(stallDuration)
		u.startDaemon()
		time.Sleep(time.Minute)
		u.appendBlockAfter(stallDuration + time.Minute)
		u.network.FinishRounds(1)
		u.requireSavedRound()
	})
}

// truncatedConnection receives nothing, so each TLS handshake fails after its first message.
type truncatedConnection struct {
	net.Conn
	sentBytes *atomic.Uint64
}

func (c truncatedConnection) Read([]byte) (int, error) { return 0, net.ErrClosed }

func (c truncatedConnection) Write(data []byte) (int, error) {
	c.sentBytes.Add(uint64(len(data)))
	return len(data), nil
}

func (u *testUnit) truncateConnections() *atomic.Uint64 {
	var sentBytes atomic.Uint64
	u.config.DialContext = func(context.Context, string, string) (net.Conn, error) {
		connection, _ := net.Pipe()
		return truncatedConnection{connection, &sentBytes}, nil
	}
	return &sentBytes
}

func TestPowerCutsDoNotEraseTheTrafficOfAnOutage(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.MonthlyByteLimit = 1_000_000
		sentBytes := u.truncateConnections()
		for range 3 {
			u.startDaemon()
			time.Sleep(2 * time.Minute)
			u.cutPower()
			if actual, expected := u.readStatus().Usage.Bytes, sentBytes.Load(); actual < expected || expected == 0 {
				t.Fatalf("unit has recorded %d bytes, expected at least the %d that it sent", actual, expected)
			}
		}
	})
}

func TestBrokenLinkCostsLittleAtTheLimit(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.reachMonthlyLimit()
		u.cutPower()
		sentBytes := u.truncateConnections()
		u.startDaemon()
		time.Sleep(24 * time.Hour)
		if actual := sentBytes.Load(); actual > 1_200_000 {
			t.Fatalf("unit sent %d bytes in a day at its limit, expected at most 1,200,000", actual)
		}
	})
}

func TestCorrectedTimeJumpRestoresTheUsageOfTheMonth(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		const jump = 40 * 24 * time.Hour
		u.startDaemon()
		for range 5 {
			u.runRound()
		}
		usedBytes := u.readStatus().Usage.Bytes
		u.appendBlockAfter(jump)
		u.network.FinishRounds(1)
		u.runRound()
		if actual := u.readStatus().Usage.Bytes; actual >= usedBytes {
			t.Fatalf("usage is %d bytes after the jump, expected a new month", actual)
		}
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: protocol.NewMilliseconds(jump)}}))
		})
		u.runRound()
		u.runRound()
		if actual := u.readStatus().Usage.Bytes; actual <= usedBytes {
			t.Fatalf("usage is %d bytes after the correction, expected more than the %d before the jump", actual, usedBytes)
		}
	})
}

func TestUnitAtItsLimitLearnsTheMonthBeforeItsCatchUpEnds(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.reachMonthlyLimit()
		u.stop()
		earlier := u.readStatus().Usage
		u.network.FinishRounds(httpapi.MaxSummariesPerRequest + 1)
		u.advanceTime(u.getTimeUntilNextMonth() + time.Hour)
		u.setFaults(mockstore.NeverRespond().RestrictTo("/v1/summaries/"))
		u.startDaemon()
		time.Sleep(time.Second)
		u.stop()
		if usage := u.readStatus().Usage; !usage.getNextMonthStart().After(earlier.getNextMonthStart()) || usage.Bytes >= earlier.Bytes {
			t.Errorf("usage is %+v, expected a lower one in the month after that of %+v", usage, earlier)
		}
	})
}

func TestTransferMustFitBesideTheAbandonedBytesOfAnEarlierStep(t *testing.T) {
	options := onlyUnitOptions
	options.Model = mockstore.NewModel(500_000)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		const limit = 100 << 20
		u.config.MonthlyByteLimit = limit
		u.setFaults(sendAtRate(100_000).RestrictTo("/v1/models/"))
		u.config.FS = u.fs
		daemon := testutil.RequireValue(New(u.config))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testutil.RequireNoError(t, daemon.Run(ctx))
		q := &daemon.quota
		freeBytes := limit - int(q.getUsage().Bytes) - protocolOverheadBytes
		testutil.RequireEqual(t, "error for all free bytes", q.reserveBytes(freeBytes-50_000), errMonthlyLimit)
		testutil.RequireNoError(t, q.reserveBytes(freeBytes-maxHedgeBytes))
	})
}
