package localledger_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startNetwork returns a network whose round 1 is open but not yet published.
func startNetwork(t *testing.T, liveDepots protocol.DepotSet) *testfeed.Network {
	network := testfeed.NewNetwork(t, testchain.Options{})
	network.StartValidators(liveDepots)
	network.AppendNext()
	return network
}

func startLedger(t *testing.T, network *testfeed.Network, fs vfs.FS) *localledger.Ledger {
	follower := network.NewLocalLedger(fs)
	testutil.RunUntilCleanup(t, follower.Run)
	return follower
}

func requireCurrentHead(t *testing.T, network *testfeed.Network, follower *localledger.Ledger) {
	t.Helper()
	expected := network.GetHead(network.PublishTo(follower))
	if actual := follower.GetHead(); !slices.Equal(actual.Encoded, protocol.Encode(expected)) {
		t.Fatalf("head is %+v, expected %+v", actual.Value, expected)
	}
}

func TestSubscriberReceivesEachBlockOnceInOrder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, testcommittee.AllDepots)
		follower := network.NewLocalLedger(crashfs.New())
		var heights []uint64
		follower.Subscribe(func(result *chain.Result) { heights = append(heights, result.Block.Header.Height) })
		testutil.RunUntilCleanup(t, follower.Run)
		for range 20 {
			network.AppendRound(4)
			network.Publish()
		}
		requireCurrentHead(t, network, follower)
		for index, height := range heights {
			if height != uint64(index+1) || len(heights) != len(network.Blocks)-1 {
				t.Fatalf("heights are %v, expected 1 to %d", heights, len(network.Blocks)-1)
			}
		}
	})
}

func TestViewHoldsTheUpdatesOfTheCurrentRoundAcrossACrash(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, fs := startNetwork(t, testcommittee.AllDepots), crashfs.New()
		follower := startLedger(t, network, fs)
		network.AppendRound(5)
		updates := network.CertifyUpdates(3)
		network.AppendNext(updates[:2]...)
		network.AppendNext(updates[2:]...)
		network.PublishTo(follower)
		unit := updates[2].Update.Envelope.Envelope.Unit
		for _, checked := range []*localledger.Ledger{follower, network.NewLocalLedger(crashfs.Crash(fs))} {
			view, _ := checked.Watch()
			if len(view.Updates) != 3 || checked.FindUpdate(2, unit) == nil || checked.FindUpdate(1, unit) != nil {
				t.Fatalf("view has updates %+v, expected only the three of round 2", view.Updates)
			}
		}
		network.AppendCutoff()
		requireCurrentHead(t, network, startLedger(t, network, crashfs.Crash(fs)))
	})
}

func listFaults() map[string]testfeed.Filter {
	alterBlock := func(alter func(*protocol.CommittedBlock)) testfeed.Filter {
		return func(item *httpapi.FeedItem) {
			if item.Block != nil {
				alter(item.Block)
			}
		}
	}
	alterCheckpoint := func(alter func(*protocol.SignedCheckpoint)) testfeed.Filter {
		return func(item *httpapi.FeedItem) {
			if item.Checkpoint != nil {
				alter(item.Checkpoint)
			}
		}
	}
	removeSigner := func(signatures *protocol.MultiSignature) {
		signatures.Signers, signatures.Signatures = signatures.Signers.Remove(0), signatures.Signatures[1:]
	}
	return map[string]testfeed.Filter{
		"only heartbeats":         func(item *httpapi.FeedItem) { *item = httpapi.FeedItem{} },
		"no blocks":               func(item *httpapi.FeedItem) { item.Block = nil },
		"no checkpoints":          func(item *httpapi.FeedItem) { item.Checkpoint = nil },
		"changed header":          alterBlock(func(block *protocol.CommittedBlock) { block.Block.Header.Time++ }),
		"removed entries":         alterBlock(func(block *protocol.CommittedBlock) { block.Block.Entries = nil }),
		"maximum height":          alterBlock(func(block *protocol.CommittedBlock) { block.Block.Header.Height = 1<<64 - 1 }),
		"four commit votes":       alterBlock(func(block *protocol.CommittedBlock) { removeSigner(&block.Certificate.Signatures) }),
		"changed root":            alterCheckpoint(func(signed *protocol.SignedCheckpoint) { signed.Checkpoint.Root[0]++ }),
		"maximum size":            alterCheckpoint(func(signed *protocol.SignedCheckpoint) { signed.Checkpoint.Size = 1<<64 - 1 }),
		"four checkpoint signers": alterCheckpoint(func(signed *protocol.SignedCheckpoint) { removeSigner(&signed.Signatures) }),
	}
}

