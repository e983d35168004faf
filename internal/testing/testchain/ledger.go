package testchain

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// FirstQuorum is the set of the first five depots.
const FirstQuorum protocol.DepotSet = 1<<testcommittee.Quorum - 1

// StartTime is the time of block 1 under AppendNext.
const StartTime protocol.Timestamp = 1_800_000_000_000

// Ledger is a chain whose blocks the test appends. Blocks and Results are indexed by height.
type Ledger struct {
	*SharedChain
	// Task is the one for which the ledger signs entries.
	Task protocol.TaskName
}

// SharedChain is the part of a Ledger that its tasks share.
type SharedChain struct {
	// DrawsDelays makes DrawTaskProposal prefer the proposals that announce a change or affect an announced one.
	DrawsDelays bool
	*Fixture
	Chain   *chain.Chain
	Log     checkpoint.MemoryLog
	Blocks  []*protocol.CommittedBlock
	Results []*chain.Result
	Objects map[protocol.Hash][]byte

	privateKeys map[protocol.PublicKey]*protocol.PrivateKey
}

// NewLedger returns a ledger at height 0.
func NewLedger(fixture *Fixture) *Ledger {
	ledger := &Ledger{SharedChain: &SharedChain{
		Fixture: fixture, Objects: map[protocol.Hash][]byte{},
		privateKeys: map[protocol.PublicKey]*protocol.PrivateKey{},
	}}
	ledger.AddKeys(slices.Concat(fixture.OperatorKeys, fixture.ValidatorKeys, fixture.StoreKeys, fixture.UnitKeys)...)
	var result *chain.Result
	ledger.Chain, result = chain.New(fixture.Network)
	ledger.recordBlock(result, protocol.VoteCertificate{})
	return ledger
}

// AddKeys lets the ledger sign with keys that governance introduces.
func (l *Ledger) AddKeys(keys ...*protocol.PrivateKey) {
	for _, key := range keys {
		l.privateKeys[key.GetPublicKey()] = key
	}
}

// CopyKeys lets l sign with all keys of other.
func (l *Ledger) CopyKeys(other *Ledger) { maps.Copy(l.privateKeys, other.privateKeys) }

func (l *Ledger) signMessage(publicKeys *protocol.DepotKeys, signers protocol.DepotSet, message []byte) protocol.MultiSignature {
	var keys [protocol.MaxDepotCount]*protocol.PrivateKey
	for depotIndex := range publicKeys.GetCommittee().All() {
		publicKey := publicKeys[depotIndex]
		keys[depotIndex] = l.privateKeys[publicKey]
	}
	return SignMessage(keys[:], signers, message)
}

func (l *Ledger) recordBlock(result *chain.Result, certificate protocol.VoteCertificate) {
	l.Log.Append(result.Snapshot.BlockHash)
	l.Blocks = append(l.Blocks, &protocol.CommittedBlock{Block: *result.Block, Certificate: certificate})
	l.Results = append(l.Results, result)
	for _, object := range result.Objects {
		l.Objects[object.Hash] = object.Data
	}
}

// Append commits a block with all of entries at time.
func (l *Ledger) Append(time protocol.Timestamp, entries ...protocol.Entry) *chain.Result {
	parent, result := l.Chain.GetSnapshot(), l.BuildNext(time, entries...)
	if len(result.Block.Entries) != len(entries) {
		var errs []error
		for index := range entries {
			errs = append(errs, l.Chain.CheckEntry(&entries[index], time))
		}
		panic(fmt.Sprintf("block holds %d of %d entries: %v", len(result.Block.Entries), len(entries), errs))
	}
	vote := protocol.Vote{Type: protocol.VoteCommit, Height: result.Block.Header.Height, View: 1, Block: result.Snapshot.BlockHash}
	l.Chain.Commit(result)
	l.recordBlock(result, protocol.VoteCertificate{
		Vote: vote, Signatures: l.signMessage(&parent.Validators.Keys, selectQuorum(parent), vote.BuildMessage(l.Network.ID)),
	})
	return result
}

