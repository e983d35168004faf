package validator

import (
	"bufio"
	"bytes"
	"errors"
	"flag"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"
	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) {
	// By default the fuzzer spends up to 60 s on minimizing each new input, and an entry is large
	// enough to use all of it. The command line overrides this value.
	if err := flag.Set("test.fuzzminimizetime", "100x"); err != nil {
		panic(err)
	}
	goleak.VerifyTestMain(m)
}

func isVoting(status Status) bool { return status.Mode == engine.ModeVoting }

func TestFiveValidatorsStartAndTwoJoinLater(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		cluster.startNodes(6, 0, 4, 3, 5)
		cluster.waitForOpenRound(0)
		cluster.commitUpdates(0, 8)
		cluster.startNodes(2, 1)
		cluster.waitForStatus(1, "votes", isVoting)
		cluster.waitForStatus(2, "votes", isVoting)
		cluster.stopNodes(0, 6)
		cluster.commitUpdates(1, 8)
	})
}

func TestPowerLossOfAllValidatorsKeepsCommittedBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.waitForOpenRound(0)
		cluster.commitUpdates(0, 3)
		for _, node := range cluster.nodes {
			node.config.FS = crashfs.Crash(node.config.FS.(*crashfs.FS))
		}
		cluster.stopNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.commitUpdates(3, 3)
	})
}

func TestValidatorWithEmptyDiskAbstainsThenVotes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		cluster.startNodes(0, 1, 2, 3, 4, 5, 6)
		cluster.waitForOpenRound(0)
		cluster.commitUpdates(0, 3)
		cluster.stopNodes(2)
		cluster.nodes[2].config.FS = crashfs.New()
		cluster.startNodes(2)
		cluster.waitForStatus(2, "abstains", func(status Status) bool { return status.Mode == engine.ModeAbstaining })
		cluster.commitUpdates(0, 2)
		cluster.waitForStatus(2, "votes", isVoting)
		cluster.stopNodes(0, 1)
		cluster.commitUpdates(2, 3)
	})
}

// failingFS fails every fsync of a file once isFailing is set.
type failingFS struct {
	vfs.FS
	isFailing *atomic.Bool
}

func newFailingFS(fs vfs.FS) failingFS {
	isFailing := &atomic.Bool{}
	return failingFS{isFailing: isFailing, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	}))}
}

// voteCounter is an Interceptor that counts the proposals and votes.
type voteCounter struct {
	voteCount atomic.Uint64
}

func (c *voteCounter) InterceptSend(recipient protocol.PublicKey, message *engine.Message, send func(protocol.PublicKey, *engine.Message)) {
	if message.Consensus != nil && message.Consensus.GetSignedVote() != nil {
		c.voteCount.Add(1)
	}
	send(recipient, message)
}

func (*voteCounter) InterceptReceive(_ protocol.PublicKey, message *engine.Message) *engine.Message {
	return message
}

func TestFailedFsyncYieldsNoVote(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		failing, counter := cluster.nodes[6], &voteCounter{}
		fs := newFailingFS(failing.config.FS)
		failing.config.FS, failing.config.Interceptor = fs, counter
		cluster.startNodes(6)
		fs.isFailing.Store(true)
		// Four peers form no certificate, so the first write of node 6 is a vote.
		cluster.startNodes(0, 1, 2, 3)
		testutil.WaitUntil(t, "node 6 closes its listener", func() bool { return errors.Is(cluster.postEntries(6, nil), syscall.ECONNREFUSED) })
		if err := failing.stop(); !errors.Is(err, errorfs.ErrInjected) || counter.voteCount.Load() != 0 {
			t.Fatalf("Run returned %v after %d votes, expected the injected error and no vote", err, counter.voteCount.Load())
		}
	})
}

