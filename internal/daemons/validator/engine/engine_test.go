package engine

import (
	"bytes"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// testEngine is the engine of depot 6, whose peers are played by the test. Tests with
// seven engines are in package simulation.
type testEngine struct {
	t testing.TB
	*Engine
	db *ledgerdb.DB
	// ledger is the chain of the peers. Its certificates lack the signature of depot 6.
	ledger *testchain.Ledger
}

// newTestEngine returns an engine at height 0 whose peers are at height 3.
func newTestEngine(t testing.TB, record SigningRecord) *testEngine {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	for range 3 {
		ledger.AppendNext()
	}
	db, err := ledgerdb.Open(crashfs.New(), "/ledger", ledger.Network, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, db.Close()) })
	started, err := New(Config{
		Key: ledger.ValidatorKeys[6], Scheme: consensus.Ed25519{}, Storage: db, VerifyEntry: chain.VerifyEntrySignatures,
		SigningRecord: record, Nonce: Nonce{1},
	}, consensus.Instant{Wall: testchain.StartTime})
	testutil.RequireNoError(t, err)
	return &testEngine{t: t, Engine: started, db: db, ledger: ledger}
}

func (e *testEngine) deliverMessage(depotIndex int, message *Message) *Ready {
	e.Receive(e.now, e.ledger.ValidatorKeys[depotIndex].GetPublicKey(), message)
	ready := e.runLedgerWrite()
	e.MarkDurable(ready)
	return ready
}

// deliverBlocks delivers all blocks of the peers.
func (e *testEngine) deliverBlocks() *Ready {
	var blocks [][]byte
	for _, committed := range e.ledger.Blocks[1:] {
		blocks = append(blocks, protocol.Encode(committed))
	}
	return e.deliverMessage(0, &Message{Blocks: blocks})
}

func (e *testEngine) deliverResponses(response RestartResponse, depotIndexes ...int) {
	for _, depotIndex := range depotIndexes {
		e.deliverMessage(depotIndex, &Message{RestartResponse: &response})
	}
}

func (e *testEngine) buildResponse() RestartResponse {
	return RestartResponse{Nonce: e.config.Nonce, Commit: e.ledger.Blocks[len(e.ledger.Blocks)-1].Certificate, HasIntactRecord: true}
}

func (e *testEngine) signTimeoutVote(depotIndex int, height uint64) consensus.SignedVote {
	vote := protocol.Vote{Type: protocol.VoteTimeout, Height: height, View: 1}
	return consensus.SignedVote{Vote: vote, Signature: e.ledger.ValidatorKeys[depotIndex].Sign(vote.BuildMessage(e.ledger.Network.ID))}
}

func (e *testEngine) requireMode(expected Mode) {
	e.t.Helper()
	if actual := e.GetStatus().Mode; actual != expected {
		e.t.Fatalf("mode is %q, expected %q", actual, expected)
	}
}

func TestStartNeedsFourFreshResponsesAndTheirBlocks(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	replayed, forged := e.buildResponse(), e.buildResponse()
	replayed.Nonce, forged.Commit.Vote.Height = Nonce{2}, math.MaxUint64
	forged.Votes = []consensus.SignedVote{e.signTimeoutVote(5, 4)}
	e.deliverResponses(replayed, 0, 1, 2, 3)
	e.deliverResponses(forged, 5)
	e.deliverResponses(e.buildResponse(), 0, 1, 2)
	e.deliverBlocks()
	e.requireMode(ModeStarting)
	e.deliverResponses(e.buildResponse(), 3)
	e.requireMode(ModeVoting)
}

func TestLostRecordNeedsFiveIntactPeersAndAbstainsForTwoHeights(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	recovering := e.buildResponse()
	recovering.HasIntactRecord = false
	e.deliverResponses(recovering, 4, 5)
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3)
	e.deliverBlocks()
	e.requireMode(ModeRecovering)
	firstResponse := e.buildResponse()
	e.deliverResponses(firstResponse, 4)
	for range 2 {
		e.requireMode(ModeAbstaining)
		e.ledger.AppendNext()
		e.deliverBlocks()
	}
	e.deliverResponses(firstResponse, 4, 5)
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3)
	e.requireMode(ModeAbstaining)
	ready := e.deliverMessage(4, &Message{RestartResponse: new(e.buildResponse())})
	e.requireMode(ModeVoting)
	if expected := (SigningRecord{IsComplete: true, IncompleteThrough: 5, AbstainThrough: 5}); *ready.SigningRecord != expected {
		t.Fatalf("signing record is %+v, expected %+v", *ready.SigningRecord, expected)
	}
}

