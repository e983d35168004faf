//go:build external

package e2e

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Depot 5 starts empty and depot 6 from a ledger that ends inside round 2. Both continue from a
// snapshot and are killed repeatedly while they fetch older blocks. Neither may deny a committed update.
func TestExternalRejoiningStoreNeverDeniesACommittedUpdate(t *testing.T) {
	const oldLedgerHeight, killCount = 1005, 12
	n := newNetwork(t, networkOptions{unitCount: 10 * *historySampleSize, sampleSize: *historySampleSize, minUpdates: 10, period: 300 * time.Second})
	fullDirectory, oldDirectory, height := t.TempDir(), t.TempDir(), uint64(*historyRoundCount*blocksPerHistoryRound)
	n.writeHistory(fullDirectory)
	fullDB := testutil.RequireValue(ledgerdb.Open(vfs.Default, fullDirectory, n.genesis, nil))
	oldDB := testutil.RequireValue(ledgerdb.Open(vfs.Default, oldDirectory, n.genesis, nil))
	oldChain, batch := testutil.RequireValue(oldDB.LoadChain()), oldDB.NewBatch()
	var receiptPaths []string
	for blockHeight := uint64(1); blockHeight <= height; blockHeight++ {
		block := testutil.RequireValue(fullDB.GetBlock(blockHeight))
		for _, entry := range block.Block.Entries {
			if entry.Update != nil {
				receiptPaths = append(receiptPaths, httpapi.FormatReceiptPath(entry.Update.Envelope.Envelope.Round, entry.Update.Envelope.Envelope.Unit))
			}
		}
		if blockHeight <= oldLedgerHeight {
			result := testutil.RequireValue(oldChain.VerifyCommitted(block, chain.TrustEntrySignatures))
			oldChain.Commit(result)
			batch.AppendBlock(result, &block.Certificate)
		}
	}
	testutil.RequireNoError(t, batch.Commit())
	testutil.RequireNoError(t, fullDB.Close())
	testutil.RequireNoError(t, oldDB.Close())
	for _, node := range n.listNodes(allDepots) {
		dataDirectory := devnet.GetDataDirectory(n.cluster.Directory, node)
		if node.DepotIndex == 6 {
			copyLedger(t, oldDirectory, filepath.Join(dataDirectory, "ledger"))
		} else if node.DepotIndex < 5 {
			copyLedger(t, fullDirectory, filepath.Join(dataDirectory, "ledger"))
			if node.Role == devnet.RoleValidator {
				testutil.RequireNoError(t, validator.OverrideSigningRecord(vfs.Default, dataDirectory, n.plan.DeriveKey(node.Role, node.DepotIndex).GetPublicKey(), height+1))
			}
		}
	}
	n.startDepots(allDepots[:5]...)

	var mutex sync.Mutex
	var pollers sync.WaitGroup
	responseCounts, pollingEnded := map[string]int{}, make(chan struct{})
	pollAllUpdates := func(httpClient *httpclient.Client, store devnet.Node) (receiptCount int) {
		for _, path := range receiptPaths {
			body, err := httpClient.Fetch(n.ctx, transport.Target{URL: n.plan.Layout.GetPlainURL(store)}, httpclient.Request{Path: path + "?" + httpapi.QueryWaitSeconds + "=0"}, 1<<20)
			kind := "error " + string(protocol.GetErrorCode(err))
			if err == nil && testutil.RequireValue(protocol.Decode[httpapi.ReceiptResponse](body)).Closed != nil {
				kind = "denial"
			} else if err == nil {
				kind, receiptCount = "receipt", receiptCount+1
			}
			mutex.Lock()
			responseCounts[kind]++
			mutex.Unlock()
		}
		return receiptCount
	}
	for _, store := range devnet.FilterNodes(n.listNodes([]int{5, 6}), devnet.RoleStore) {
		pollers.Go(func() {
			httpClient := httpclient.New(transport.Stack{}, httpclient.Options{})
			defer httpClient.Close()
			for n.ctx.Err() == nil {
				receiptCount := pollAllUpdates(httpClient, store)
				select {
				case <-pollingEnded:
					if receiptCount == len(receiptPaths) {
						return
					}
					time.Sleep(20 * time.Millisecond)
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range killCount {
		n.startDepots(5, 6)
		time.Sleep(200*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second))))
		n.killDepots(5, 6)
	}
	n.startDepots(5, 6)
	close(pollingEnded)
	pollers.Wait()
	snapshotCount := 0
	for _, node := range n.listNodes([]int{5, 6}) {
		log := testutil.RequireValue(os.ReadFile(filepath.Join(n.cluster.Directory, node.String()+".log")))
		snapshotCount += bytes.Count(log, []byte("continuing from a verified snapshot"))
	}
	t.Logf("%d updates, %d snapshots installed, responses %v", len(receiptPaths), snapshotCount, responseCounts)
	testutil.RequireEqual(t, "denials of committed updates", responseCounts["denial"], 0)
	testutil.RequireEqual(t, "use of a snapshot", snapshotCount > 0, true)
	testutil.RequireNoError(t, n.ctx.Err())
}
