package client_test

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// invitedUnit has datagrams, prefers the depots in their order, and is in every sample.
type invitedUnit struct {
	*returningUnit
	round uint64
}

func runInvitedUnit(t *testing.T, test func(*testing.T, *invitedUnit)) {
	runInvitedUnitWithPeriod(t, period, test)
}

func runInvitedUnitWithPeriod(t *testing.T, roundPeriod time.Duration, test func(*testing.T, *invitedUnit)) {
	options := mockstore.Options{RoundPeriod: roundPeriod, MinRoundDuration: time.Second}
	mockstore.RunInVirtualTime(t, options, func(t *testing.T, network *mockstore.Network) {
		u := &invitedUnit{returningUnit: newReturningUnit(t, network)}
		u.round = testutil.RequireValue(u.Sync(t.Context())).View.GetRound().Number
		synctest.Wait()
		test(t, u)
	})
}

// waitForOpening opens the next round after delay, and returns the further time until the unit has seen that.
func (u *invitedUnit) waitForOpening(t *testing.T, delay time.Duration) time.Duration {
	t.Helper()
	openingTime := time.Now().Add(delay)
	time.AfterFunc(delay, func() { u.network.FinishRounds(1) })
	view := testutil.RequireValue(u.WaitForCheckIn(t.Context(), u.round)).View
	testutil.RequireEqual(t, "round", view.GetRound().Number, u.round+1)
	return time.Since(openingTime)
}

func (u *invitedUnit) contributeUpdate(t *testing.T) {
	testutil.RequireValue(u.GetModel(t.Context(), u.GetView().GetTrainingFile()))
	update, _ := newUpdate(u.network, u.network.UnitKeys[0], 1)
	testutil.RequireValue(u.Submit(t.Context(), u.network.UnitKeys[0], update))
}

// rewriteInvitations returns a fault that sends the statuses from change, and leaves other responses as they are.
func rewriteInvitations(change func(notice.InvitationStatus) []notice.InvitationStatus) mockstore.DatagramFault {
	return func(honest []byte) (datagrams [][]byte) {
		invitation, err := protocol.Decode[notice.Invitation](honest)
		if err != nil {
			return [][]byte{honest}
		}
		for _, invitation.Status = range change(invitation.Status) {
			datagrams = append(datagrams, protocol.Encode(invitation))
		}
		return datagrams
	}
}

func repeatStatus(status notice.InvitationStatus, count int) mockstore.DatagramFault {
	return rewriteInvitations(func(notice.InvitationStatus) []notice.InvitationStatus {
		return slices.Repeat([]notice.InvitationStatus{status}, count)
	})
}

// forgeStatuses makes the first depotCount stores answer each request for the next round with an authentic status.
func (u *invitedUnit) forgeStatuses(depotCount int, status notice.InvitationStatus, delay uint16) {
	for depotIndex, store := range u.network.Stores[:depotCount] {
		secret := notice.ComputeSecret(u.network.StoreKeys[depotIndex], u.network.UnitKeys[0].GetPublicKey())
		tokens := secret.DeriveTokens(u.network.Network.ID, u.GetView().GetState().NextSeed)
		store.SetDatagramFault(func(honest []byte) [][]byte {
			if invitation, err := protocol.Decode[notice.Invitation](honest); err == nil {
				honest = protocol.Encode(tokens.NewInvitation(status, invitation.Sequence, delay))
			}
			return [][]byte{honest}
		})
	}
}

func passDatagram(honest []byte) [][]byte { return [][]byte{honest} }

func setBusy(stores []*mockstore.Store, isBusy bool) {
	for _, store := range stores {
		store.SetBusy(isBusy)
	}
}

func TestSampledUnitUsesOneConnectionThatItOpensShortlyBeforeTheDeadline(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		var earlyCount, timelyCount atomic.Int64
		timeLeft := u.GetTimeLeft()
		time.AfterFunc(timeLeft-11*time.Second, func() { earlyCount.Store(u.countHandshakes(0)) })
		time.AfterFunc(timeLeft-time.Second, func() { timelyCount.Store(u.countHandshakes(0)) })
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, timeLeft), 0)
		testutil.RequireEqual(t, "handshakes before the deadline", []int64{earlyCount.Load(), timelyCount.Load()}, []int64{0, 1})
		u.contributeUpdate(t)
		// In virtual time, another store may answer at the same instant as the first, and then gets the transfers.
		if count := u.countHandshakes(1); u.handshakeCounts[0].Load() != 1 || count > 1 {
			t.Errorf("unit had %d handshakes at its first depot and %d at others", u.handshakeCounts[0].Load(), count)
		}
	})
}