func TestFaultyFeedsChangeNothing(t *testing.T) {
	t.Parallel()
	for name, filter := range listFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// The honest validator starts last, so the faulty items arrive first.
				network := startNetwork(t, 0b0000011)
				network.SetFilter(0b0000011, filter)
				network.AppendRound(4)
				network.Publish()
				follower := startLedger(t, network, crashfs.New())
				testutil.WaitUntil(t, "a faulty feed is connected", func() bool { return network.CountFeeds(0) > 0 })
				network.StartValidators(0b1111100)
				requireCurrentHead(t, network, follower)
				for height, expected := range network.Blocks {
					if actual, err := follower.GetDB().GetEncodedBlock(uint64(height)); err != nil || !slices.Equal(actual, protocol.Encode(expected)) {
						t.Fatalf("block at height %d differs, with error %v", height, err)
					}
				}
			})
		})
	}
}

func TestWithholdingFeedsAreReplacedWhileTheOwnValidatorIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, testcommittee.AllDepots.Remove(0))
		network.SetFilter(0b0000110, listFaults()["only heartbeats"])
		follower := startLedger(t, network, crashfs.New())
		requireCurrentHead(t, network, follower)
		if follower.GetStatus().IsValidatorReachable {
			t.Fatal("stopped validator is reported as reachable")
		}
	})
}

func TestLocalLedgerThatKnowsNoKeyOfAValidatorGetsItsBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 0)
		network.AppendRound(2)
		keys := slices.Clone(network.ValidatorKeys)
		for depotIndex := range network.ValidatorKeys { // Only the servers have the new keys, so the local ledger never learns them.
			network.ValidatorKeys[depotIndex] = testchain.DeriveKey("rotated", depotIndex)
		}
		network.StartValidators(testcommittee.AllDepots)
		network.ValidatorKeys = keys
		follower := startLedger(t, network, crashfs.New())
		requireCurrentHead(t, network, follower)
		testutil.RequireEqual(t, "reachability of the validator", follower.GetStatus().IsValidatorReachable, false)
	})
}

func TestSignedCheckpointOfAnotherHistoryIsNotServed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 1)
		fork := testchain.NewLedger(network.Fixture)
		fork.Append(testchain.StartTime + 1)
		forged := fork.SignCheckpoint(2)
		network.SetFilter(1, func(item *httpapi.FeedItem) {
			if item.Checkpoint != nil {
				item.Checkpoint = forged
			}
		})
		network.Publish()
		follower := startLedger(t, network, crashfs.New())
		testutil.WaitUntil(t, "the local ledger has reconnected", func() bool { return network.CountFeeds(0) > 1 })
		if size, height := follower.GetHead().GetSize(), follower.GetSnapshot().Header.Height; size != 0 || height != 1 {
			t.Fatalf("head size is %d and height is %d, expected 0 and 1", size, height)
		}
	})
}