// AppendNext commits a block one millisecond after the last one. The first opens round 1.
func (l *Ledger) AppendNext(entries ...protocol.Entry) *chain.Result {
	if parent := l.Chain.GetSnapshot().Header; parent.Height > 0 {
		return l.Append(parent.Time+1, entries...)
	}
	return l.Append(StartTime, entries...)
}

// AppendCutoff commits an empty block at the deadline of the open round.
func (l *Ledger) AppendCutoff() *chain.Result {
	return l.Append(l.Chain.GetSnapshot().State.Round.Deadline)
}

// ListSampledKeys returns the private keys of the sampled units of the current round.
func (l *Ledger) ListSampledKeys() (keys []*protocol.PrivateKey) {
	for _, key := range l.GetView().Sample {
		keys = append(keys, l.privateKeys[key])
	}
	return keys
}

// CertifyUpdate returns an update entry of the current round with loss 1.
func (l *Ledger) CertifyUpdate(unitKey *protocol.PrivateKey, blob protocol.Hash, squaredNorms []uint64, holders protocol.DepotSet) protocol.Entry {
	current := l.GetView().State.Round
	return l.CertifyEnvelope(protocol.SignEnvelope(l.Network.ID, unitKey, protocol.Envelope{
		Round: current.Number, Unit: unitKey.GetPublicKey(), BaseModel: current.BaseModel.Model, Blob: blob, Loss: protocol.NewFloat32(1),
		EnvelopeExtension: protocol.EnvelopeExtension{Task: l.Task},
	}), squaredNorms, holders)
}

// CertifyEnvelope returns the update entry in which holders attest envelope.
func (l *Ledger) CertifyEnvelope(envelope protocol.SignedEnvelope, squaredNorms []uint64, holders protocol.DepotSet) protocol.Entry {
	message := protocol.BuildAttestationMessage(l.Network.ID, &envelope.Envelope, squaredNorms)
	return protocol.Entry{Update: &protocol.AvailabilityCertificate{
		Envelope: envelope, SquaredNorms: squaredNorms, Attestations: l.signMessage(l.Chain.GetSnapshot().StoreKeys, holders, message),
	}}
}

// CertifyModel returns the entry that finishes the aggregating round with model.
func (l *Ledger) CertifyModel(model protocol.ModelHashes) protocol.Entry {
	snapshot := l.GetView()
	statement := protocol.ModelStatement{Round: snapshot.State.Round.Number, Manifest: snapshot.State.Round.Manifest, Model: model}
	statement.Task = l.Task
	signers := selectFirst(snapshot.GetCommittee(), protocol.Committee.GetWeakQuorum)
	return protocol.Entry{Model: &protocol.ModelCertificate{
		Statement:    statement,
		Attestations: l.signMessage(snapshot.StoreKeys, signers, statement.BuildMessage(l.Network.ID)),
	}}
}

// SignProposal returns the entry that proposes action with the next sequence number.
func (l *Ledger) SignProposal(action protocol.Action) protocol.Entry {
	return l.SignDelayedProposal(action, 0)
}

