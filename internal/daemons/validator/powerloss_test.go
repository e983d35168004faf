package validator

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var powerLossSeedCount = flag.Uint64("power-loss-seed-count", 2, "number of schedules with random power losses")

// sendChecker is the Interceptor and the disk of one start of a validator. It compares each sent message with the
// data that a power loss would keep.
type sendChecker struct {
	t    *testing.T
	node *testNode
	fs   *crashfs.FS
	// isPowered is false during the start, in which virtual time cannot wait for an fsync, and after the power loss.
	isPowered    atomic.Bool
	hasLostPower atomic.Bool
	// sentVotes is shared by all starts with one key.
	sentVotes map[protocol.Vote]bool
	// lastMessage avoids one check per recipient.
	lastMessage *engine.Message
}

func (*sendChecker) InterceptReceive(_ protocol.PublicKey, message *engine.Message) *engine.Message {
	return message
}

func (c *sendChecker) InterceptSend(recipient protocol.PublicKey, message *engine.Message,
	send func(protocol.PublicKey, *engine.Message),
) {
	if c.hasLostPower.Load() {
		return
	}
	if c.isPowered.Load() && message != c.lastMessage {
		c.lastMessage = message
		c.checkMessage(message)
	}
	send(recipient, message)
}

func (c *sendChecker) checkMessage(message *engine.Message) {
	// A checkpoint signature, a heartbeat or a vote promises that this block is stored.
	height := message.GetSenderHeight()
	if message.Consensus != nil && message.Consensus.GetSignedVote() != nil {
		vote := message.Consensus.GetSignedVote().Vote
		height = vote.Height - 1
		if !c.sentVotes[vote] {
			c.checkNewVote(vote)
		}
	}
	if size := c.node.validator.db.GetSize(); height >= size {
		c.t.Errorf("%s sent a message of kind %d that needs block %d, but has %d durable blocks",
			c.node.address, message.GetKind(), height, size)
	} else if message.Checkpoint != nil {
		c.checkCertificateVote(message.Checkpoint.Checkpoint.Size - 1)
	}
}

// checkCertificateVote checks that the loss of the ledger would not undo the commit certificate of height.
func (c *sendChecker) checkCertificateVote(height uint64) {
	data, err := c.node.validator.db.GetEncodedBlock(height)
	if err != nil {
		return // The ledger starts at a later snapshot.
	}
	certificate := testutil.RequireValue(protocol.Decode[protocol.CommittedBlock](data)).Certificate
	keys := c.node.validator.db.GetValidatorHistory().GetSigners(height).Keys
	depotIndex, isMember := keys.FindDepot(c.node.config.Key.GetPublicKey())
	if !isMember || !certificate.Signatures.Signers.Contains(depotIndex) || c.sentVotes[certificate.Vote] {
		return
	}
	// Without a complete signing record, the recovery keeps the key from contradicting the vote.
	if isDurable, isComplete := c.findDurableVote(certificate.Vote); isComplete && !isDurable {
		c.t.Errorf("%s signed a checkpoint that needs the vote %+v, which a power loss would drop",
			c.node.address, certificate.Vote)
	}
}

func (c *sendChecker) checkNewVote(vote protocol.Vote) {
	isFinal := func(v protocol.Vote) bool { return v.Type == protocol.VoteCommit || v.Type == protocol.VoteTimeout }
	for earlier := range c.sentVotes {
		isExclusive := earlier.Type == vote.Type || isFinal(earlier) && isFinal(vote)
		if earlier.Height == vote.Height && earlier.View == vote.View && isExclusive {
			c.t.Errorf("%s sent the conflicting votes %+v and %+v", c.node.address, earlier, vote)
		}
	}
	c.sentVotes[vote] = true
	if isDurable, _ := c.findDurableVote(vote); !isDurable {
		c.t.Errorf("%s sent the vote %+v, which a power loss would drop", c.node.address, vote)
	}
}

// findDurableVote reports whether the vote log after a power loss covers vote, and has a complete signing record.
func (c *sendChecker) findDurableVote(vote protocol.Vote) (isDurable, isComplete bool) {
	log := testutil.RequireValue(votelog.Open(crashfs.Crash(c.fs), "/data/"+voteLogFileName,
		c.node.config.Key.GetPublicKey(), slog.New(slog.DiscardHandler)))
	defer log.Close()
	content := log.GetContent()
	isStored := slices.ContainsFunc(content.Records, func(data []byte) bool {
		signed := testutil.RequireValue(protocol.Decode[consensus.Message](data)).GetSignedVote()
		return signed != nil && signed.Vote == vote
	})
	return isStored || vote.Height <= content.SigningRecord.AbstainThrough, content.SigningRecord.IsComplete
}