func TestConflictingCheckpointIsSavedAsEvidence(t *testing.T) {
	for name, isForgedFirst := range map[string]bool{"before the honest one": true, "after a larger honest one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network, fs := startNetwork(t, 1), crashfs.New()
				fork := testchain.NewLedger(network.Fixture)
				fork.Append(testchain.StartTime + 1)
				forged, follower := fork.SignCheckpoint(2), startLedger(t, network, fs)
				if !isForgedFirst {
					network.AppendNext(network.SignDepotReplacement(4, "replacement"))
					network.AppendRound(2)
					network.AppendNext()
					network.PublishTo(follower)
					network.AppendNext()
				}
				var isForgerySent atomic.Bool
				network.SetFilter(1, func(item *httpapi.FeedItem) {
					if item.Checkpoint != nil && !isForgerySent.Swap(true) {
						item.Checkpoint = forged
					}
				})
				network.Publish()
				var data []byte
				testutil.WaitUntil(t, "the evidence file exists", func() bool {
					data, _ = vfs.ReadFile(fs, "evidence-2.json")
					return data != nil
				})
				evidence, err := client.ParseEvidence(data)
				if err != nil {
					t.Fatal(err)
				}
				if keys, err := evidence.Verify(network.Network); err != nil || len(keys) < testcommittee.WeakQuorum {
					t.Fatalf("evidence names %d keys with error %v, expected at least %d", len(keys), err, testcommittee.WeakQuorum)
				}
			})
		})
	}
}

func TestRetiredValidatorKeyDoesNotCountTowardACertificate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 1)
		network.AppendNext(network.SignDepotReplacement(4, "replacement"))
		network.AppendRound(2)
		changeHeight := network.AppendNext().Block.Header.Height - 1
		certificate := &network.Blocks[changeHeight+1].Certificate
		certificate.Signatures = testchain.SignMessage(network.ValidatorKeys, testchain.FirstQuorum, certificate.Vote.BuildMessage(network.Network.ID))
		network.PublishBlocks()
		follower := startLedger(t, network, crashfs.New())
		testutil.WaitUntil(t, "the local ledger has reconnected", func() bool { return network.CountFeeds(0) > 1 })
		if actual := follower.GetSnapshot().Header.Height; actual != changeHeight {
			t.Fatalf("height is %d, expected %d", actual, changeHeight)
		}
	})
}

func TestKeyChangeOfVersion1IsProvedWithoutItsCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := testfeed.NewNetwork(t, testchain.Options{Version: protocol.Version1})
		network.StartValidators(1)
		network.AppendNext()
		network.AppendNext(network.SignDepotReplacement(6, "replacement"))
		network.AppendRound(2)
		transitionSize := uint64(len(network.Blocks))
		network.AppendRound(2)
		network.SetFilter(1, func(item *httpapi.FeedItem) {
			if item.Checkpoint != nil && item.Checkpoint.Checkpoint.Size == transitionSize {
				item.Checkpoint = nil
			}
		})
		follower := startLedger(t, network, crashfs.New())
		requireCurrentHead(t, network, follower)
		_, err := checkpoint.NewValidatorHistory(network.Network).Extend(network.Network.ID, testutil.RequireValue(follower.GetDB().BuildTransition(1)))
		testutil.RequireNoError(t, err)
	})
}

func TestFailedSyncStopsTheLocalLedgerBeforeItPublishes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, testcommittee.AllDepots)
		failure := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
		follower := network.NewLocalLedger(errorfs.Wrap(crashfs.New(), failure))
		failure.On()
		defer failure.Off()
		network.Publish()
		if err := follower.Run(t.Context()); !errors.As(err, new(errorfs.LabelledError)) || follower.GetSnapshot().Header.Height != 0 {
			t.Fatalf("error is %v at height %d, expected the disk error at height 0", err, follower.GetSnapshot().Header.Height)
		}
	})
}

func TestUpdateIsDecidedOnlyByASignedCheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, testcommittee.AllDepots)
		follower := startLedger(t, network, crashfs.New())
		var waiters sync.WaitGroup
		defer waiters.Wait()
		for index, key := range network.ListSampledKeys() {
			waiters.Go(func() {
				head, location, err := follower.WaitForUpdate(t.Context(), 1, key.GetPublicKey())
				if err != nil || (location != nil) != (index < 4) || location == nil && !head.GetState().Round.IsClosed(1) {
					t.Errorf("unit %d has location %v and error %v", index, location, err)
				}
			})
		}
		network.PublishTo(follower)
		network.AppendNext(network.CertifyUpdates(4)...)
		network.AppendCutoff()
		network.PublishBlocks()
		_, err := follower.WaitForSnapshot(t.Context(), func(snapshot *chain.Snapshot) bool { return snapshot.Manifest != nil })
		testutil.RequireNoError(t, err)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		for _, key := range network.ListSampledKeys() {
			if _, _, err := follower.WaitForUpdate(cancelled, 1, key.GetPublicKey()); protocol.GetErrorCode(err) != protocol.CodeNotYetAvailable {
				t.Errorf("error before the checkpoint is %v, expected code not_yet_available", err)
			}
		}
		network.Publish()
	})
}

