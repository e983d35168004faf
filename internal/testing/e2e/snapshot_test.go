//go:build external

package e2e

import (
	"bytes"
	"crypto/rand"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	historyRoundCount  = flag.Int("history-rounds", 20, "rounds of 1,000 blocks in TestExternalWipedDepotStartsFromASnapshot")
	historySampleSize  = flag.Int("history-sample", 20, "sampled units, a tenth of the fleet, in that history")
	historyFilledCount = flag.Uint64("history-filled-blocks", 200_000, "older blocks that the test waits for")
)

const blocksPerHistoryRound = 1000

// historyWriter writes a valid chain. The signatures in its entries are random bytes, because
// daemons trust the entries of a certified block.
type historyWriter struct {
	*testNetwork
	chain         *chain.Chain
	validatorKeys [testcommittee.DepotCount]*protocol.PrivateKey
}

func generateSignatures(signers protocol.DepotSet) protocol.MultiSignature {
	signatures := make([]protocol.Signature, signers.Len())
	for index := range signatures {
		_, _ = rand.Read(signatures[index][:])
	}
	return protocol.MultiSignature{Signers: signers, Signatures: signatures}
}

// buildRound returns the blocks that finish the open round with updateCount updates.
func (w *historyWriter) buildRound(updateCount int) (results []*chain.Result) {
	appendBlock := func(time protocol.Timestamp, entries ...protocol.Entry) *chain.Snapshot {
		result := w.chain.Build(entries, time, 0, w.validatorKeys[0])
		testutil.RequireEqual(w.t, "number of entries", len(result.Block.Entries), len(entries))
		w.chain.Commit(result)
		results = append(results, result)
		return result.Snapshot
	}
	snapshot := w.chain.GetSnapshot()
	if snapshot.Header.Height == 0 {
		// No store has the blobs, so they expire at once.
		retention := w.plan.SignProposal(w.genesis.ID, protocol.Proposal{
			Version: protocol.LatestVersion, Sequence: 1, Action: protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}},
		})
		duration := protocol.Milliseconds(*historyRoundCount) * snapshot.Config.Parameters.RoundPeriod
		snapshot = appendBlock(protocol.NewTimestamp(time.Now()).Add(-duration), protocol.Entry{Proposal: retention})
	}
	round, key := snapshot.State.Round, w.unitKeys[0]
	envelope := client.NewUpdate(w.genesis.ID, key, &round, w.buildBlob(&round, key), 1).Envelope
	blocks := make([][]protocol.Entry, blocksPerHistoryRound-2)
	for index, unit := range snapshot.Sample[:updateCount] {
		envelope.Envelope.Unit, envelope.Envelope.Blob = unit, protocol.HashValue([]any{round.Number, unit})
		blocks[index%len(blocks)] = append(blocks[index%len(blocks)], protocol.Entry{Update: &protocol.AvailabilityCertificate{
			Envelope: envelope, SquaredNorms: []uint64{1}, Attestations: generateSignatures(testchain.FirstQuorum),
		}})
	}
	for index, entries := range blocks {
		appendBlock(round.OpenTime+protocol.Timestamp(index+1), entries...)
	}
	manifest := appendBlock(round.Deadline).State.Round.Manifest
	appendBlock(round.Deadline+1, protocol.Entry{Model: &protocol.ModelCertificate{
		Statement:    protocol.ModelStatement{Round: round.Number, Manifest: manifest, Model: round.BaseModel},
		Attestations: generateSignatures(1<<testcommittee.WeakQuorum - 1),
	}})
	return results
}

// writeHistory writes a ledger that ends now to directory. In the rounds of its replay window,
// 70% of the sample report.
func (n *testNetwork) writeHistory(directory string) {
	db := testutil.RequireValue(ledgerdb.Open(vfs.Default, directory, n.genesis, nil))
	writer := &historyWriter{testNetwork: n, chain: testutil.RequireValue(db.LoadChain())}
	for depotIndex := range writer.validatorKeys {
		writer.validatorKeys[depotIndex] = n.plan.DeriveKey(devnet.RoleValidator, depotIndex)
	}
	parameters := &n.plan.Config.Parameters
	for remainingCount := *historyRoundCount; remainingCount > 0; remainingCount-- {
		updateCount := int(parameters.MinUpdates)
		if remainingCount <= int(parameters.ReplayWindow) {
			updateCount = *historySampleSize * 7 / 10
		}
		results := writer.buildRound(updateCount)
		certificates := make([]protocol.VoteCertificate, len(results))
		var signers errgroup.Group
		for index, result := range results {
			vote := protocol.Vote{Type: protocol.VoteCommit, Height: result.Block.Header.Height, View: 1, Block: result.Snapshot.BlockHash}
			certificates[index] = protocol.VoteCertificate{Vote: vote, Signatures: generateSignatures(testchain.FirstQuorum)}
			if vote.Height < 2**historyFilledCount || remainingCount == 1 { // No daemon verifies the others before the test ends.
				signers.Go(func() error {
					certificates[index].Signatures = testchain.SignMessage(writer.validatorKeys[:], testchain.FirstQuorum, vote.BuildMessage(n.genesis.ID))
					return nil
				})
			}
		}
		testutil.RequireNoError(n.t, signers.Wait())
		batch := db.NewBatch()
		for index, result := range results {
			batch.AppendBlock(result, &certificates[index])
		}
		testutil.RequireNoError(n.t, batch.Commit())
	}
	testutil.RequireNoError(n.t, db.Close())
}

