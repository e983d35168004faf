package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

type voteSlot struct {
	key          protocol.PublicKey
	height, view uint64
	voteType     protocol.VoteType
}

// checker observes what honest nodes write and send, across their restarts.
type checker struct {
	world *world
	// The fields of this group hold the first block that an honest node stored at each height.
	chain        *chain.Chain
	certificates []*protocol.VoteCertificate
	results      []*chain.Result
	log          checkpoint.MemoryLog

	// doubleVote is the first pair of conflicting votes of an honest key. The run continues, to show
	// whether it leads to a fork, and waitForProgress then fails.
	doubleVote error
	votes      map[voteSlot]protocol.Hash
	// commitVoters holds the honest signers of each commit vote. decisions holds, by
	// height, the block for which they and the Byzantine depots could form a certificate.
	commitVoters map[protocol.Vote]protocol.DepotSet
	decisions    map[uint64]protocol.Hash
	// maxClockOffset is the largest offset that an honest clock has had.
	maxClockOffset    time.Duration
	equivocationCount int
}

// computeQuorum returns n - f. It does not use the product's formula, which the checker tests.
func computeQuorum(committee protocol.Committee) int { return committee.Len() - (committee.Len()-1)/3 }

func newChecker(w *world) checker {
	genesisChain, genesis := chain.New(w.fixture.Network)
	c := checker{
		world: w, chain: genesisChain, certificates: []*protocol.VoteCertificate{{}},
		results: []*chain.Result{genesis}, votes: map[voteSlot]protocol.Hash{},
		commitVoters: map[protocol.Vote]protocol.DepotSet{}, decisions: map[uint64]protocol.Hash{},
	}
	c.log.Append(genesis.Snapshot.BlockHash)
	return c
}

func (c *checker) getSnapshot() *chain.Snapshot { return c.results[len(c.results)-1].Snapshot }

func (c *checker) checkVoteChange(n *node, change *engine.VoteChange) {
	if !n.role.isByzantine() && !change.SigningRecord.IsComplete && !n.disk.isBackup {
		c.world.reportViolation("node %d discards a signing record that holds all its votes", n.index)
	}
}

func (c *checker) checkLedgerWrite(n *node, commits []engine.Commit, signed *protocol.SignedCheckpoint) {
	if n.role.isByzantine() {
		return
	}
	for _, commit := range commits {
		snapshot := commit.Result.Snapshot
		c.checkDecision(snapshot.Header.Height, snapshot.BlockHash)
		if c.world.err == nil && snapshot.Header.Height == uint64(len(c.results)) {
			c.checkNewBlock(commit)
			c.results, c.certificates = append(c.results, commit.Result), append(c.certificates, commit.Certificate)
			c.chain.Commit(commit.Result)
			c.log.Append(snapshot.BlockHash)
		}
	}
	if signed != nil {
		c.checkCheckpoint(n, signed, computeQuorum)
	}
}

func (c *checker) checkDecision(height uint64, blockHash protocol.Hash) {
	if previous, isDecided := c.decisions[height]; isDecided && previous != blockHash {
		c.world.reportViolation("fork at height %d: blocks %s and %s", height, previous, blockHash)
	}
	c.decisions[height] = blockHash
}

func (c *checker) checkNewBlock(commit engine.Commit) {
	w, parent, block := c.world, c.getSnapshot(), commit.Result.Block
	header, certificate := &block.Header, commit.Certificate
	expectedVote := protocol.Vote{Type: protocol.VoteCommit, Height: header.Height, View: certificate.Vote.View, Block: header.ComputeHash()}
	if certificate.Vote != expectedVote {
		w.reportViolation("block %d has a certificate of vote %+v, expected %+v", header.Height, certificate.Vote, expectedVote)
	}
	c.checkSignatures(&parent.Validators.Keys, expectedVote.BuildMessage(parent.NetworkID), certificate.Signatures,
		computeQuorum(parent.GetCommittee()))
	maxOffset := c.maxClockOffset + max(parent.State.TimeOffset.ToDuration(), w.localTimeOffset)
	maxTime := max(parent.Header.Time+1, testchain.StartTime.Add(protocol.NewMilliseconds(w.now+maxOffset+maxClockSkew)))
	if header.Time > maxTime {
		w.reportViolation("block %d has time %d, expected at most %d", header.Height, header.Time, maxTime)
	}
	for index := range block.Entries {
		if err := verifyEntry(parent.NetworkID, parent.StoreKeys, &block.Entries[index]); err != nil {
			w.reportViolation("block %d holds entry %d: %v", header.Height, index, err)
		}
	}
}

