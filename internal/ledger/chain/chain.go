// Package chain verifies and applies blocks. Validators, stores and auditors all use it,
// so each rule of the ledger exists once. It performs no I/O and reads no clock.
//
// Build and Verify compute the Result of the next block without changing the chain, and
// Commit then applies one such Result. A Chain is not safe for concurrent use. Snapshots
// and Results are immutable and may be shared.
package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Update is a committed update with its exclusion, which is final at commit.
type Update = round.Update

// Result is the effect of one block.
type Result struct {
	Block *protocol.Block
	// Snapshot is the chain after the block.
	Snapshot *Snapshot
	// Updates holds the updates of the block, of all tasks.
	Updates []Update
	// Manifest is set if the block closed a round of the task of Snapshot.
	Manifest *protocol.Manifest
	// Summaries holds the outcome of a finished round of that task, and then any skipped range.
	Summaries []protocol.Summary
	// Manifests, ManifestHashes and AllSummaries hold those of all tasks.
	Manifests            []*protocol.Manifest
	ManifestHashes       []protocol.Hash
	AllSummaries         []protocol.Summary
	HasClosedRound       bool
	HasOpenedRound       bool
	HasChangedValidators bool
	// Objects holds the new ledger objects. They must be persisted with the block.
	Objects []Object
	// PrepareSample is set if the block revealed a seed. It hashes all units for the next opening, which
	// otherwise does that itself. No result depends on whether, when or in which goroutine it runs.
	PrepareSample func()
}

// Chain is the state after the last committed block.
type Chain struct {
	snapshot *Snapshot
	// updates, updateCounts and hasUpdate cover the current round.
	updateCounts map[protocol.TaskName]uint32
	updates      []Update
	hasUpdate    map[protocol.PublicKey]bool
	// replays covers, for each task, the closed rounds from its Round.ReplayStart. It is nil for an ended task.
	replays []*round.ReplayIndex
}

func newChain(snapshot *Snapshot) *Chain {
	c := &Chain{snapshot: snapshot, updateCounts: map[protocol.TaskName]uint32{},
		hasUpdate: map[protocol.PublicKey]bool{}}
	c.advanceReplayWindows()
	return c
}

func (c *Chain) advanceReplayWindows() {
	for index, task := range c.snapshot.tasks {
		if index == len(c.replays) {
			c.replays = append(c.replays, &round.ReplayIndex{})
		}
		if c.snapshot.hasEnded(index) {
			c.replays[index] = nil
		} else {
			c.replays[index].RemoveBefore(task.state.Round.ReplayStart)
		}
	}
}

// GetSnapshot returns the state after the last committed block.
func (c *Chain) GetSnapshot() *Snapshot { return c.snapshot }

// ListUpdates returns the updates of the current round in commit order. Later commits do
// not modify the result.
func (c *Chain) ListUpdates() []Update { return slices.Clip(c.updates) }

// HasUpdate reports whether unit has a committed update in the current round.
func (c *Chain) HasUpdate(unit protocol.PublicKey) bool { return c.hasUpdate[unit] }

// CheckEntry reports why entry could not be the first entry of a block with time now. It
// verifies the signatures of a proposal, but not those that an EntryVerifier covers.
func (c *Chain) CheckEntry(entry *protocol.Entry, now protocol.Timestamp) error {
	if entry.Update != nil && entry.Validate() == nil { // A validator checks each pending update after every block.
		return checkUpdate(c.snapshot, entry.Update, c.isCutoff(now), c.HasUpdate(entry.Update.Envelope.Envelope.Unit))
	}
	return c.startBlock(now).addEntry(entry)
}

// Build returns the result of a new block that holds the valid entries that fit. Its
// time is at least one millisecond after the parent's. The caller has verified the
// signatures of the entries with VerifyEntrySignatures.
func (c *Chain) Build(entries []protocol.Entry, time protocol.Timestamp, proposer int, key *protocol.PrivateKey) *Result {
	builder := c.startBlock(max(time, c.snapshot.Header.Time+1))
	// Proposals precede other entries, so that neither load nor an update can displace the
	// repair of a round.
	for _, isProposalPass := range []bool{true, false} {
		for index := range entries {
			if entry := &entries[index]; (entry.Proposal != nil) == isProposalPass {
				_ = builder.addEntry(entry) // A refused candidate leaves the builder unchanged.
			}
		}
	}
	var seedProof []byte
	if builder.isSeedProofDue(uint8(proposer)) {
		seedProof = key.ProveSeed(c.snapshot.NetworkID, c.snapshot.State.GetLatestSeed())
	}
	result, err := builder.finishBlock(uint8(proposer), seedProof, key.GetVRFKey)
	if err != nil {
		panic(err) // The proof was made with the key that verifies it.
	}
	return result
}

