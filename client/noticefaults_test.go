package client_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The counted bytes decide when a unit pauses at its monthly limit.
func TestDatagramFloodOfTwoDepotsCostsBoundedBytes(t *testing.T) {
	runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
		u.hasDatagrams.Store(true)
		setDatagramFaults(u.network.Stores[:testcommittee.MaxFaultyDepots], func([]byte) [][]byte {
			return slices.Repeat([][]byte{make([]byte, notice.MaxDatagramSize)}, 5000)
		})
		u.advanceTime(period * 11 / 6)
		u.requireRound(t, 3)
		if size := u.GetTraffic().Subtract(u.traffic).ReceivedBytes; size > 32<<10 {
			t.Errorf("check-in received %d bytes, expected at most 32 KiB", size)
		}
	})
}

// The stored state stands for a summary that five validators have replaced in the chain of their later heads.
func TestLaterHeadMustExtendThePostponedSummaries(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		u := newReturningUnit(t, network)
		network.FinishRounds(5)
		result := testutil.RequireValue(u.WaitForCheckIn(newContext(t), 1))
		testutil.RequireEqual(t, "verified summaries", result.SummaryCount, 0)
		result.View.GetState().LastSummary[0]++
		network.FinishRounds(1)
		_, err := u.Sync(newContext(t))
		requireClass(t, err, client.ErrVerification)
	})
}

// After a power loss, the unit restarts before the validators, so the latest head is much older than a period.
func TestUnitThatRestartsDuringAStallMissesNoRound(t *testing.T) {
	for _, resumeDelay := range []time.Duration{time.Second, period / 10} {
		mockstore.RunInVirtualTime(t, mockstore.Options{SampleSize: 2}, func(t *testing.T, network *mockstore.Network) {
			u, key := newReturningUnit(t, network), network.UnitKeys[0].GetPublicKey()
			for network.FinishRounds(2); network.GetHead().Last.State.IsSampledNext(key); {
				network.FinishRounds(1)
			}
			round := testutil.RequireValue(u.WaitForCheckIn(t.Context(), 0)).View.GetRound()
			// The next round ends after half a period. The sample of the one after it is unknown to the unit.
			resumeTime := round.Deadline.Add(protocol.NewMilliseconds(10*period + period/2))
			time.AfterFunc(resumeDelay, func() {
				network.Modify(func(ledger *testchain.Ledger) { ledger.Append(resumeTime) })
			})
			ctx, cancel := context.WithTimeout(t.Context(), resumeDelay+period/2)
			defer cancel()
			_, err := u.WaitForCheckIn(ctx, round.Number)
			testutil.RequireNoError(t, err)
		})
	}
}

// A firewall, or someone on the path, interferes only with requests without TLS.
func TestReturningUnitReachesTLSDespitePlainFaults(t *testing.T) {
	for name, fault := range map[string]mockstore.Fault{
		"overloaded": mockstore.RefuseWith(protocol.CodeOverloaded), "silent": mockstore.NeverRespond(),
		"not yet available": mockstore.RefuseWith(protocol.CodeNotYetAvailable), "corrupt": mockstore.CorruptBody(),
		"slow": mockstore.SendSlowly(), "endless": mockstore.SendEndlessBody(http.StatusOK, 1000, time.Second),
		"status 503": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(writer, "blocked", http.StatusServiceUnavailable)
		},
	} {
		for _, datagramFault := range []mockstore.DatagramFault{
			func(honest []byte) [][]byte { return [][]byte{honest} }, mockstore.DropDatagrams,
		} {
			t.Run(fmt.Sprint(name, " with datagram count ", len(datagramFault(nil))), func(t *testing.T) {
				t.Parallel()
				mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
					u := newReturningUnit(t, network)
					network.FinishRounds(30)
					setDatagramFaults(network.Stores[:], datagramFault)
					setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
						if request.TLS == nil {
							fault(writer, request, honest)
						} else {
							honest.ServeHTTP(writer, request)
						}
					})
					ctx, cancel := context.WithTimeout(t.Context(), period/5)
					defer cancel()
					result, err := u.Sync(ctx)
					testutil.RequireNoError(t, err)
					testutil.RequireEqual(t, "summaries", result.SummaryCount, 30)
				})
			})
		}
	}
}

// Blocked datagrams look like paused stores, which must get no connections from the whole fleet.
func TestFirstCheckInAfterDatagramsAreBlockedIsPrompt(t *testing.T) {
	for isLikelySampled, maxDuration := range map[bool]time.Duration{false: 18 * time.Second, true: 5 * time.Second} {
		runUnit(t, protocol.LatestVersion, false, func(t *testing.T, u *runningUnit) {
			u.hasDatagrams.Store(true)
			waitForCheckIn := func() *protocol.State {
				for len(u.results) == 0 {
					u.advanceTime(period / 20)
				}
				defer u.checkInAgain(t)
				return (<-u.results).View.GetState()
			}
			for state := waitForCheckIn(); ; state = waitForCheckIn() {
				score := protocol.ComputeSampleScore(state.RevealedSeed, u.key)
				if state.RevealedSeed != (protocol.Hash{}) && !state.IsSampledNext(u.key) &&
					(score.Compare(state.NextSampleThreshold) <= 0) == isLikelySampled {
					break
				}
			}
			var datagramTime, fallbackTime atomic.Pointer[time.Time]
			setDatagramFaults(u.network.Stores[:], func([]byte) [][]byte {
				datagramTime.CompareAndSwap(nil, new(time.Now()))
				return nil
			})
			setFaults(u.network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				fallbackTime.CompareAndSwap(nil, new(time.Now()))
				honest.ServeHTTP(writer, request)
			})
			waitForCheckIn()
			if duration := fallbackTime.Load().Sub(*datagramTime.Load()); duration > maxDuration {
				t.Errorf("with isLikelySampled %t, the first request over HTTP follows after %v", isLikelySampled, duration)
			}
		})
	}
}
