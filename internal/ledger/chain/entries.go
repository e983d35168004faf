package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// EntryVerifier verifies the signatures of any entry but a proposal. They are separate
// from the other rules so that callers can cache them or run them in parallel.
type EntryVerifier func(networkID protocol.Hash, storeKeys *protocol.DepotKeys, entry *protocol.Entry) error

// VerifyEntrySignatures is the EntryVerifier that checks every signature. It is safe for
// concurrent use. The signatures of a proposal depend on the chain, which verifies them.
func VerifyEntrySignatures(networkID protocol.Hash, storeKeys *protocol.DepotKeys, entry *protocol.Entry) error {
	switch err := entry.Validate(); {
	case err != nil:
		return err
	case entry.Update != nil:
		return entry.Update.VerifySignatures(networkID, storeKeys)
	case entry.Model != nil:
		return entry.Model.VerifySignatures(networkID, storeKeys)
	case entry.Evaluation != nil:
		return entry.Evaluation.VerifySignature(networkID)
	default:
		return nil
	}
}

// TrustEntrySignatures is the EntryVerifier for a block with a verified commit
// certificate: at least three honest validators have verified its entries.
func TrustEntrySignatures(protocol.Hash, *protocol.DepotKeys, *protocol.Entry) error { return nil }

// blockBuilder executes the entries of one block on a copy of the parent's snapshot.
type blockBuilder struct {
	chain  *Chain
	next   Snapshot
	result Result

	entries     []protocol.Entry
	entryTree   checkpoint.MemoryLog
	entriesSize int
	hasUpdate   map[protocol.PublicKey]bool
	// isCutoff is true if the block's time closes the open round.
	isCutoff bool
	// isAbandoned is true if the block abandons the last open round of a task, which also closes the network's.
	isAbandoned bool
	// hasTaskProposal is true if a proposal of the block may change the samples.
	hasTaskProposal bool
}

func (c *Chain) isCutoff(time protocol.Timestamp) bool {
	return c.snapshot.State.Round.Phase == protocol.PhaseOpen && time >= c.snapshot.State.Round.Deadline
}

func (c *Chain) startBlock(time protocol.Timestamp) *blockBuilder {
	parent := c.snapshot
	builder := &blockBuilder{
		chain:     c,
		next:      *parent,
		hasUpdate: map[protocol.PublicKey]bool{},
		isCutoff:  c.isCutoff(time),
	}
	builder.next.tasks = slices.Clone(parent.tasks)
	header := &builder.next.Header
	header.Height, header.Time, header.Parent = parent.Header.Height+1, time, parent.BlockHash
	return builder
}

// addEntry appends entry, or returns an error and leaves the builder unchanged.
func (b *blockBuilder) addEntry(entry *protocol.Entry) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	if err := protocol.CheckFieldVersions("entry", entry, b.next.State.Version); err != nil {
		return err
	}
	if len(b.entries) >= protocol.MaxBlockEntries {
		return protocol.Errorf(protocol.CodeTooLarge, "block has more than %d entries", protocol.MaxBlockEntries)
	}
	encoded := protocol.Encode(entry)
	if b.entriesSize+len(encoded) > protocol.MaxBlockEntriesSize {
		return protocol.Errorf(protocol.CodeTooLarge, "entries of the block exceed %d bytes", protocol.MaxBlockEntriesSize)
	}
	var err error
	switch {
	case entry.Update != nil:
		err = b.addUpdate(entry.Update)
	case entry.Model != nil:
		err = b.addModel(entry.Model)
	case entry.Evaluation != nil:
		err = b.addEvaluation(&entry.Evaluation.Evaluation)
	default:
		err = b.addProposal(entry.Proposal)
	}
	if err != nil {
		return err
	}
	b.entries = append(b.entries, *entry)
	b.entryTree.Append(protocol.HashLeaf(encoded))
	b.entriesSize += len(encoded)
	return nil
}

// checkUpdate checks certificate in a block that has led to next so far. The numbers of holders and
// norms keep a valid certificate far below the size limit of a block.
func checkUpdate(next *Snapshot, certificate *protocol.AvailabilityCertificate, isClosing, isDuplicate bool) error {
	envelope := &certificate.Envelope.Envelope
	if err := next.CheckEnvelope(envelope); err != nil {
		return err
	}
	config := next.governed.GetTask(next.findTask(envelope.Task)).Config
	writeQuorum := int(config.Parameters.WriteQuorum)
	if err := certificate.Attestations.CheckSigners(next.GetCommittee(), writeQuorum); err != nil {
		return err
	}
	switch holderCount := certificate.Attestations.Signers.Len(); {
	case isClosing:
		return protocol.Errorf(protocol.CodeRoundClosed, "round %d closes in this block", envelope.Round)
	case isDuplicate:
		return protocol.Errorf(protocol.CodeDuplicateUpdate, "unit %s already has a committed update in round %d", envelope.Unit, envelope.Round)
	case holderCount != writeQuorum:
		return protocol.Errorf(protocol.CodeInvalidValue, "certificate has %d holders, expected write_quorum %d", holderCount, writeQuorum)
	case len(certificate.SquaredNorms) != len(config.Schema.Groups):
		return protocol.Errorf(protocol.CodeInvalidValue, "certificate has %d norms, expected %d", len(certificate.SquaredNorms), len(config.Schema.Groups))
	default:
		return nil
	}
}