// Verify checks that block is valid as the next block and returns its result. Consensus
// additionally checks the proposer against the view and the time against the clock.
func (c *Chain) Verify(block *protocol.Block, verifyEntry EntryVerifier) (*Result, error) {
	result, err := c.verifyBlock(block, verifyEntry)
	if err != nil {
		return nil, c.annotateError(err)
	}
	return result, nil
}

// VerifyCommitted checks the commit certificate and then the block.
func (c *Chain) VerifyCommitted(committed *protocol.CommittedBlock, verifyEntry EntryVerifier) (*Result, error) {
	if err := committed.VerifyCertificate(c.snapshot.NetworkID, &c.snapshot.Validators.Keys); err != nil {
		return nil, c.annotateError(err)
	}
	return c.Verify(&committed.Block, verifyEntry)
}

func (c *Chain) annotateError(err error) error {
	return fmt.Errorf("block at height %d in round %d: %w", c.snapshot.Header.Height+1, c.snapshot.State.Round.Number, err)
}

func (c *Chain) verifyBlock(block *protocol.Block, verifyEntry EntryVerifier) (*Result, error) {
	parent, header := c.snapshot, &block.Header
	if err := checkLinkage(parent, header); err != nil {
		return nil, err
	}
	builder := c.startBlock(header.Time)
	for index := range block.Entries {
		if err := builder.addEntry(&block.Entries[index]); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	result, err := builder.finishBlock(header.Proposer, header.SeedProof, func() protocol.PublicKey {
		return parent.Roster[header.Proposer].VRFKey
	})
	if err != nil {
		return nil, err
	}
	if err := compareHeaders(header, &result.Block.Header); err != nil {
		return nil, err
	}
	for index := range block.Entries {
		if err := verifyEntry(parent.NetworkID, parent.StoreKeys, &block.Entries[index]); err != nil {
			return nil, fmt.Errorf("entry %d: %w", index, err)
		}
	}
	return result, nil
}

func checkLinkage(parent *Snapshot, header *protocol.Header) error {
	switch {
	case header.Time <= parent.Header.Time || header.Time > protocol.MaxTime:
		return protocol.Errorf(protocol.CodeInvalidBlock, "time is %d, expected %d to %d", header.Time, parent.Header.Time+1, protocol.MaxTime)
	case !parent.GetCommittee().Contains(int(header.Proposer)):
		return protocol.Errorf(protocol.CodeInvalidBlock, "proposer is %d, expected the index of a depot", header.Proposer)
	default:
		return errors.Join(
			protocol.CheckVersion("header", header.Version, protocol.LatestVersion),
			compareField("height", header.Height, parent.Header.Height+1),
			compareField("parent hash", header.Parent, parent.BlockHash))
	}
}

// compareHeaders compares the fields that executing a block determines.
func compareHeaders(actual, expected *protocol.Header) error {
	return errors.Join(
		compareField("version", actual.Version, expected.Version),
		compareField("entry count", actual.EntryCount, expected.EntryCount),
		compareField("entries root", actual.EntriesRoot, expected.EntriesRoot),
		compareField("state hash", actual.State, expected.State),
		compareField("update count", actual.UpdateCount, expected.UpdateCount),
		compareField("epoch", actual.Epoch, expected.Epoch),
		compareField("validator set hash", actual.Validators, expected.Validators))
}

func compareField[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return protocol.Errorf(protocol.CodeInvalidBlock, "%s is %v, expected %v", name, actual, expected)
	}
	return nil
}

// Commit applies a result of Build or Verify. It panics if another block was committed
// since, so a block cannot be applied twice.
func (c *Chain) Commit(result *Result) {
	if parent := result.Block.Header.Parent; parent != c.snapshot.BlockHash {
		panic(fmt.Sprintf("commit of a block with parent %s after block %s", parent, c.snapshot.BlockHash))
	}
	c.snapshot = result.Snapshot
	c.updates = append(c.updates, result.Updates...)
	for _, update := range result.Updates {
		c.hasUpdate[update.Certificate.Envelope.Envelope.Unit] = true
		c.updateCounts[update.GetTask()]++
	}
	for _, manifest := range result.Manifests {
		c.replays[c.snapshot.findTask(manifest.Task)].AddManifest(manifest)
	}
	if result.HasOpenedRound {
		c.updates = nil
		clear(c.hasUpdate)
		clear(c.updateCounts)
		c.advanceReplayWindows()
	}
}