// Depots 1 and 2 are Byzantine. Depots 3 and 4 respond while they lag, and after they have caught
// up, the retired key of depot 0 leaks.
func TestKeyThatLeaksDuringARecoveryDoesNotEndIt(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	e.deliverResponses(e.buildResponse(), 3, 4, 1, 2, 0)
	e.ledger.AppendNext()
	e.ledger.AppendNext(e.ledger.SignDepotReplacement(0, "successor"))
	e.deliverBlocks()
	e.deliverResponses(e.buildResponse(), 0, 1, 2)
	e.ledger.AppendCutoff()
	e.deliverResponses(e.buildResponse(), 3, 4)
	e.requireMode(ModeAbstaining)
	e.deliverBlocks()
	e.requireMode(ModeRecovering)
	e.deliverResponses(e.buildResponse(), 5)
	e.requireMode(ModeAbstaining)
}

func TestRebuiltLedgerIsNotIntactBelowItsVotes(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true, AbstainThrough: 3})
	for _, expected := range []bool{false, true} {
		sends := e.deliverMessage(0, &Message{RestartRequest: &Nonce{}}).Sends
		testutil.RequireEqual(t, "HasIntactRecord", sends[0].Message.RestartResponse.HasIntactRecord, expected)
		e.deliverBlocks()
	}
}

func TestUnrecordedVoteRevealsOldDisk(t *testing.T) {
	for name, test := range map[string]struct {
		record         SigningRecord
		earlierSenders []int
		voteHeight     uint64
		expected       Mode
	}{
		"vote at a height that sync has passed": {SigningRecord{IsComplete: true}, nil, 2, ModeRecovering},
		"response after voting has begun":       {SigningRecord{IsComplete: true}, []int{0, 1, 2, 3}, 4, ModeAbstaining},
		"vote that operators have overridden":   {SigningRecord{IsComplete: true, IncompleteThrough: 4}, []int{0, 1, 2}, 4, ModeVoting},
	} {
		t.Run(name, func(t *testing.T) {
			e := newTestEngine(t, test.record)
			e.deliverBlocks()
			e.deliverResponses(e.buildResponse(), test.earlierSenders...)
			response := e.buildResponse()
			response.Votes = []consensus.SignedVote{e.signTimeoutVote(6, test.voteHeight)}
			e.deliverResponses(response, 4)
			e.requireMode(test.expected)
		})
	}
}

func TestBlockFromSyncAndConsensusIsAppliedOnce(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	first, sender := e.ledger.Blocks[1], e.ledger.ValidatorKeys[1].GetPublicKey()
	e.Receive(e.now, sender, &Message{Consensus: &consensus.Message{Certificate: &first.Certificate}})
	e.Receive(e.now, sender, &Message{Consensus: &consensus.Message{Block: &first.Block}})
	if commitCount := len(e.deliverBlocks().Commits) + len(e.deliverBlocks().Commits); commitCount != 3 {
		t.Fatalf("engine committed %d blocks, expected 3", commitCount)
	}
}

func TestSyncRefusesUncommittedBlocks(t *testing.T) {
	for name, mutate := range map[string]func(*testEngine, *protocol.CommittedBlock){
		"prepare certificate": func(e *testEngine, c *protocol.CommittedBlock) {
			c.Certificate.Vote.Type = protocol.VotePrepare
			c.Certificate.Signatures = testchain.SignMessage(e.ledger.ValidatorKeys, testchain.FirstQuorum, c.Certificate.Vote.BuildMessage(e.ledger.Network.ID))
		},
		"forged signature": func(_ *testEngine, c *protocol.CommittedBlock) { c.Certificate.Signatures.Signatures[0][0] ^= 1 },
		"other header":     func(_ *testEngine, c *protocol.CommittedBlock) { c.Block.Header.Time++ },
		"other entries":    func(e *testEngine, c *protocol.CommittedBlock) { c.Block.Entries = e.ledger.CertifyUpdates(1) },
	} {
		e := newTestEngine(t, SigningRecord{IsComplete: true})
		mutate(e, e.ledger.Blocks[3])
		if commitCount := len(e.deliverBlocks().Commits); commitCount != 2 {
			t.Errorf("%s in block 3: engine committed %d blocks, expected 2", name, commitCount)
		}
	}
}