func (b *blockBuilder) addUpdate(certificate *protocol.AvailabilityCertificate) error {
	unit := certificate.Envelope.Envelope.Unit
	if err := checkUpdate(&b.next, certificate, b.isCutoff || b.isAbandoned, b.chain.hasUpdate[unit] || b.hasUpdate[unit]); err != nil {
		return err
	}
	b.hasUpdate[unit] = true
	b.next.Header.UpdateCount++
	b.result.Updates = append(b.result.Updates, Update{
		EntryIndex:  len(b.entries),
		Certificate: certificate,
		Exclusion:   round.ApplyBoundRules(certificate, b.chain.replays...),
	})
	return nil
}

func (b *blockBuilder) addModel(certificate *protocol.ModelCertificate) error {
	statement := &certificate.Statement
	index, err := b.next.governed.Current.Tasks.FindTask(statement.Task)
	if err != nil {
		return err
	}
	switch current := &b.next.tasks[index].state.Round; {
	case !current.IsClosed(statement.Round):
		return protocol.Errorf(protocol.CodeRoundNotOpen, "round %d has not reached its cutoff", statement.Round)
	case statement.Round != current.Number || current.Phase != protocol.PhaseAggregating:
		return protocol.Errorf(protocol.CodeRoundClosed, "round %d already has an outcome", statement.Round)
	case statement.Manifest != current.Manifest:
		return protocol.Errorf(protocol.CodeHashMismatch, "model certificate names manifest %s, expected %s", statement.Manifest, current.Manifest)
	}
	committee := b.next.GetCommittee()
	if err := certificate.Attestations.CheckSigners(committee, committee.GetWeakQuorum()); err != nil {
		return err
	}
	task := b.editTask(index)
	task.model, task.state.Round.Phase = &statement.Model, protocol.PhaseFinished
	return nil
}

func (b *blockBuilder) addProposal(signed *protocol.SignedProposal) error {
	proposal := &signed.Proposal
	governed, err := b.next.governed.ApplyProposal(b.next.newContext(proposal, b.next.Header.Time), signed)
	if err != nil {
		return err
	}
	action, index := &proposal.Action, b.next.findTask(proposal.Task)
	if action.AbandonRound != nil {
		if err := b.abandonRound(index); err != nil {
			return err
		}
	}
	b.next.setGovernance(governed)
	b.hasTaskProposal = b.hasTaskProposal || action.IsPerTask()
	if action.EnrollUnits != nil && b.next.State.HasTenure() {
		b.next.State.WindowResets = b.next.countResetOpenings()
	}
	if action.SetTimeOffset != nil {
		b.next.State.TimeOffset = action.SetTimeOffset.Offset
	} else if action.AddTask == nil {
		// sealTask records the other changes.
		if task := b.editTask(index); action.SetRetention != nil && b.next.State.Version != protocol.Version1 {
			task.state.RetentionPeriod = governed.GetTask(index).NextConfig.Parameters.RoundPeriod
		}
	}
	return nil
}

// abandonRound voids the round of the task with index. While another task is open, that round still runs to the
// cutoff, because one block closes the round of all tasks.
func (b *blockBuilder) abandonRound(index int) error {
	if task := b.next.tasks[index]; b.next.hasEnded(index) {
		return protocol.Errorf(protocol.CodeInvalidValue, "task %s is removed", task.state.Task)
	} else if task.isAbandoned || task.model != nil || len(b.result.Updates) > 0 {
		return protocol.Errorf(protocol.CodeInvalidBlock,
			"abandonment follows an update in the same block, or a model certificate or an abandonment of its round")
	}
	abandoned := b.editTask(index)
	abandoned.isAbandoned = true
	if abandoned.state.Round.Phase == protocol.PhaseAggregating {
		abandoned.state.Round.Phase = protocol.PhaseFinished
	}
	b.isAbandoned = b.isAbandoned || abandoned.state.Round.Number == b.next.State.Round.Number &&
		!slices.ContainsFunc(b.next.tasks, func(other *task) bool {
			return other.state.Round.Phase == protocol.PhaseOpen && !other.isAbandoned
		})
	return nil
}