func TestStatusDistinguishesAStalledNetworkFromABacklog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := testfeed.NewNetwork(t, testchain.Options{})
		network.Append(testchain.StartTime - 3_600_000)
		follower := startLedger(t, network, crashfs.New())
		network.StartValidators(0b11)
		network.PublishTo(follower)
		if !follower.GetStatus().IsCatchingUp {
			t.Fatal("two feeds sufficed to confirm an old block as the last")
		}
		network.StartValidators(0b100)
		testutil.WaitUntil(t, "three feeds confirm the last block", func() bool { return !follower.GetStatus().IsCatchingUp })
	})
}

func TestIdleFeedOfAStartingValidatorDoesNotConfirmAnOldBlock(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"starting", "recovering", "observing", "unknown"} {
		t.Run(mode, func(t *testing.T) { checkIdleFeedOfStartingValidator(t, mode) })
	}
}

func checkIdleFeedOfStartingValidator(t *testing.T, mode string) {
	synctest.Test(t, func(t *testing.T) {
		network := testfeed.NewNetwork(t, testchain.Options{})
		network.Append(testchain.StartTime - 3_600_000)
		network.StartingMode = mode
		network.StartingDepots.Store(0b1)
		network.StartValidators(0b111) // The other two may be hostile.
		follower := startLedger(t, network, crashfs.New())
		network.PublishTo(follower)
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			testutil.RequireEqual(t, "catching up", follower.GetStatus().IsCatchingUp, true)
		}
		network.StartingDepots.Store(0)
		testutil.WaitUntil(t, "three feeds confirm the last block", func() bool { return !follower.GetStatus().IsCatchingUp })
	})
}

func TestLocalLedgerIsCatchingUpWhileReceivedBlocksWaitForTheDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, released := testfeed.NewNetwork(t, testchain.Options{}), make(chan struct{})
		network.Append(testchain.StartTime - 3_600_000)
		network.Publish()
		network.StartValidators(testcommittee.AllDepots)
		db := testutil.RequireValue(ledgerdb.Open(crashfs.New(), "ledger", network.Network, nil))
		t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
		follower := testutil.RequireValue(localledger.New(localledger.Options{
			Network: network.Network, DB: db, Key: network.StoreKeys[0], Stack: network.Stack, Now: testchain.StartTime.ToTime,
			IsDiskFull: func() bool { <-released; return false },
		}))
		testutil.RunUntilCleanup(t, follower.Run)
		time.Sleep(3 * httpapi.FeedHeartbeatInterval)
		if !follower.GetStatus().IsCatchingUp {
			t.Error("heartbeats after an unapplied block confirmed the stored block as the last")
		}
		close(released)
		testutil.WaitUntil(t, "the local ledger is current", func() bool { return !follower.GetStatus().IsCatchingUp })
	})
}

func BenchmarkCatchUp(b *testing.B) {
	network := testfeed.NewNetwork(b, testchain.Options{})
	network.StartValidators(testcommittee.AllDepots)
	for range 10_000 {
		network.AppendNext()
	}
	for b.Loop() {
		b.Chdir(b.TempDir())
		follower := network.NewLocalLedger(vfs.Default)
		stop := testutil.RunUntilCleanup(b, follower.Run)
		network.PublishTo(follower)
		stop()
		testutil.RequireNoError(b, follower.GetDB().Close())
	}
	b.ReportMetric(float64(b.N*len(network.Blocks))/b.Elapsed().Seconds(), "blocks/s")
}
