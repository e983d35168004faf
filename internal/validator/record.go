package validator

import (
	"errors"
	"fmt"
	"os"

	"github.com/ciderlane/fedledger/internal/validator/engine"
	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// recordVersion is the format version of the signing record.
const recordVersion = 1

// The signing record is inside the ledger directory, which holds the votes that it
// vouches for, so deleting that directory deletes both.
const (
	ledgerDirectoryName   = "ledger"
	signingRecordFileName = "signing-record"
)

type signingRecordFile struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Key     protocol.PublicKey
	Record  engine.SigningRecord
}

func getSigningRecordPath(fs vfs.FS, directory string) string {
	return fs.PathJoin(directory, ledgerDirectoryName, signingRecordFileName)
}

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
	if err := vfs.MakeDirectory(fs, fs.PathJoin(directory, ledgerDirectoryName)); err != nil {
		return fmt.Errorf("create data directory %s: %w", directory, err)
	}
	return writeSigningRecord(fs, directory, key, engine.SigningRecord{IsComplete: true, IncompleteThrough: height})
}

// DeleteSigningRecord marks a data directory as old. Call it after restoring a backup.
func DeleteSigningRecord(fs vfs.FS, directory string) error {
	path := getSigningRecordPath(fs, directory)
	if err := fs.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("delete signing record: %w", err)
	}
	return vfs.SyncDirectory(fs, fs.PathDir(path))
}

func writeSigningRecord(fs vfs.FS, directory string, key protocol.PublicKey, record engine.SigningRecord) error {
	data := protocol.Encode(&signingRecordFile{Version: recordVersion, Key: key, Record: record})
	if err := vfs.WriteFileAtomic(fs, getSigningRecordPath(fs, directory), data); err != nil {
		return fmt.Errorf("write signing record: %w", err)
	}
	return nil
}

// readSigningRecord returns the zero record if there is none for key.
func readSigningRecord(fs vfs.FS, directory string, key protocol.PublicKey) (engine.SigningRecord, error) {
	path := getSigningRecordPath(fs, directory)
	data, err := vfs.ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return engine.SigningRecord{}, nil
	} else if err != nil {
		return engine.SigningRecord{}, fmt.Errorf("read signing record: %w", err)
	}
	file, err := protocol.Decode[signingRecordFile](data)
	if err == nil {
		err = protocol.CheckVersion("signing record", file.Version, recordVersion)
	}
	if err != nil {
		return engine.SigningRecord{}, fmt.Errorf("read %s (without this file, the validator recovers as from a lost disk): %w", path, err)
	}
	if file.Key != key {
		return engine.SigningRecord{}, nil
	}
	return file.Record, nil
}