func TestCheckpointIsSignedOnlyAfterItsBlockIsDurable(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	hasCheckpoint := func(send Send) bool { return send.Message.Checkpoint != nil }
	if slices.ContainsFunc(e.deliverBlocks().Sends, hasCheckpoint) {
		t.Fatal("the step that writes the blocks also signs a checkpoint")
	}
	if !slices.ContainsFunc(e.deliverMessage(0, &Message{Checkpoint: e.ledger.SignCheckpoint(4)}).Sends, hasCheckpoint) {
		t.Fatal("the next step signs no checkpoint")
	}
	signed := e.GetCheckpoint()
	testutil.RequireNoError(t, signed.Signatures.Verify(&e.snapshot.Validators.Keys, e.ledger.Log.GetCheckpoint().BuildMessage(e.ledger.Network.ID), testcommittee.Quorum))
}

func TestFutureMessagesOccupyBoundedMemory(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	sender := e.ledger.ValidatorKeys[0].GetPublicKey()
	for height := uint64(2); height < 1000; height++ {
		vote := protocol.Vote{Type: protocol.VoteCommit, Height: height, View: 1}
		e.Receive(e.now, sender, &Message{Consensus: &consensus.Message{Certificate: &protocol.VoteCertificate{Vote: vote}}})
		e.Receive(e.now, sender, &Message{Consensus: &consensus.Message{Proposal: &consensus.Proposal{Signed: consensus.SignedVote{Vote: vote}}}})
		e.Receive(e.now, sender, &Message{Checkpoint: &protocol.SignedCheckpoint{Checkpoint: protocol.Checkpoint{Size: height}}})
	}
	source := e.peers.byKey[sender]
	proposals := slices.DeleteFunc(slices.Clone(source.futureMessages), func(message *consensus.Message) bool { return message.Proposal == nil })
	if len(source.futureMessages) > maxFutureMessages || len(proposals) > maxFutureProposals ||
		len(source.futureCheckpoints) > maxFutureCheckpoints || len(source.votes) > maxEvidenceVotes {
		t.Fatalf("peer holds %d messages, %d proposals, %d checkpoints and %d votes, which exceeds a limit",
			len(source.futureMessages), len(proposals), len(source.futureCheckpoints), len(source.votes))
	}
}

func TestPoolKeepsValidEntriesWithinEachDepotsQuota(t *testing.T) {
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	updates := e.ledger.CertifyUpdates(3)
	updates[2].Update.Attestations.Signatures[0][0] ^= 1
	e.Submit(e.now, 0, append(updates, updates[0], protocol.Entry{}))
	var proposals []protocol.Entry
	for blobRounds := range uint64(2 * maxPendingProposals) {
		proposals = append(proposals, e.ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 100 + blobRounds}}))
	}
	e.Submit(e.now, 0, proposals)
	e.Submit(e.now, 1, proposals[len(proposals)-1:])
	if actual, expected := e.GetStatus().PendingEntryCount, 2+maxPendingProposals+1; actual != expected {
		t.Fatalf("pool holds %d entries, expected %d", actual, expected)
	}
	e.ledger.AppendNext(proposals[0], updates[0])
	e.deliverBlocks()
	if actual := e.GetStatus().PendingEntryCount; actual != 1 {
		t.Fatalf("pool holds %d entries after the commit, expected 1", actual)
	}
}

func TestMalformedMessageAllocatesLittle(t *testing.T) {
	const certificateCount, maxAllocation = 64, 32 << 20
	signatures := protocol.MultiSignature{Signatures: make([]protocol.Signature, protocol.MaxArrayLength)}
	// CBOR null stands in for each signature, so one byte would allocate 64.
	encodedSignatures := bytes.ReplaceAll(protocol.Encode(signatures), protocol.Encode(protocol.Signature{}), protocol.Encode(nil))
	marker := protocol.MultiSignature{Signers: math.MaxUint8}
	timeouts := slices.Repeat([]protocol.VoteCertificate{{Signatures: marker}}, certificateCount)
	entries := slices.Repeat([]protocol.Entry{{Model: &protocol.ModelCertificate{Attestations: marker}}}, certificateCount)
	for index, message := range []*Message{
		{Consensus: &consensus.Message{Proposal: &consensus.Proposal{Timeouts: timeouts}}},
		{Consensus: &consensus.Message{Block: &protocol.Block{Entries: entries}}},
		{Entries: entries},
	} {
		data := bytes.ReplaceAll(protocol.Encode(message), protocol.Encode(marker), encodedSignatures)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := DecodeMessage(data)
		runtime.ReadMemStats(&after)
		testchain.RequireCode(t, err, protocol.CodeMalformed)
		if allocation := after.TotalAlloc - before.TotalAlloc; allocation > maxAllocation {
			t.Errorf("message %d of %d bytes allocated %d bytes, expected at most %d", index, len(data), allocation, maxAllocation)
		}
	}
}

