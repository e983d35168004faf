package simulation

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// disk is an engine.Storage that holds only synced writes.
type disk struct {
	checkpoint.MemoryLog
	network *protocol.Network
	// commits is indexed by height.
	commits []engine.Commit
	// gapEnd is the height of a snapshot. The blocks below it cannot be read.
	gapEnd        uint64
	records       [][]byte
	history       checkpoint.ValidatorHistory
	latest        *protocol.SignedCheckpoint
	signingRecord engine.SigningRecord
	isBackup      bool
}

func newEmptyDisk(network *protocol.Network) *disk {
	d := &disk{network: network}
	_, genesis := chain.New(network)
	d.appendCommit(engine.Commit{Result: genesis, Certificate: &protocol.VoteCertificate{}})
	return d
}

func (d *disk) makeBackup() *disk {
	backup := newEmptyDisk(d.network)
	backup.isBackup = true
	for _, commit := range d.commits[1:] {
		backup.appendCommit(commit)
	}
	backup.records, backup.latest, backup.signingRecord = slices.Clone(d.records), d.latest, d.signingRecord
	return backup
}

func (d *disk) getHeight() uint64 { return uint64(len(d.commits) - 1) }

func (d *disk) appendCommit(commit engine.Commit) {
	snapshot := commit.Result.Snapshot
	d.commits = append(d.commits, commit)
	d.Append(snapshot.BlockHash)
	if snapshot.Validators.Epoch == uint64(len(d.history)) {
		d.history = append(d.history, snapshot.Validators)
	}
}

func (d *disk) writeLedger(commits []engine.Commit, signed *protocol.SignedCheckpoint) {
	for _, commit := range commits {
		d.appendCommit(commit)
	}
	if signed != nil && (d.latest == nil || signed.Checkpoint.Size > d.latest.Checkpoint.Size) {
		d.latest = signed
	}
}

func (d *disk) writeVotes(change engine.VoteChange) {
	content := votelog.Content{SigningRecord: d.signingRecord, Records: d.records}
	content.ApplyChange((*votelog.Content)(&change))
	d.signingRecord, d.records = content.SigningRecord, content.Records
}

func (d *disk) LoadChain() (*chain.Chain, error) {
	loaded, _ := chain.New(d.network)
	for _, commit := range d.commits[1:] {
		loaded.Commit(commit.Result)
	}
	return loaded, nil
}

func (d *disk) GetEncodedBlock(height uint64) ([]byte, error) {
	if height > d.getHeight() || height < d.gapEnd {
		return nil, protocol.Errorf(protocol.CodeNotFound, "height %d is outside the disk's heights %d to %d", height, d.gapEnd, d.getHeight())
	}
	commit := d.commits[height]
	return protocol.Encode(&protocol.CommittedBlock{Block: *commit.Result.Block, Certificate: *commit.Certificate}), nil
}

func (d *disk) GetObject(hash protocol.Hash) ([]byte, error) {
	for _, commit := range d.commits {
		for _, object := range commit.Result.Objects {
			if object.Hash == hash {
				return object.Data, nil
			}
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "object %s is not on the disk", hash)
}

func (d *disk) GetValidatorHistory() checkpoint.ValidatorHistory { return d.history }

func (d *disk) GetCheckpoint() *protocol.SignedCheckpoint { return d.latest }
