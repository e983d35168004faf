package localledger_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestForwardClockStepIsIgnoredWhileNewBlocksContradictIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, startTime := startNetwork(t, 0b11), time.Now() // One feed is down, so only the block time counts.
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", network.Network, nil))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		var step atomic.Int64
		getTrueTime := func() time.Time { return testchain.StartTime.ToTime().Add(time.Since(startTime)) }
		follower := testutil.RequireValue(localledger.New(localledger.Options{
			Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack,
			Now: func() time.Time { return getTrueTime().Add(time.Duration(step.Load())) },
		}))
		testutil.RunUntilCleanup(t, follower.Run)
		requireStatus := func(description string, isCatchingUp bool, ignoredStep time.Duration) {
			t.Helper()
			status := follower.GetStatus()
			testutil.RequireEqual(t, description, []any{status.IsCatchingUp, status.IgnoredClockStep.ToDuration()}, []any{isCatchingUp, ignoredStep})
		}
		commitBlock := func(offset time.Duration) {
			time.Sleep(5 * time.Second)
			network.Append(protocol.NewTimestamp(getTrueTime().Add(offset)))
			network.PublishTo(follower)
		}
		commitBlock(0)
		step.Store(int64(time.Hour))
		requireStatus("status before the first block, as after a suspension", true, time.Hour)
		for range 5 {
			commitBlock(0)
			requireStatus("status during the holdover", false, time.Hour)
		}
		time.Sleep(20 * time.Second)
		requireStatus("status without new blocks", true, 0)
		commitBlock(time.Hour)
		requireStatus("status after the validators have applied the step", false, 0)
		step.Store(int64(time.Hour + 14*time.Second))
		for range 2 {
			commitBlock(time.Hour)
			requireStatus("status after a small step", false, 14*time.Second)
		}
	})
}

func TestLocalLedgerThatStartsAfterAClockStepReportsThatOfItsValidator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, startTime := startNetwork(t, testcommittee.AllDepots), time.Now()
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", network.Network, nil))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		getTrueTime := func() time.Time { return testchain.StartTime.ToTime().Add(time.Since(startTime)) }
		follower := testutil.RequireValue(localledger.New(localledger.Options{
			Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack,
			Now: func() time.Time { return getTrueTime().Add(time.Hour) },
		}))
		testutil.RunUntilCleanup(t, follower.Run)
		for _, testCase := range []struct {
			description                                    string
			blockOffset, blockAge, validatorStep, expected time.Duration
		}{
			{"no step at the validator", 0, 2 * time.Second, 0, 0},
			{"another step at the validator", 0, 2 * time.Second, 2 * time.Hour, 0},
			{"the same step", 0, 2 * time.Second, time.Hour, time.Hour},
			{"a stall", 0, 20 * time.Second, time.Hour, 0},
			{"a small step at the validator alone", time.Hour, 2 * time.Second, 3 * time.Second, 0},
		} {
			network.IgnoredClockStep.Store(testCase.validatorStep.Milliseconds())
			time.Sleep(time.Second)
			network.Append(protocol.NewTimestamp(getTrueTime().Add(testCase.blockOffset)))
			network.PublishTo(follower)
			time.Sleep(testCase.blockAge)
			testutil.RequireEqual(t, "ignored step with "+testCase.description, follower.GetStatus().IgnoredClockStep.ToDuration(), testCase.expected)
		}
	})
}

func TestLocalLedgerThatStartsAfterAClockStepIsCurrentWhileBlocksArrive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, startTime := startNetwork(t, testcommittee.AllDepots), time.Now()
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", network.Network, nil))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		getTrueTime := func() time.Time { return testchain.StartTime.ToTime().Add(time.Since(startTime)) }
		follower := testutil.RequireValue(localledger.New(localledger.Options{
			Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack,
			Now: func() time.Time { return getTrueTime().Add(time.Hour) },
		}))
		network.IgnoredClockStep.Store(time.Hour.Milliseconds())
		testutil.RunUntilCleanup(t, follower.Run)
		time.Sleep(2 * time.Second)
		for range 30 {
			network.Append(protocol.NewTimestamp(getTrueTime()))
			network.PublishTo(follower)
			testutil.RequireEqual(t, "catching up", follower.GetStatus().IsCatchingUp, false)
			time.Sleep(700 * time.Millisecond)
		}
		network.StopValidators(testcommittee.AllDepots)
		time.Sleep(20 * time.Second)
		testutil.RequireEqual(t, "catching up without a feed", follower.GetStatus().IsCatchingUp, true)
	})
}

func TestBlockAheadOfTheClockIsCurrentOnlyIfFeedsConfirmIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, startTime := startNetwork(t, testcommittee.AllDepots), time.Now()
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", network.Network, nil))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		follower := testutil.RequireValue(localledger.New(localledger.Options{
			Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack,
			Now: func() time.Time { return testchain.StartTime.ToTime().Add(time.Since(startTime) - time.Hour) },
		}))
		testutil.RunUntilCleanup(t, follower.Run)
		network.StopValidators(1)
		time.Sleep(2 * time.Second)
		for range 3 {
			network.AppendNext()
			network.PublishTo(follower)
			testutil.RequireEqual(t, "catching up with two feeds", follower.GetStatus().IsCatchingUp, false)
		}
		network.StopValidators(testcommittee.AllDepots.Remove(0))
		time.Sleep(20 * time.Second)
		testutil.RequireEqual(t, "catching up without feeds", follower.GetStatus().IsCatchingUp, true)
	})
}