// FuzzReceive passes every message that decodes to a voting engine.
func FuzzReceive(f *testing.F) {
	e := newTestEngine(f, SigningRecord{IsComplete: true})
	vote, block := e.signTimeoutVote(4, 4), e.ledger.Blocks[3]
	for _, message := range []*Message{
		{Consensus: &consensus.Message{Vote: &vote}},
		{Consensus: &consensus.Message{Certificate: &block.Certificate}},
		{Consensus: &consensus.Message{Block: &block.Block}},
		{Consensus: &consensus.Message{BlockRequest: &consensus.BlockRequest{Height: 2}}},
		{Consensus: &consensus.Message{Proposal: &consensus.Proposal{Signed: vote, Block: block.Block, Prepared: &block.Certificate}}},
		{Consensus: &consensus.Message{}},
		{Heartbeat: &Heartbeat{Height: math.MaxUint64, Stale: math.MaxUint8}},
		{Entries: e.ledger.CertifyUpdates(1)},
		{SyncRequest: 1},
		{Blocks: [][]byte{protocol.Encode(block)}},
		{CheckpointRequest: 3},
		{Checkpoint: e.ledger.SignCheckpoint(4)},
		{RestartRequest: &Nonce{}},
		{RestartResponse: new(e.buildResponse())},
		{},
	} {
		f.Add(protocol.Encode(message))
	}
	e.deliverBlocks()
	e.deliverResponses(e.buildResponse(), 0, 1, 2, 3)
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data)
		if err != nil {
			if protocol.GetErrorCode(err) == "" {
				t.Fatalf("error %v has no code", err)
			}
			return
		}
		e.t = t
		if ready := e.deliverMessage(4, message); len(ready.Commits) > 0 || ready.SigningRecord != nil {
			t.Fatalf("one peer caused %d commits and signing record %+v", len(ready.Commits), ready.SigningRecord)
		}
	})
	e.t = f
}

func TestSyncFloodIsServedAtTheLimitedRate(t *testing.T) {
	const heartbeatCount, requestsPerHeartbeat = 4, 200
	e := newTestEngine(t, SigningRecord{IsComplete: true})
	e.deliverBlocks()
	blockCount := 0
	for range heartbeatCount {
		e.now.Monotonic += e.heartbeatInterval
		for range requestsPerHeartbeat {
			for _, send := range e.deliverMessage(0, &Message{SyncRequest: 1}).Sends {
				blockCount += len(send.Message.Blocks)
			}
		}
	}
	// The last response of the flood may exceed the limit by two of its three blocks.
	if expected := heartbeatCount * syncBytesPerHeartbeat / minSyncBlockCost; blockCount < expected || blockCount > expected+2 {
		t.Fatalf("engine served %d blocks, expected %d to %d", blockCount, expected, expected+2)
	}
}

func TestBatchEndsOneIntervalAfterItsOldestUpdate(t *testing.T) {
	e := newTestEngine(t, SigningRecord{})
	e.deliverBlocks()
	interval, deadline := e.snapshot.Config.Parameters.MinBlockInterval.ToDuration(), e.now.ToMonotonic(e.snapshot.State.Round.Deadline)
	for _, test := range []struct{ arrivalTime, expected time.Duration }{
		{interval / 2, interval/2 + interval},
		{time.Second, time.Second + interval},
		{deadline - interval/2, deadline - interval},
	} {
		e.pool, e.heightStart = newPool(), max(0, test.arrivalTime-time.Second)
		for index, entry := range e.ledger.CertifyUpdates(2) {
			arrivalTime := test.arrivalTime + time.Duration(index)*time.Millisecond
			now := consensus.Instant{Monotonic: arrivalTime, Wall: testchain.StartTime.Add(protocol.NewMilliseconds(arrivalTime))}
			e.Submit(now, 0, []protocol.Entry{entry})
		}
		if actual, _ := e.computeSchedule(); actual != test.expected {
			t.Errorf("update that arrived at %s is proposed at %s, expected %s", test.arrivalTime, actual, test.expected)
		}
	}
}