// SignDelayedProposal is SignProposal with Proposal.DelayRounds.
func (l *Ledger) SignDelayedProposal(action protocol.Action, delayRounds uint32) protocol.Entry {
	snapshot := l.Chain.GetSnapshot()
	signed := &protocol.SignedProposal{Proposal: protocol.Proposal{
		Version: snapshot.State.Version, Sequence: testutil.RequireValue(snapshot.Governance.GetNextSequence(&action)),
		ExpiryRound: math.MaxUint32, Action: action,
	}}
	signed.Proposal.DelayRounds = delayRounds
	signed.Proposal.SetBase(cmp.Or(l.GetView(), snapshot).GetNextSettings().Config)
	if action.IsPerTask() {
		signed.Proposal.Task = l.Task
	}
	signers := snapshot.Roster.GetOperatorKeys().ListKeys()[:snapshot.GetCommittee().GetQuorum()]
	if support := action.GetSupport(); support != nil {
		signers = []protocol.PublicKey{snapshot.GetPeerRoster()[support.DepotIndex].ValidatorKey}
	} else if action.SetEndpoints != nil {
		signers = []protocol.PublicKey{snapshot.Roster[action.SetEndpoints.DepotIndex].OperatorKey}
	} else if action.SwapUnit != nil {
		signers = []protocol.PublicKey{action.SwapUnit.Delegate}
	}
	for _, signer := range signers {
		signed.AddSignature(l.Network.ID, l.privateKeys[signer])
	}
	if action.GetInstalledModel() != nil && snapshot.State.Version > protocol.Version1 {
		signed.Attestations = new(l.signMessage(snapshot.StoreKeys, selectQuorum(snapshot), signed.Proposal.BuildStagingMessage(l.Network.ID)))
	}
	return protocol.Entry{Proposal: signed}
}

// RenewSignatures signs a modified entry again with those of its signers whose keys the ledger has.
func (l *Ledger) RenewSignatures(entry *protocol.Entry) {
	renewAttestations := func(attestations *protocol.MultiSignature, message []byte) {
		if attestations != nil && attestations.Signers&^l.Chain.GetSnapshot().GetCommittee().GetMembers() == 0 {
			*attestations = l.signMessage(l.Chain.GetSnapshot().StoreKeys, attestations.Signers, message)
		}
	}
	if update := entry.Update; update != nil {
		if key := l.privateKeys[update.Envelope.Envelope.Unit]; key != nil {
			update.Envelope = protocol.SignEnvelope(l.Network.ID, key, update.Envelope.Envelope)
		}
		renewAttestations(&update.Attestations, protocol.BuildAttestationMessage(l.Network.ID, &update.Envelope.Envelope, update.SquaredNorms))
	}
	if model := entry.Model; model != nil {
		renewAttestations(&model.Attestations, model.Statement.BuildMessage(l.Network.ID))
	}
	if signed := entry.Evaluation; signed != nil && l.privateKeys[signed.Evaluation.Key] != nil {
		message := protocol.BuildSignedMessage(protocol.DomainEvaluation, l.Network.ID, &signed.Evaluation)
		signed.Signature = l.privateKeys[signed.Evaluation.Key].Sign(message)
	}
	if signed := entry.Proposal; signed != nil {
		for index := range signed.Signatures {
			if key := l.privateKeys[signed.Signatures[index].Key]; key != nil {
				signed.Signatures[index].Signature = key.Sign(signed.Proposal.BuildMessage(l.Network.ID))
			}
		}
		renewAttestations(signed.Attestations, signed.Proposal.BuildStagingMessage(l.Network.ID))
	}
}

// BuildNext returns a block at time with those of entries that are valid, without committing it.
func (l *Ledger) BuildNext(time protocol.Timestamp, entries ...protocol.Entry) *chain.Result {
	parent := l.Chain.GetSnapshot()
	proposer := parent.GetCommittee().GetSuccessor(int(parent.Header.Proposer), 1)
	return l.Chain.Build(entries, time, proposer, l.privateKeys[parent.Validators.Keys[proposer]])
}

// SignCheckpoint returns the checkpoint of size, signed by the first five validators.
func (l *Ledger) SignCheckpoint(size uint64) *protocol.SignedCheckpoint {
	body := protocol.Checkpoint{Size: size, Root: testutil.RequireValue(checkpoint.ComputeRoot(size, &l.Log))}
	parent := l.Results[max(size, 2)-2].Snapshot
	signatures := l.signMessage(&parent.Validators.Keys, selectQuorum(parent), body.BuildMessage(l.Network.ID))
	return &protocol.SignedCheckpoint{Checkpoint: body, Signatures: signatures}
}

