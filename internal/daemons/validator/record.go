package validator

import (
	"errors"
	"fmt"
	"os"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Names in the data directory.
const (
	ledgerDirectoryName = "ledger"
	voteLogFileName     = "votes"
)

// Initialize records in the data directory that key has never signed. Call it only when
// the key is generated: a validator that starts without the record treats its disk as
// lost, and abstains until it cannot contradict an earlier vote.
func Initialize(fs vfs.FS, directory string, key protocol.PublicKey) error {
	return OverrideSigningRecord(fs, directory, key, 0)
}

// OverrideSigningRecord lets key vote again although it may have signed votes, up to
// height, that the data directory lacks. The validator then counts as Byzantine at those
// heights. docs/consensus.md describes when operators need this.
func OverrideSigningRecord(fs vfs.FS, directory string, key protocol.PublicKey, height uint64) error {
	if err := vfs.MakeDirectory(fs, directory); err != nil {
		return fmt.Errorf("create data directory %s: %w", directory, err)
	}
	if err := deleteFile(fs, getLegacyRecordPath(fs, directory)); err != nil {
		return err
	}
	content := votelog.Content{SigningRecord: engine.SigningRecord{IsComplete: true, IncompleteThrough: height}}
	return votelog.Create(fs, fs.PathJoin(directory, voteLogFileName), key, content)
}

// DeleteSigningRecord marks a data directory as old. Call it after restoring a backup.
func DeleteSigningRecord(fs vfs.FS, directory string) error {
	return errors.Join(deleteFile(fs, getLegacyRecordPath(fs, directory)), deleteFile(fs, fs.PathJoin(directory, voteLogFileName)))
}

// deleteFile durably deletes the file at path, if there is one.
func deleteFile(fs vfs.FS, path string) error {
	if err := fs.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.SyncDirectory(fs, fs.PathDir(path))
}

// openVoteLog requires the open database.
func (v *Validator) openVoteLog() (err error) {
	config := &v.config
	if v.votes, err = votelog.Open(config.FS, config.FS.PathJoin(config.Directory, voteLogFileName), config.Key.GetPublicKey(), config.Logger); err != nil {
		return err
	}
	return v.migrateVotes()
}
