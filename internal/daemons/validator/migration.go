package validator

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const legacyRecordVersion = 1

// legacyRecordFile is the signing record of release 0.1, which kept its votes in the database.
type legacyRecordFile struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	Key     protocol.PublicKey
	Record  engine.SigningRecord
}

func getLegacyRecordPath(fs vfs.FS, directory string) string {
	return fs.PathJoin(directory, ledgerDirectoryName, "signing-record")
}

// migrateVotes moves the signing record and the votes of release 0.1 to the vote log.
func (v *Validator) migrateVotes() error {
	path := getLegacyRecordPath(v.config.FS, v.config.Directory)
	legacy, err := v.readLegacyVotes(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read %s (without this file, the validator recovers as from a lost disk): %w", path, err)
	}
	switch current := v.votes.GetContent(); {
	case !v.votes.HasExisted():
		err = v.votes.AppendChange(legacy)
	case !bytes.Equal(protocol.Encode(&current), protocol.Encode(legacy)):
		// This is not an interrupted migration, so either of the two may be outdated.
		err = v.votes.AppendChange(&votelog.Content{})
	}
	if err != nil {
		return err
	}
	return deleteFile(v.config.FS, path)
}

func (v *Validator) readLegacyVotes(path string) (*votelog.Content, error) {
	data, err := vfs.ReadFile(v.config.FS, path)
	if err != nil {
		return nil, err
	}
	file, err := protocol.Decode[legacyRecordFile](data)
	if err != nil {
		return nil, err
	}
	if err := protocol.CheckVersion("signing record", file.Version, legacyRecordVersion); err != nil {
		return nil, err
	}
	// Release 0.1 may have taken an unfinished abstention from an outgoing validator set.
	height := v.db.GetSize() - 1
	if file.Key != v.config.Key.GetPublicKey() || file.Record.AbstainThrough > height {
		return &votelog.Content{}, nil
	}
	file.Record.AbstainThrough = height
	records, err := v.db.ListRecords()
	return &votelog.Content{SigningRecord: file.Record, Records: records}, err
}
