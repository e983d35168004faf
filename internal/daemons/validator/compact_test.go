package validator

import (
	"math/big"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// measureBacklog returns the copies of the updates that five nodes receive beyond the submissions. Every quorum needs
// node 6, which lacks the first missingCount updates.
func measureBacklog(t *testing.T, missingCount int, wrapHandler func(http.Handler) http.Handler) (copyCount float64) {
	const updateCount = 2000
	synctest.Test(t, func(t *testing.T) {
		cluster, running := newTestCluster(t, updateCount), []int{0, 2, 3, 5, 6}
		var links []*thinLink
		for _, nodeIndex := range running {
			cluster.nodes[nodeIndex].config.Stack.WrapHandler = wrapHandler
			links = append(links, attachThinLink(cluster.nodes[nodeIndex]))
		}
		cluster.startNodes(running...)
		cluster.waitForOpenRound(0)
		entries := cluster.ledger.CertifyUpdates(updateCount)
		submitted := make(chan error)
		go func() { submitted <- cluster.postEntries(6, encodeEntries(entries[missingCount:]...)) }()
		cluster.requireCommit(entries, 40*time.Second, running[:4]...)
		testutil.RequireNoError(t, <-submitted)
		for _, link := range links {
			copyCount += float64(link.receivedSize.Load())/float64(len(encodeEntries(entries...))) - 1
		}
	})
	return copyCount
}

func TestBacklogCrossesTheLinksLessOftenInCompactProposals(t *testing.T) {
	t.Parallel()
	wholeCount := measureBacklog(t, 0, func(inner http.Handler) http.Handler { // That is a peer of release 0.4.0.
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == pathMessages {
				request.URL.RawQuery = queryFragments
			}
			inner.ServeHTTP(writer, request)
		})
	})
	for _, missingCount := range []int{0, 300} {
		if copyCount := measureBacklog(t, missingCount, nil); copyCount > wholeCount*2/3 {
			t.Errorf("with missingCount %d, nodes received %.1f copies, expected at most two thirds of %.1f",
				missingCount, copyCount, wholeCount)
		}
	}
}

// buildTestProposal returns a proposal of entryCount updates, and those by the hash of their entry.
func buildTestProposal(entryCount int) (*engine.Message, map[protocol.Hash]*protocol.AvailabilityCertificate) {
	proposal := &consensus.Proposal{}
	proposal.Signed.Vote = protocol.Vote{Type: protocol.VoteProposal, Height: 5, View: 1}
	options := testchain.Options{UnitCount: entryCount, Config: testchain.NewConfig(entryCount)}
	ledger := testchain.NewLedger(testchain.NewFixture(options))
	ledger.AppendNext()
	proposal.Block.Entries = ledger.CertifyUpdates(entryCount)
	updates := map[protocol.Hash]*protocol.AvailabilityCertificate{}
	var tree checkpoint.MemoryLog
	for _, entry := range proposal.Block.Entries {
		updates[protocol.HashValue(&entry)] = entry.Update
		tree.Append(entry.ComputeHash())
	}
	proposal.Block.Header.Height, proposal.Block.Header.EntriesRoot = 5, tree.GetCheckpoint().Root
	proposal.Signed.Vote.Block = proposal.Block.Header.ComputeHash()
	return &engine.Message{Consensus: &consensus.Message{Proposal: proposal}}, updates
}

func TestPeerGetsMissingEntriesOnceAndTheWholeProposal(t *testing.T) {
	whole, updates := buildTestProposal(minCompactEntries)
	entries := whole.Consensus.Proposal.Block.Entries
	delete(updates, protocol.HashValue(&entries[0]))
	delete(updates, protocol.HashValue(&entries[300]))
	findUpdate := func(hash protocol.Hash) *protocol.AvailabilityCertificate { return updates[hash] }
	queue, hashed := &queueReader{sendQueue: newSendQueue(nil)}, new(Validator).hashProposal(whole)
	queue.enqueueMessage(hashed.first)
	message, request, err := expandProposal(queue.readMessages(100)[0][1:], findUpdate)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "proposal is incomplete", message == nil, true)

	queue.supplyEntries(request[1:])
	answer := queue.readMessages(100)[0]
	message, _, err = expandProposal(answer[1:], findUpdate)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "hash of the proposal", protocol.HashValue(message), protocol.HashValue(whole))

	queue.enqueueMessage(hashed.first)
	queue.supplyEntries(request[1:])
	testutil.RequireEqual(t, "messages after a repetition", len(queue.readMessages(100)), 0)

	updates[protocol.HashValue(&entries[1])] = entries[2].Update
	_, _, err = expandProposal(answer[1:], findUpdate)
	testchain.RequireCode(t, err, protocol.CodeInvalidBlock)
}

func FuzzExpandProposal(f *testing.F) {
	whole, updates := buildTestProposal(3)
	hashed := &hashedProposal{Proposal: whole.Consensus.Proposal}
	for _, entry := range hashed.Block.Entries {
		hashed.hashes = append(hashed.hashes, protocol.HashValue(&entry))
	}
	f.Add(hashed.buildMessage(new(big.Int)).data[1:], []byte{1})
	f.Add(hashed.buildMessage(big.NewInt(5)).data[1:], slices.Repeat([]byte{0xff}, 300))
	f.Fuzz(func(t *testing.T, data, missing []byte) {
		findUpdate := func(hash protocol.Hash) *protocol.AvailabilityCertificate { return updates[hash] }
		if message, _, err := expandProposal(data, findUpdate); err == nil && message != nil {
			testutil.RequireValue(engine.DecodeMessage(protocol.Encode(message)))
		}
		message, _, err := expandProposal(hashed.buildMessage(new(big.Int).SetBytes(missing)).data[1:], findUpdate)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "hash of the proposal", protocol.HashValue(message), protocol.HashValue(whole))
	})
}