func TestSampledUnitSeesAnEarlyOpeningWithoutAHandshake(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, period/2), 0)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

func TestTwoDepotsCannotDelayAnOpeningWithFalseInvitations(t *testing.T) {
	for name, fault := range map[string]mockstore.DatagramFault{
		"silent": mockstore.DropDatagrams, "rewritten": repeatStatus(notice.StatusQueued, 1), "never inviting": nil,
		"unknown token":  repeatStatus(notice.StatusUnknown, 1),
		"always connect": repeatStatus(notice.StatusConnect, 1), "always opened": repeatStatus(notice.StatusOpened, 1),
		"unknown status": repeatStatus(200, 1), "flood": repeatStatus(notice.StatusQueued, 1000),
	} {
		t.Run(name, func(t *testing.T) {
			runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
				setFaults(u.network.Stores[:2], mockstore.NeverRespond())
				setDatagramFaults(u.network.Stores[:2], fault)
				setBusy(u.network.Stores[:2], fault == nil)
				traffic := u.GetTraffic()
				testutil.RequireEqual(t, "delay", u.waitForOpening(t, u.GetTimeLeft()), 0)
				if size := u.GetTraffic().Subtract(traffic).ReceivedBytes; size > 8<<10 {
					t.Errorf("unit received %d bytes until the opening, expected at most 8 KiB", size)
				}
				u.contributeUpdate(t)
				testutil.RequireEqual(t, "handshakes at honest depots", u.countHandshakes(2), 1)
			})
		})
	}
}

func TestTwoDepotsCannotDelayAnOpeningWithAuthenticStatuses(t *testing.T) {
	for _, status := range []notice.InvitationStatus{notice.StatusQueued, notice.StatusConnect, notice.StatusOpened, 200} {
		for _, delay := range []uint16{0, math.MaxUint16} {
			runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
				setFaults(u.network.Stores[:2], mockstore.NeverRespond())
				u.forgeStatuses(2, status, delay)
				traffic := u.GetTraffic()
				testutil.RequireEqual(t, "delay", u.waitForOpening(t, u.GetTimeLeft()), 0)
				if size := u.GetTraffic().Subtract(traffic).ReceivedBytes; size > 8<<10 {
					t.Errorf("unit received %d bytes with status %d, expected at most 8 KiB", size, status)
				}
				startTime := time.Now()
				u.contributeUpdate(t)
				if duration := time.Since(startTime); duration > time.Second {
					t.Errorf("transfers took %v with status %d, expected at most two hedge delays", duration, status)
				}
				testutil.RequireEqual(t, "handshakes at honest depots", u.countHandshakes(2), 1)
			})
		}
	}
}

// Only the two hostile depots answer datagrams, as beside stores of release 0.4.0 behind firewalls.
func TestStoreThatHasNeverAnsweredADatagramCostsTwoHedgeDelays(t *testing.T) {
	for _, stalledPath := range []string{"/", "/v1/models/", "/v1/uploads/"} {
		runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
			u.restartClient(t) // The stores have answered the datagrams of Sync.
			setDatagramFaults(u.network.Stores[2:], mockstore.DropDatagrams)
			testutil.RequireValue(u.Sync(t.Context()))
			setFaults(u.network.Stores[:2], mockstore.NeverRespond().RestrictTo(stalledPath))
			if setDatagramFaults(u.network.Stores[:2], passDatagram); stalledPath == "/" {
				u.forgeStatuses(2, notice.StatusQueued, 0)
			}
			testutil.RequireEqual(t, "delay", u.waitForOpening(t, u.GetTimeLeft()), 0)
			startTime := time.Now()
			u.contributeUpdate(t)
			if duration := time.Since(startTime); duration > 2*time.Second {
				t.Errorf("transfers took %v with stalls of %s, expected at most 2 s", duration, stalledPath)
			}
		})
	}
}

