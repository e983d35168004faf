// Package votelog stores what a validator key has signed, in one file beside the ledger
// database. Peers can replace the ledger but not this file, so a rebuild leaves it in place.
//
// The file is a sequence of frames, with big-endian numbers:
//
//	frame     CRC-32C of the rest (4 bytes), payload size (4), payload
//	first     format version (8), validator key (32), synced size (8)
//	others    one change each: a Content in the canonical encoding of package protocol
//
// Each append is fsynced. The next fsync confirms it, by storing the new synced size. An invalid
// frame above that size is an interrupted append, on which no message depends. One below it is
// damage, and the log then counts as lost. A Log is not safe for concurrent use.
package votelog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

var errDamaged = errors.New("vote log is damaged")

// Content is the content of a log, or a change of it. The zero value describes a lost log. In format
// version 1, Records lacks the block of the height before.
type Content engine.VoteChange

// ApplyChange adds change to c, and reports whether it replaced the records of another height.
func (c *Content) ApplyChange(change *Content) (isNewHeight bool) {
	isNewHeight = change.SigningRecord.AbstainThrough != c.SigningRecord.AbstainThrough
	if isNewHeight || !change.SigningRecord.IsComplete {
		c.Records = nil
	}
	c.SigningRecord, c.Records = change.SigningRecord, append(c.Records, change.Records...)
	return isNewHeight
}

// Log is the open vote log of one key.
type Log struct {
	fs         vfs.FS
	path       string
	key        protocol.PublicKey
	content    Content
	hasExisted bool
	// file is nil until path holds a valid log of key.
	file vfs.File
	// size is the durable size of file, and confirmedSize the durable value of its header.
	size, confirmedSize int64
}

// Create durably replaces the file at path with a log of key that holds content.
func Create(fs vfs.FS, path string, key protocol.PublicKey, content Content) error {
	created := &Log{fs: fs, path: path, key: key, content: content}
	return errors.Join(created.replaceFile(), created.Close())
}

// Open reads the log at path. Its content is zero if the file is missing, is damaged or belongs
// to another key.
func Open(fs vfs.FS, path string, key protocol.PublicKey, logger *slog.Logger) (*Log, error) {
	opened := &Log{fs: fs, path: path, key: key}
	data, err := vfs.ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return opened, nil
	} else if err != nil {
		return nil, fmt.Errorf("read vote log (without this file, the validator recovers as from a lost disk): %w", err)
	}
	opened.hasExisted = true
	storedKey, content, err := parseFile(data)
	switch {
	case errors.Is(err, errDamaged):
		logger.Error("validator recovers as from a lost disk", "path", path, "error", err)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case storedKey == key:
		// A killed process may have left an unsynced vote, which the engine will send.
		opened.content = content
		if err := opened.replaceFile(); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// HasExisted reports whether Open found a file, valid or not.
func (l *Log) HasExisted() bool { return l.hasExisted }

// GetContent returns the content after the last write.
func (l *Log) GetContent() Content { return l.content }

// AppendChange makes change durable, and confirms it. After an error, the caller must close the log.
func (l *Log) AppendChange(change *Content) error {
	if err := l.Write(engine.VoteChange(*change)); err != nil {
		return err
	}
	return l.Write()
}

// Write appends changes and confirms those of all earlier calls, with one fsync. No message may depend on a
// change before it is confirmed. After an error, the caller must close the log.
func (l *Log) Write(changes ...engine.VoteChange) (err error) {
	var frames []byte
	needsNewFile := l.file == nil
	for _, change := range changes {
		needsNewFile = l.content.ApplyChange((*Content)(&change)) && l.size > compactionSize || needsNewFile
		frames = append(frames, encodeFrame(protocol.Encode(&change))...)
	}
	if needsNewFile {
		return l.replaceFile()
	}
	if l.confirmedSize < l.size {
		_, err = l.file.WriteAt(l.encodeHeader(), 0)
	} else if len(frames) == 0 {
		return nil
	}
	if err == nil && len(frames) > 0 {
		_, err = l.file.WriteAt(frames, l.size)
	}
	if err == nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", l.path, err)
	}
	l.confirmedSize, l.size = l.size, l.size+int64(len(frames))
	return nil
}

func (l *Log) encodeHeader() []byte {
	return header{Version: formatVersion, Key: l.key, SyncedSize: uint64(l.size)}.encodeFrame()
}

func (l *Log) replaceFile() error {
	frame := encodeFrame(protocol.Encode(&l.content))
	l.size = int64(headerFrameSize + len(frame))
	l.confirmedSize = l.size
	if err := errors.Join(l.Close(), vfs.WriteFileAtomic(l.fs, l.path, append(l.encodeHeader(), frame...))); err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(l.path, vfs.Category)
	if err != nil {
		return fmt.Errorf("open vote log: %w", err)
	}
	l.file = file
	return nil
}

// Close releases the file. It is idempotent.
func (l *Log) Close() (err error) {
	if l.file != nil {
		err, l.file = l.file.Close(), nil
	}
	return err
}
