package store_test

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestAttestedBlobsSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node := c.getNode(0)
		committed, attested, partial := c.newUpdate(0, 0), c.newUpdate(1, 0), c.newUpdate(2, 0)
		c.uploadUpdate(node, committed)
		holders := c.commitUpdate(committed)
		c.uploadFirstSegment(node, partial)
		testutil.RequireNoError(t, c.newOfferSender(node).sendOffer(&attested.envelope, attested.blob))
		for _, node := range c.Nodes {
			node.Crash()
		}
		c.requireReplicas(committed, holders)

		c.startDepots(testcommittee.AllDepots)
		second := c.newUpdate(1, 1)
		testchain.RequireCode(t, c.newOfferSender(node).sendOffer(&second.envelope, second.blob), protocol.CodeDuplicateUpdate)
		unit := testutil.RequireValue(c.sendSegments(node, attested, 0))
		testutil.RequireEqual(t, "first segment of the attested blob that the store asks for", unit.firstIndex, unit.endIndex)
		c.requireReplicas(attested, c.commitUpdate(attested))
		c.uploadUpdate(node, partial)
		c.commitUpdate(partial)
	})
}

func TestDiskErrorsYieldNoAttestation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		kind         errorfs.OpKind
		err          error
		expectedCode protocol.ErrorCode
	}{
		"write":           {errorfs.OpFileWriteAt, syscall.ENOSPC, protocol.CodeDiskFull},
		"file fsync":      {errorfs.OpFileSyncData, syscall.EIO, protocol.CodeInternal},
		"directory fsync": {errorfs.OpFileSync, syscall.EIO, protocol.CodeInternal},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, teststores.Options{})
				injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == test.kind && strings.HasPrefix(operation.Path, firstRoundDirectory) {
						return test.err
					}
					return nil
				})
				for _, node := range c.ListNodes(0b110) {
					node.WrapFS = func(fs vfs.FS) vfs.FS { return errorfs.Wrap(fs, injector) }
				}
				requireHonestHolders(c.startDepots(testcommittee.AllDepots))
				submitted := c.newUpdate(5, 0)
				for range 2 { // The second offer finds what the first left on the disk.
					testchain.RequireCode(t, c.newOfferSender(c.getNode(1)).sendOffer(&submitted.envelope, submitted.blob), test.expectedCode)
				}
			})
		})
	}
}

func TestNearlyFullDiskRefusesUploadsAndKeepsBlobs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, stored, refused := c.getNode(0), c.newUpdate(0, 0), c.newUpdate(1, 0)
		c.uploadUpdate(node, stored)
		node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 1 << 40})
		testchain.RequireCode(t, c.requireRefusal(node, c.buildUpload(node, refused)), protocol.CodeDiskFull)
		if !node.Daemon.GetStatus().IsDiskFull || c.getNode(1).Daemon.GetStatus().IsDiskFull {
			t.Fatal("status must report a full disk on depot 0 only")
		}
		c.requireReplicas(stored, c.commitUpdate(stored))
	})
}

// A round whose updates are saved stalls until three depots have written its model.
func TestStoreWithoutRoomForTheNextModelRefusesUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node, schema := c.getNode(0), &c.Chain.GetSnapshot().Config.Schema
		requiredBytes := blobfiles.DefaultReserveBytes + uint64(schema.GetBlobSize()) + aggregate.GetVersionSize(&protocol.Config{Schema: *schema})
		node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: requiredBytes - 1, TotalBytes: 1 << 40})
		testchain.RequireCode(t, c.requireRefusal(node, c.buildUpload(node, c.newUpdate(0, 0))), protocol.CodeDiskFull)
		testutil.RequireEqual(t, "disk is full", node.Daemon.GetStatus().IsDiskFull, true)
		node.FS.TestingSetDiskUsage(pebblevfs.DiskUsage{AvailBytes: requiredBytes + uint64(schema.GetBlobSize()), TotalBytes: 1 << 40})
		c.uploadUpdate(node, c.newUpdate(1, 0))
	})
}