func TestStalledUploadMovesBeforeTheDeadlineWithoutAnInvitation(t *testing.T) {
	for _, roundPeriod := range []time.Duration{10 * time.Second, period} {
		for name, withholdInvitations := range map[string]func([]*mockstore.Store){
			"busy":   func(stores []*mockstore.Store) { setBusy(stores, true) },
			"silent": func(stores []*mockstore.Store) { setDatagramFaults(stores, mockstore.DropDatagrams) },
		} {
			t.Run(name+" "+roundPeriod.String(), func(t *testing.T) {
				runInvitedUnitWithPeriod(t, roundPeriod, func(t *testing.T, u *invitedUnit) {
					setBusy(u.network.Stores[1:], true)
					u.waitForOpening(t, u.GetTimeLeft())
					testutil.RequireValue(u.GetModel(t.Context(), u.GetView().GetTrainingFile()))
					setBusy(u.network.Stores[1:], false)
					time.Sleep(u.GetTimeLeft() - 2*time.Second)
					u.network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo("/v1/uploads/"))
					withholdInvitations(u.network.Stores[1:])
					ctx, cancel := context.WithTimeout(t.Context(), u.GetTimeLeft())
					defer cancel()
					update, _ := newUpdate(u.network, u.network.UnitKeys[0], 1)
					_, err := u.Submit(ctx, u.network.UnitKeys[0], update)
					testutil.RequireNoError(t, err)
				})
			})
		}
	}
}

func TestLostInvitationOfTheOnlyHonestDepotCostsTwoHedgeDelays(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setFaults(u.network.Stores[:2], mockstore.NeverRespond())
		var isLost atomic.Bool
		u.network.Stores[2].SetDatagramFault(rewriteInvitations(func(honest notice.InvitationStatus) []notice.InvitationStatus {
			if honest == notice.StatusOpened && !isLost.Swap(true) {
				return nil
			}
			return []notice.InvitationStatus{honest}
		}))
		const maxDelay = time.Second + period/2000 // GetTimeLeft allows for the drift of the clock.
		if delay := u.waitForOpening(t, u.GetTimeLeft()); delay <= 0 || delay > maxDelay {
			t.Errorf("delay is %v, expected above 0 and at most %v", delay, maxDelay)
		}
	})
}

// Stores of release 0.4.0 behind a firewall answer no datagram, not even with an error.
func TestSampledUnitPollsOverTLSWhereNoDatagramIsAnswered(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setDatagramFaults(u.network.Stores[:], mockstore.DropDatagrams)
		setFaults(u.network.Stores[:2], mockstore.NeverRespond())
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, u.GetTimeLeft()), 0)
		testutil.RequireEqual(t, "failures", len(u.events.listEvents(client.EventFailure)), 0)
	})
}

func TestSampledUnitPollsOverTLSOnceAConfirmedStoreStaysSilent(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		time.AfterFunc(time.Second, func() { setDatagramFaults(u.network.Stores[:], mockstore.DropDatagrams) })
		testutil.RequireEqual(t, "delay of an early opening", u.waitForOpening(t, period/4), 0)
	})
}

func TestPauseOfAStoreThatHasAnsweredBeforeCausesNoHandshake(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setDatagramFaults(u.network.Stores[:], mockstore.DropDatagrams)
		time.AfterFunc(14*time.Second, func() { setDatagramFaults(u.network.Stores[:], nil) })
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, period/2), 0)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

func TestPauseOfAConfirmedStoreCausesNoHandshake(t *testing.T) {
	for offset := time.Second; offset < time.Minute; offset += 4 * time.Second {
		runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
			time.AfterFunc(offset, func() { setDatagramFaults(u.network.Stores[:], mockstore.DropDatagrams) })
			time.AfterFunc(offset+14*time.Second, func() { setDatagramFaults(u.network.Stores[:], nil) })
			testutil.RequireEqual(t, "delay", u.waitForOpening(t, period/2), 0)
			testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
		})
	}
}

func TestDownloadOpensNoConnectionToADepotThatHasNotInvitedTheUnit(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[1:], true)
		u.network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo("/v1/models/"))
		u.network.Stores[0].SetDatagramFault(repeatStatus(notice.StatusUnknown, 1))
		u.waitForOpening(t, u.GetTimeLeft())
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var waitingCount atomic.Int64
		time.AfterFunc(20*time.Second, func() {
			waitingCount.Store(u.countHandshakes(1))
			u.network.Stores[3].SetBusy(false)
		})
		testutil.RequireValue(u.GetModel(ctx, u.GetView().GetTrainingFile()))
		testutil.RequireEqual(t, "handshakes before and after the invitation",
			[]int64{waitingCount.Load(), u.countHandshakes(1), u.handshakeCounts[3].Load()}, []int64{0, 1, 1})
	})
}