func TestRotatedValidatorJoinsWithoutItsPredecessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		cluster.startNodes(0, 1, 2, 3, 4)
		cluster.waitForOpenRound(1)
		key, address := testchain.DeriveKey("successor", 0), "successor.invalid:7400"
		depot := cluster.ledger.Network.Genesis.Depots[2]
		depot.ValidatorKey, depot.VRFKey, depot.Endpoints.ValidatorAddress = key.GetPublicKey(), key.GetVRFKey(), address
		cluster.commitEntry(1, cluster.ledger.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: 2, Depot: depot}}))
		// Abandoning the round opens the next one, which installs the key.
		cluster.commitEntry(1, cluster.ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}}))
		cluster.waitForStatus(2, "observes", func(status Status) bool { return status.Mode == engine.ModeObserving })
		cluster.stopNodes(2)
		successor := cluster.addNode(key, address)
		cluster.startNodes(successor)
		cluster.commitUpdates(successor, 3)
	})
}

func TestEntriesAreVerifiedOnceAndInvalidOnesAreIgnored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const entryCount = 300
		cluster := newTestCluster(t, entryCount+1)
		cluster.startNodes(0, 1, 2, 3, 4)
		cluster.waitForOpenRound(0)
		entries := cluster.ledger.CertifyUpdates(entryCount + 1)
		entries[entryCount].Update.Attestations.Signatures[0][0] ^= 1
		testutil.RequireNoError(t, cluster.postEntries(0, encodeEntries(entries[entryCount])))
		for nodeIndex := range 5 {
			cluster.waitForStatus(nodeIndex, "has block 1", func(status Status) bool { return status.Height > 0 })
			testutil.RequireNoError(t, cluster.postEntries(nodeIndex, encodeEntries(entries[:entryCount]...)))
		}
		cluster.followFeed(0, nil, func(snapshot *chain.Snapshot) bool { return snapshot.Header.UpdateCount == entryCount })
		// A second certificate of a committed update needs no verification.
		committed := entries[0].Update
		testutil.RequireNoError(t, cluster.postEntries(0, encodeEntries(cluster.ledger.CertifyEnvelope(committed.Envelope, committed.SquaredNorms, testchain.FirstQuorum<<1))))
		if actual := promtestutil.ToFloat64(cluster.nodes[0].validator.metrics.verifiedEntries); actual != entryCount+1 {
			t.Fatalf("node 0 verified %v entries, expected %d", actual, entryCount+1)
		}
	})
}

func TestBadRequestsAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		cluster.startNodes(0)
		testchain.RequireCode(t, cluster.postEntries(0, protocol.AppendFrame(nil, []byte("text"))), protocol.CodeMalformed)
		testchain.RequireCode(t, cluster.postEntries(0, []byte{0, 0, 0, 9, 1}), protocol.CodeTruncated)
		testchain.RequireCode(t, cluster.postEntries(0, []byte{1, 0, 0, 0}), protocol.CodeTooLarge)
		_, err := cluster.client.Fetch(t.Context(), cluster.getTarget(0), httpclient.Request{Path: pathMessages}, 0)
		testchain.RequireCode(t, err, protocol.CodeForbidden)
		for _, key := range []*protocol.PrivateKey{nil, cluster.ledger.UnitKeys[0]} {
			client := httpclient.New(cluster.stack, httpclient.Options{Key: key})
			if _, err := client.Fetch(t.Context(), cluster.getTarget(0), httpclient.Request{Method: http.MethodPost, Path: httpapi.PathEntries}, 0); err == nil {
				t.Errorf("client with key %v was served", key)
			}
			client.Close()
		}
		if actual := promtestutil.ToFloat64(cluster.nodes[0].validator.metrics.foreignRequests); actual != 2 {
			t.Fatalf("validator counted %v foreign requests, expected 2", actual)
		}
	})
}

func FuzzReadEntryBatch(f *testing.F) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	f.Add(encodeEntries(ledger.CertifyUpdates(2)...))
	f.Add([]byte{0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := bufio.NewReader(bytes.NewReader(body))
		_, _ = reader.Peek(1) // An empty body gives no entries.
		entries, _, err := readEntryBatch(reader)
		if err != nil && protocol.GetErrorCode(err) == "" || !bytes.HasPrefix(body, encodeEntries(entries...)) {
			t.Fatalf("body %x gave %d entries and error %v, expected a prefix of the body or a typed error", body, len(entries), err)
		}
	})
}