func TestMissingCommittedBlobIsRetryable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(0b11)
		node, submitted, absent := c.getNode(0), c.newUpdate(0, 0), c.newUpdate(1, 0)
		c.AppendNext(c.CertifyEnvelope(submitted.envelope, []uint64{1}, testchain.FirstQuorum))
		c.closeRound()
		_, err := c.fetchBlob(node, submitted, nil)
		testchain.RequireCode(t, err, protocol.CodeNotYetAvailable)
		_, err = c.fetchBlob(node, absent, nil)
		testchain.RequireCode(t, err, protocol.CodeNotFound)

		c.getNode(1).PutBlob(teststores.Blob{Key: submitted.getKey(), Data: submitted.blob})
		if blob, err := c.fetchBlob(node, submitted, nil); err != nil || !bytes.Equal(blob, submitted.blob) {
			t.Fatalf("store returned %d bytes with error %v, expected the blob of another holder", len(blob), err)
		}
	})
}

func TestPlainListenerServesStatusAndDirectoryIsLocked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := testfeed.NewNetwork(t, testchain.Options{}) // No validator runs, so the store never catches up.
		reader := httpclient.New(network.Stack, httpclient.Options{})
		defer reader.Close()
		config := store.Config{
			Network: network.Network, Key: network.StoreKeys[3], Name: "store-0", Directory: t.TempDir(), Stack: network.Stack,
			Listener: network.OpenListener("tls.invalid:443"), PlainListener: network.OpenListener("plain.invalid:80"),
		}
		daemon, err := store.New(config)
		testutil.RequireNoError(t, err)
		testutil.RunUntilCleanup(t, daemon.Run)
		if _, err := store.New(config); err == nil {
			t.Fatal("a second store opened the same directory")
		}
		fetchPath := func(path string) ([]byte, error) {
			return reader.Fetch(t.Context(), transport.Target{URL: "http://plain.invalid:80"}, httpclient.Request{Path: path}, httpapi.MaxProofSize)
		}
		body, err := fetchPath(httpapi.PathStatus)
		var status httpapi.Status
		if err != nil || json.Unmarshal(body, &status) != nil || status.DepotIndex != 3 || !status.IsCatchingUp || status.DiskTotalBytes == 0 {
			t.Fatalf("status is %s with error %v, expected depot 3 catching up", body, err)
		}
		_, err = fetchPath(server.PathHealth)
		testutil.RequireNoError(t, err)
		_, err = fetchPath(server.PathReadiness)
		testchain.RequireCode(t, err, protocol.CodeNotYetAvailable)
	})
}

func TestClientGetsReceiptsFromRealValidatorsWithTwoDepotsCrashing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{ChangeConfig: func(config *protocol.Config) {
			config.Parameters.RoundPeriod, config.Parameters.MinRoundDuration = 600_000, 600_000
		}})
		// These validators take the addresses of the scripted ones, and build their own chain.
		c.StopValidators(testcommittee.AllDepots)
		var stopValidators [testcommittee.DepotCount]func()
		for depotIndex, depot := range c.Ledger.Network.Genesis.Depots.All() {
			fs := crashfs.New()
			testutil.RequireNoError(t, validator.Initialize(fs, "/data", depot.ValidatorKey))
			daemon, err := validator.New(validator.Config{
				Network: c.Ledger.Network, Key: c.ValidatorKeys[depotIndex], Directory: "/data", FS: fs, Stack: c.Stack,
				Listener: c.OpenListener(depot.Endpoints.ValidatorAddress),
			})
			testutil.RequireNoError(t, err)
			stopValidators[depotIndex] = testutil.RunUntilCleanup(t, daemon.Run)
		}
		c.StartDepots(testcommittee.AllDepots)
		unitClient, err := client.Open(c.Ledger.Network, client.Options{DialContext: c.Stack.Dial})
		testutil.RequireNoError(t, err)
		defer unitClient.Close()
		c.waitUntil("round 1 is open", func() bool { return c.getNode(0).Daemon.GetStatus().CheckpointSize > 1 })
		synced, err := unitClient.WaitForRound(t.Context(), 0)
		testutil.RequireNoError(t, err)

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		round := synced.View.GetRound()
		var submissions errgroup.Group
		for _, key := range c.UnitKeys {
			if round.IsSampled(key.GetPublicKey()) {
				submitted := client.NewUpdate(c.Ledger.Network.ID, key, round, c.signUpdate(key, round, 0).blob, 1)
				submissions.Go(func() error {
					_, err := unitClient.Submit(ctx, key, submitted)
					return err
				})
			}
		}
		for _, depotIndex := range []int{2, 5} {
			stopValidators[depotIndex]()
			c.getNode(depotIndex).Crash()
		}
		testutil.RequireNoError(t, submissions.Wait())
		c.waitUntil("all sampled units are committed", func() bool { return c.getNode(0).Daemon.GetStatus().UpdateCount == testSampleSize })
	})
}