// startCheckedNode starts a node on checker.fs, with fsyncs of a random duration up to maxLatency.
func (c *testCluster) startCheckedNode(nodeIndex int, checker *sendChecker, maxLatency time.Duration, seed uint64) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	checker.node.config.Interceptor = checker
	checker.node.config.FS = errorfs.Wrap(checker.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && checker.isPowered.Load() {
			mutex.Lock()
			latency := time.Duration(random.Int64N(int64(maxLatency)))
			mutex.Unlock()
			time.Sleep(latency)
		}
		return nil
	}))
	c.startNodes(nodeIndex)
	synctest.Wait()
	checker.isPowered.Store(true)
	c.t.Cleanup(func() { checker.isPowered.Store(false) })
}

// The seeded simulation runs engine.WriteQueue, but neither the daemon's loop nor its files.
func TestRandomPowerLossesDuringSlowWrites(t *testing.T) {
	for seed := range *powerLossSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { runRandomPowerLosses(t, seed) })
		})
	}
}

func runRandomPowerLosses(t *testing.T, seed uint64) {
	const stepCount, stepsPerPowerLoss = 120, 8
	random, cluster := rand.New(rand.NewPCG(seed, 1)), newTestCluster(t, stepCount+1)
	key, address := testchain.DeriveKey("successor", 0), "successor.invalid:7400"
	cluster.addNode(key, address)
	checkers := make([]*sendChecker, len(cluster.nodes))
	startNode := func(nodeIndex int, fs *crashfs.FS, sentVotes map[protocol.Vote]bool) {
		checkers[nodeIndex] = &sendChecker{t: t, node: cluster.nodes[nodeIndex], fs: fs, sentVotes: sentVotes}
		maxLatency := []time.Duration{1, 20, 100, 600}[random.IntN(4)] * time.Millisecond
		cluster.startCheckedNode(nodeIndex, checkers[nodeIndex], maxLatency, random.Uint64())
	}
	for nodeIndex, node := range cluster.nodes {
		startNode(nodeIndex, node.config.FS.(*crashfs.FS), map[protocol.Vote]bool{})
	}
	cluster.waitForOpenRound(0)
	entries := cluster.ledger.CertifyUpdates(stepCount)
	for step, entry := range entries {
		for range 2 {
			_ = cluster.postEntries(random.IntN(testcommittee.DepotCount), encodeEntries(entry)) // It is only load.
		}
		time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		if step == stepCount/2 {
			cluster.proposeSuccessor(key, address)
		}
		if random.IntN(stepsPerPowerLoss) > 0 {
			continue
		}
		synctest.Wait()
		nodeIndexes, disks := random.Perm(len(checkers))[:1+random.IntN(len(checkers))], map[int]*crashfs.FS{}
		for _, nodeIndex := range nodeIndexes {
			checker := checkers[nodeIndex]
			checker.hasLostPower.Store(true)
			checker.isPowered.Store(false)
			options := pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			disks[nodeIndex] = checker.fs.CrashClone(options)
		}
		cluster.stopNodes(nodeIndexes...)
		for _, nodeIndex := range nodeIndexes {
			// Two depots may also lose data.
			name := []string{ledgerDirectoryName, voteLogFileName, ""}[random.IntN(3)]
			if nodeIndex < testcommittee.MaxFaultyDepots && name != "" {
				testutil.RequireNoError(t, disks[nodeIndex].RemoveAll("/data/"+name))
			}
			startNode(nodeIndex, disks[nodeIndex], checkers[nodeIndex].sentVotes)
		}
	}
	const finalNodeIndex = 3
	height := cluster.nodes[finalNodeIndex].validator.GetStatus().Height
	for nodeIndex := range cluster.nodes {
		testutil.WaitUntil(t, fmt.Sprintf("node %d has committed further blocks", nodeIndex), func() bool {
			status := cluster.nodes[nodeIndex].validator.GetStatus()
			return status.Height > height+2 && isVoting(status) || status.Mode == engine.ModeObserving
		})
	}
}

func (c *testCluster) proposeSuccessor(key *protocol.PrivateKey, address string) {
	depot := c.ledger.Network.Genesis.Depots[2]
	depot.ValidatorKey, depot.VRFKey = key.GetPublicKey(), key.GetVRFKey()
	depot.Endpoints.ValidatorAddress = address
	replacement := &protocol.ReplaceDepot{DepotIndex: 2, Depot: depot}
	c.commitEntry(4, c.ledger.SignProposal(protocol.Action{ReplaceDepot: replacement}))
	// Abandoning the round opens the next one, which installs the key.
	body := encodeEntries(c.ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}}))
	testutil.RequireNoError(c.t, c.postEntries(4, body))
}