// copyLedger shares the tables, which are immutable, through hard links.
func copyLedger(t *testing.T, source, destination string) {
	testutil.RequireNoError(t, os.MkdirAll(destination, 0o700))
	for _, file := range testutil.RequireValue(os.ReadDir(source)) {
		oldPath, newPath := filepath.Join(source, file.Name()), filepath.Join(destination, file.Name())
		if filepath.Ext(oldPath) == ".sst" {
			testutil.RequireNoError(t, os.Link(oldPath, newPath))
		} else {
			testutil.RequireNoError(t, os.WriteFile(newPath, testutil.RequireValue(os.ReadFile(oldPath)), 0o600))
		}
	}
}

// waitForGauge returns the first value of the gauge with name that isReached accepts.
func (n *testNetwork) waitForGauge(node devnet.Node, name string, isReached func(uint64) bool) uint64 {
	pattern := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`)
	for ; ; time.Sleep(50 * time.Millisecond) {
		body, _ := fetchText(n.ctx, n.plan.Layout.GetMonitoringAddress(node), "/metrics")
		if match := pattern.FindStringSubmatch(body); match != nil {
			if value := uint64(testutil.RequireValue(strconv.ParseFloat(match[1], 64))); isReached(value) {
				return value
			}
		}
		if n.ctx.Err() != nil {
			n.t.Fatalf("timed out waiting for %s of %s", name, node)
		}
	}
}

// Depot 6 is down, so depot 5 has five intact peers.
func TestExternalWipedDepotStartsFromASnapshot(t *testing.T) {
	n := newNetwork(t, networkOptions{unitCount: 10 * *historySampleSize, sampleSize: *historySampleSize, minUpdates: 10, period: 300 * time.Second})
	directory, height := t.TempDir(), uint64(*historyRoundCount*blocksPerHistoryRound)
	n.writeHistory(directory)
	for _, node := range n.listNodes(allDepots[:5]) {
		copyLedger(t, directory, filepath.Join(devnet.GetDataDirectory(n.cluster.Directory, node), "ledger"))
	}
	for _, node := range devnet.FilterNodes(n.listNodes(allDepots[:5]), devnet.RoleValidator) {
		key := n.plan.DeriveKey(node.Role, node.DepotIndex).GetPublicKey()
		testutil.RequireNoError(t, validator.OverrideSigningRecord(vfs.Default, devnet.GetDataDirectory(n.cluster.Directory, node), key, height+1))
	}
	n.startDepots(allDepots[:5]...)
	validatorNode, store := devnet.Node{Role: devnet.RoleValidator, DepotIndex: 5}, devnet.Node{Role: devnet.RoleStore, DepotIndex: 5}
	unit := n.openClient(client.Options{PreferredDepots: []int{5}})
	for run := range 3 {
		n.ctx = newTestContext(t)
		if run > 0 {
			n.killDepots(5)
		}
		for _, node := range []devnet.Node{validatorNode, store} {
			testutil.RequireNoError(t, os.RemoveAll(devnet.GetDataDirectory(n.cluster.Directory, node)))
		}
		startTime := time.Now()
		n.startDepots(5)
		n.waitForGauge(store, "fedledger_mirror_checkpoint_size", func(size uint64) bool { return size > height })
		for isSaved := false; !isSaved; n.unitKeys = n.unitKeys[1:] {
			round := testutil.RequireValue(unit.Sync(n.ctx)).View.GetRound()
			n.unitKeys = n.unitKeys[slices.IndexFunc(n.unitKeys, func(key *protocol.PrivateKey) bool { return round.IsSampled(key.GetPublicKey()) }):]
			key := n.unitKeys[0]
			receipt, err := unit.Submit(n.ctx, key, client.NewUpdate(n.genesis.ID, key, round, n.buildBlob(round, key), 1))
			isSaved = err == nil && receipt.Certificate.Attestations.Signers.Contains(5)
		}
		uploadDuration := time.Since(startTime)
		n.waitForGauge(validatorNode, "fedledger_validator_voting", func(value uint64) bool { return value == 1 })
		t.Logf("at %d blocks, the store saved an update after %v, and the validator voted within %v", height, uploadDuration, time.Since(startTime))
	}
	startTime := time.Now()
	for _, node := range []devnet.Node{validatorNode, store} {
		missingCount := n.waitForGauge(node, "fedledger_ledger_missing_blocks", func(count uint64) bool { return count <= height-min(height, *historyFilledCount) })
		t.Logf("%s lacks %d blocks %v later", node, missingCount, time.Since(startTime))
		log := testutil.RequireValue(os.ReadFile(filepath.Join(n.cluster.Directory, node.String()+".log")))
		testutil.RequireEqual(t, "use of a snapshot", bytes.Contains(log, []byte("continuing from a verified snapshot")), true)
	}
	reader := testutil.RequireValue(client.Open(n.genesis, client.Options{Mirrors: []string{n.plan.Layout.GetPlainURL(store)}}))
	defer reader.Close()
	testutil.RequireValue(reader.Sync(n.ctx))
	if height <= *historyFilledCount {
		testutil.RequireValue(reader.GetBlocks(n.ctx, 1, 200))
	}
}