// GetHeaderProof returns the proof of the header at height in the log of size.
func (l *Ledger) GetHeaderProof(height, size uint64) *protocol.HeaderProof {
	snapshot := l.Results[height].Snapshot
	return &protocol.HeaderProof{Header: snapshot.Header, State: snapshot.State, Proof: testutil.RequireValue(checkpoint.ProveInclusion(height, size, &l.Log))}
}

// GetHead returns the head of the log of size.
func (l *Ledger) GetHead(size uint64) *protocol.Head {
	return &protocol.Head{Checkpoint: *l.SignCheckpoint(size), Last: *l.GetHeaderProof(size-1, size)}
}

// GetTransition returns the proof of the validator change at height.
func (l *Ledger) GetTransition(height uint64) *protocol.Transition {
	if change := l.Results[height].Snapshot; change.Header.Version > protocol.Version1 {
		return protocol.NewCommitTransition(&change.Header, &change.State, change.Validators, l.Blocks[height].Certificate)
	}
	return &protocol.Transition{Head: *l.GetHead(height + 1), Validators: l.Results[height].Snapshot.Validators}
}

// GetReceipt returns the receipt of the update at entryIndex and height in the log of size.
func (l *Ledger) GetReceipt(height uint64, entryIndex int, size uint64) *protocol.Receipt {
	block := &l.Blocks[height].Block
	return &protocol.Receipt{
		Version:     protocol.ReceiptVersion,
		Certificate: *block.Entries[entryIndex].Update,
		EntryIndex:  uint32(entryIndex),
		EntryProof:  testutil.RequireValue(checkpoint.ProveInclusion(uint64(entryIndex), uint64(len(block.Entries)), checkpoint.NewEntryTree(block.Entries))),
		Header:      block.Header,
		HeaderProof: l.GetHeaderProof(height, size).Proof,
		Checkpoint:  *l.SignCheckpoint(size),
	}
}

// GetAbsenceProof proves in the log of size that unit has no update in the closed round.
func (l *Ledger) GetAbsenceProof(round uint64, unit protocol.PublicKey, size uint64) *protocol.AbsenceProof {
	height := slices.IndexFunc(l.Results, func(result *chain.Result) bool { return result.Snapshot.State.Round.IsClosed(round) })
	var gaps *checkpoint.GapTree
	if result := l.Results[height]; result.HasClosedRound && result.Snapshot.State.ClosedRound == round {
		gaps = checkpoint.NewGapTree(result.Manifests...)
	}
	return testutil.RequireValue(checkpoint.ProveAbsence(l.GetHeaderProof(uint64(height), size), gaps, unit))
}

// GetObject is a chain.ObjectSource.
func (l *Ledger) GetObject(hash protocol.Hash) ([]byte, error) {
	if data, isFound := l.Objects[hash]; isFound {
		return data, nil
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "object %s is not on the ledger", hash)
}

// CertifyUpdates returns distinct in-bound updates of the first count sampled units.
func (l *Ledger) CertifyUpdates(count int) (entries []protocol.Entry) {
	snapshot := l.GetView()
	holders := selectFirst(snapshot.GetCommittee(), protocol.Committee.GetWriteQuorum)
	for _, key := range l.ListSampledKeys()[:count] {
		blob := protocol.HashValue([]any{snapshot.State.Round.Number, key.GetPublicKey()})
		entries = append(entries, l.CertifyUpdate(key, blob, make([]uint64, len(snapshot.Config.Schema.Groups)), holders))
	}
	return entries
}

// SignDepotReplacement returns the proposal that gives a depot the keys derived from name.
func (l *Ledger) SignDepotReplacement(depotIndex int, name string) protocol.Entry {
	return l.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{
		DepotIndex: uint8(depotIndex), Depot: l.DeriveDepot(name),
	}})
}