func (c *checker) checkSignatures(keys *protocol.DepotKeys, message []byte, signatures protocol.MultiSignature, threshold int) {
	if err := signatures.CheckSigners(keys.GetCommittee(), threshold); err != nil {
		c.world.reportViolation("signatures on %q: %v", message, err)
	}
	for depotIndex, signature := range signatures.All() {
		if !(hashScheme{}).Verify(keys[depotIndex], message, signature) {
			c.world.reportViolation("signature of depot %d on %q is invalid", depotIndex, message)
		}
	}
}

func (c *checker) checkCheckpoint(n *node, signed *protocol.SignedCheckpoint, getThreshold func(protocol.Committee) int) {
	size := signed.Checkpoint.Size
	expectedRoot, err := checkpoint.ComputeRoot(size, &c.log)
	if err != nil || size > n.disk.getHeight()+1 || signed.Checkpoint.Root != expectedRoot {
		c.world.reportViolation("node %d at durable height %d has checkpoint %+v, expected root %s", n.index, n.disk.getHeight(), signed.Checkpoint, expectedRoot)
		return
	}
	signers := &c.results[size-2].Snapshot.Validators.Keys
	c.checkSignatures(signers, signed.Checkpoint.BuildMessage(c.world.fixture.Network.ID), signed.Signatures,
		getThreshold(signers.GetCommittee()))
}

func (c *checker) checkEquivocations(n *node, equivocations []consensus.Equivocation) {
	if n.role.isByzantine() {
		return
	}
	for _, equivocation := range equivocations {
		c.equivocationCount++
		if !slices.ContainsFunc(c.world.nodes, func(other *node) bool { return other.depotIndex == equivocation.DepotIndex && other.role.isByzantine() }) {
			c.reportDoubleVote("node %d accuses honest depot %d", n.index, equivocation.DepotIndex)
		}
	}
}

func (c *checker) checkSends(n *node, sends []engine.Send) {
	if n.role.isByzantine() {
		return
	}
	for _, send := range sends {
		message := send.Message
		if message.Checkpoint != nil {
			c.checkCheckpoint(n, message.Checkpoint, func(protocol.Committee) int { return 1 })
		} else if message.Consensus != nil && message.Consensus.GetSignedVote() != nil {
			c.checkVote(n, message.Consensus.GetSignedVote())
		}
		// A sample suffices, because decoding costs more than the rest of a step.
		if c.world.drawChance(0.02) {
			if _, err := engine.DecodeMessage(protocol.Encode(message)); err != nil {
				c.world.reportViolation("node %d sends a message that peers refuse: %v", n.index, err)
			}
		}
	}
}

func (c *checker) reportDoubleVote(format string, arguments ...any) {
	if c.doubleVote == nil {
		c.doubleVote = fmt.Errorf("at %v: %s", c.world.now, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) checkVote(n *node, signed *consensus.SignedVote) {
	w, vote := c.world, signed.Vote
	slot := voteSlot{key: n.key.GetPublicKey(), height: vote.Height, view: vote.View, voteType: vote.Type}
	previous, isSigned := c.votes[slot]
	if !isSigned && vote.Height > n.disk.signingRecord.AbstainThrough &&
		!slices.ContainsFunc(n.disk.records, func(record []byte) bool { return bytes.Contains(record, signed.Signature[:]) }) {
		w.reportViolation("node %d sends vote %+v, which is not on its disk", n.index, vote)
	}
	if isSigned && previous != vote.Block {
		c.reportDoubleVote("node %d signs vote %+v after one for block %s", n.index, vote, previous)
	}
	c.votes[slot] = vote.Block
	commitSlot, timeoutSlot := slot, slot
	commitSlot.voteType, timeoutSlot.voteType = protocol.VoteCommit, protocol.VoteTimeout
	_, hasCommitVote := c.votes[commitSlot]
	if _, hasTimeoutVote := c.votes[timeoutSlot]; hasCommitVote && hasTimeoutVote {
		c.reportDoubleVote("node %d signs a commit vote and a timeout vote at height %d in view %d", n.index, vote.Height, vote.View)
	}
	if vote.Type == protocol.VoteCommit {
		c.commitVoters[vote] = c.commitVoters[vote].Add(n.depotIndex)
		parent := c.results[min(int(vote.Height), len(c.results))-1].Snapshot
		signers := c.commitVoters[vote] | w.listByzantineMembers(parent)
		if signers.Len() >= computeQuorum(parent.GetCommittee()) {
			c.checkDecision(vote.Height, vote.Block)
		}
	}
}