func TestUploadAfterMinutesOfTrainingHasAnotherValidToken(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[1:], true)
		u.waitForOpening(t, u.GetTimeLeft())
		testutil.RequireValue(u.GetModel(t.Context(), u.GetView().GetTrainingFile()))
		time.Sleep(period / 2)
		update, _ := newUpdate(u.network, u.network.UnitKeys[0], 1)
		testutil.RequireValue(u.Submit(t.Context(), u.network.UnitKeys[0], update))
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 2)
		testutil.RequireEqual(t, "redeemed tokens", u.network.Stores[0].TokenCount.Load(), 2)
	})
}

func TestUnitPollsOverTLSWhereAllStatusesAreRewrittenOrReplayed(t *testing.T) {
	for name, newFault := range map[string]func() mockstore.DatagramFault{
		"rewritten": func() mockstore.DatagramFault { return repeatStatus(notice.StatusQueued, 1) },
		"replayed": func() mockstore.DatagramFault {
			var first atomic.Pointer[[]byte]
			return func(honest []byte) [][]byte {
				first.CompareAndSwap(nil, &honest)
				return [][]byte{*first.Load()}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
				for _, store := range u.network.Stores {
					store.SetDatagramFault(newFault())
				}
				if delay := u.waitForOpening(t, u.GetTimeLeft()); delay > 20*time.Second {
					t.Errorf("delay is %v, expected at most 20 s", delay)
				}
			})
		})
	}
}

func TestInjectedStatusesCauseNoHandshake(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setDatagramFaults(u.network.Stores[:], rewriteInvitations(func(honest notice.InvitationStatus) []notice.InvitationStatus {
			return []notice.InvitationStatus{notice.StatusConnect, honest, notice.StatusUnknown}
		}))
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, period/10), 0)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

func TestRestartedUnitIsInvitedAtItsNewAddress(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		ctx, cancel := context.WithTimeout(t.Context(), period/3)
		defer cancel()
		_, _ = u.WaitForCheckIn(ctx, u.round)
		u.restartClient(t)
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, time.Second), 0)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

func TestUnitWithAnOldViewWaitsWithoutAConnection(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		u.network.FinishRounds(3)
		u.round += 3
		synctest.Wait()
		testutil.RequireEqual(t, "delay", u.waitForOpening(t, time.Minute), 0)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

func TestUnitThatNoStoreHasRoomForLearnsOfItsRoundWithoutAConnection(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[:], true)
		if delay := u.waitForOpening(t, u.GetTimeLeft()); delay < period/2-time.Second || delay > period*9/10 {
			t.Errorf("delay is %v, expected the time of a check-in", delay)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, _ = u.GetModel(ctx, u.GetView().GetTrainingFile())
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(0), 0)
	})
}

// replayFirstInvitation returns a fault that repeats the first notice.StatusOpened before each later response.
func replayFirstInvitation() mockstore.DatagramFault {
	var first atomic.Pointer[[]byte]
	return func(honest []byte) [][]byte {
		if replayed := first.Load(); replayed != nil {
			return [][]byte{*replayed, honest}
		}
		if invitation, err := protocol.Decode[notice.Invitation](honest); err == nil && invitation.Status == notice.StatusOpened {
			first.Store(&honest)
		}
		return [][]byte{honest}
	}
}

func TestUploadMovesOnlyToADepotThatHasRoomNow(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		u.network.Stores[1].SetDatagramFault(replayFirstInvitation())
		setBusy(u.network.Stores[1:], true)
		u.waitForOpening(t, u.GetTimeLeft())
		testutil.RequireValue(u.GetModel(t.Context(), u.GetView().GetTrainingFile()))
		setBusy(u.network.Stores[1:], false)
		time.Sleep(time.Second)
		setBusy(u.network.Stores[1:], true)
		u.network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo("/v1/uploads/"))
		var waitingCount atomic.Int64
		time.AfterFunc(20*time.Second, func() {
			waitingCount.Store(u.countHandshakes(1))
			u.network.Stores[2].SetBusy(false)
		})
		update, _ := newUpdate(u.network, u.network.UnitKeys[0], 1)
		testutil.RequireValue(u.Submit(t.Context(), u.network.UnitKeys[0], update))
		testutil.RequireEqual(t, "handshakes before and after the invitation",
			[]int64{waitingCount.Load(), u.countHandshakes(1), u.handshakeCounts[2].Load()}, []int64{0, 1, 1})
	})
}

func TestCheckInOfAQueuedUnitMovesOnFromASilentDepot(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[:], true)
		setFaults(u.network.Stores[:1], mockstore.NeverRespond())
		if delay := u.waitForOpening(t, u.GetTimeLeft()); delay > period*11/10 {
			t.Errorf("delay is %v, expected at most 1.1 periods", delay)
		}
	})
}

// reportQueueDelay makes the stores of depotIndexes confirm each request for the sample of seed with delay. It returns
// the set of those that have received one.
func (u *invitedUnit) reportQueueDelay(seed protocol.Hash, delay time.Duration, depotIndexes ...int) *atomic.Uint32 {
	var askedDepots atomic.Uint32
	for _, depotIndex := range depotIndexes {
		secret := notice.ComputeSecret(u.network.StoreKeys[depotIndex], u.network.UnitKeys[0].GetPublicKey())
		tokens := secret.DeriveTokens(u.network.Network.ID, seed)
		u.network.Stores[depotIndex].SetDatagramFault(func(honest []byte) [][]byte {
			if invitation, err := protocol.Decode[notice.Invitation](honest); err == nil {
				askedDepots.Or(1 << depotIndex)
				milliseconds := uint16(delay.Milliseconds())
				honest = protocol.Encode(tokens.NewInvitation(notice.StatusQueued, invitation.Sequence, milliseconds))
			}
			return [][]byte{honest}
		})
	}
	return &askedDepots
}

func TestUnitKeepsItsThreeQueuesForTheReportedDelay(t *testing.T) {
	for queueDelay, isKept := range map[time.Duration]bool{time.Minute: true, time.Second: false} {
		runInvitedUnitWithPeriod(t, 20*time.Second, func(t *testing.T, u *invitedUnit) {
			askedDepots := u.reportQueueDelay(u.GetView().GetState().NextSeed, queueDelay, 0, 1, 2, 3, 4, 5, 6)
			ctx, cancel := context.WithTimeout(t.Context(), u.GetTimeLeft()+30*time.Second)
			defer cancel()
			_, _ = u.WaitForRound(ctx, u.round)
			testutil.RequireEqual(t, "only three depots were asked", protocol.DepotSet(askedDepots.Load()).Len() == 3, isKept)
		})
	}
}

func TestUploadSkipsStoresWhoseQueuesOutlastTheDeadline(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[1:], true)
		u.waitForOpening(t, u.GetTimeLeft())
		testutil.RequireValue(u.GetModel(t.Context(), u.GetView().GetTrainingFile()))
		setBusy(u.network.Stores[1:], false)
		time.Sleep(u.GetTimeLeft() - 10*time.Second)
		u.network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo("/v1/uploads/"))
		u.reportQueueDelay(u.GetView().GetRound().Seed, time.Minute, 1, 2, 3, 4, 5, 6)
		ctx, cancel := context.WithTimeout(t.Context(), u.GetTimeLeft())
		defer cancel()
		update, _ := newUpdate(u.network, u.network.UnitKeys[0], 1)
		_, _ = u.Submit(ctx, u.network.UnitKeys[0], update)
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(1), 0)
	})
}

func TestConfigOfASampledUnitOpensNoFurtherConnectionWithoutAnInvitation(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[1:], true)
		u.waitForOpening(t, u.GetTimeLeft())
		setFaults(u.network.Stores[:1], mockstore.NeverRespond())
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, _ = u.GetConfig(ctx, protocol.Hash{1})
		testutil.RequireEqual(t, "handshakes", u.countHandshakes(1), 0)
	})
}

func TestFirstDownloadOfAUnitWaitsForAnInvitation(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{RoundPeriod: period}, func(t *testing.T, network *mockstore.Network) {
		synctest.Wait()
		network.FinishRounds(1)
		synctest.Wait()
		u := &invitedUnit{returningUnit: newReturningUnit(t, network)}
		setBusy(network.Stores[:], true)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := u.GetModel(ctx, u.GetView().GetTrainingFile()); err == nil {
			t.Error("download succeeded, expected it to wait for the busy stores")
		}
	})
}

func TestQueuedUnitWithAnOutdatedConfigChecksInDuringItsRound(t *testing.T) {
	const roundPeriod = 20 * time.Second
	runInvitedUnitWithPeriod(t, roundPeriod, func(t *testing.T, u *invitedUnit) {
		setBusy(u.network.Stores[:], true)
		u.SetOutdatedConfig(time.Hour)
		if delay := u.waitForOpening(t, u.GetTimeLeft()); delay > roundPeriod {
			t.Errorf("delay is %v, expected at most the period of %v", delay, roundPeriod)
		}
	})
}
