package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// ArchiveStorage is a location for an archive other than a local directory. The command uses it for S3, whose
// library this package does not link.
type ArchiveStorage = archive.Storage

func (o *Options) selectStorage(directory string) archive.Storage {
	return cmp.Or[archive.Storage](o.ArchiveStorage, &archive.Directory{FS: durable.OS, Path: directory})
}

// archiveWriter writes responses to an archive. It is safe for concurrent use, and the
// methods of a nil writer do nothing.
type archiveWriter struct {
	storage archive.Storage
	lock    io.Closer
	// isContinuous discards the responses that a reader derives from other files.
	isContinuous bool
}

// openArchiveWriter locks storage until the result is closed.
func (a *auditor) openArchiveWriter(storage archive.Storage) (*archiveWriter, error) {
	network := a.source.client.GetNetwork()
	if err := network.CheckUnitList(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	genesisFile, err := network.FormatFile()
	if err != nil {
		return nil, err
	}
	w, kind := &archiveWriter{storage: storage, isContinuous: a.isFollowing}, "an export"
	if w.isContinuous {
		kind = "a continuous archive"
	}
	// The first check keeps the lock file out of a refused location, and the second one decides.
	if err := w.checkLocation(network); err != nil {
		return nil, err
	}
	purpose := fmt.Sprintf("%s of task %s of network %s", kind, a.options.Task, network.ID)
	if w.lock, err = storage.Lock(purpose); err != nil {
		return nil, err
	}
	if err = w.checkLocation(network); err == nil {
		err = storage.WriteFile(httpapi.PathGenesis, genesisFile)
	}
	var hasHead bool
	if err == nil && w.isContinuous {
		hasHead, err = archive.HasFile(storage, httpapi.PathHead)
	}
	if hasHead { // Readers would prefer the head of an interrupted export to the index.
		err = storage.RemoveFile(httpapi.PathHead)
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *archiveWriter) checkLocation(network *protocol.Network) error {
	if hasFiles, err := w.storage.HasFiles(); !hasFiles {
		return err
	}
	genesisFile, err := w.storage.ReadFile(httpapi.PathGenesis, protocol.MaxGenesisSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	existing, err := protocol.ParseNetwork(genesisFile)
	if err != nil {
		return fmt.Errorf("%w: %s is neither empty nor an archive of this network", ErrInvalidOptions, w.storage)
	} else if existing.ID != network.ID {
		return fmt.Errorf("%w: %s holds an archive of network %q with fingerprint %s, expected %s", ErrInvalidOptions,
			w.storage, existing.Genesis.Name, existing.ID, network.ID)
	}
	isComplete, err := archive.HasFile(w.storage, archiveIndexPath)
	if isComplete {
		return fmt.Errorf("%w: %s already holds a complete archive", ErrInvalidOptions, w.storage)
	} else if err != nil || w.isContinuous {
		return err
	}
	hasIndex, err := archive.HasFile(w.storage, archive.PathIndex)
	if hasIndex {
		return fmt.Errorf("%w: %s holds a continuous archive, which only following extends", ErrInvalidOptions,
			w.storage)
	}
	return err
}

func (w *archiveWriter) close() { _ = w.lock.Close() } // The file is empty.

// holdsResponses reports whether w writes every response as a file.
func (w *archiveWriter) holdsResponses() bool { return w != nil && !w.isContinuous }

// writeFile durably writes the response for urlPath.
func (w *archiveWriter) writeFile(urlPath string, data []byte) error {
	if w == nil || w.isContinuous && !archive.IsPlainPath(urlPath) {
		return nil
	}
	return w.storage.WriteFile(urlPath, data)
}

// writeHeaderProof writes proof, which must be valid for the head of the archive.
func (w *archiveWriter) writeHeaderProof(proof *protocol.HeaderProof, head protocol.Checkpoint) error {
	if err := checkpoint.VerifyHeaderProof(proof, head); err != nil {
		return fmt.Errorf("%w: the client's head advanced during the export; repeat the export", client.ErrUnavailable)
	}
	return w.writeFile(httpapi.FormatHeaderProofPath(proof.Header.Height, head.Size), protocol.Encode(proof))
}

// copyExisting copies a file of an export to output, and reports whether it has hash and at most maxSize bytes.
func (w *archiveWriter) copyExisting(urlPath string, hash protocol.Hash, maxSize int, output io.Writer) (int64, bool) {
	if !w.holdsResponses() {
		return 0, false
	}
	file, err := w.storage.OpenFile(urlPath)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	hasher := sha256.New()
	size, err := io.Copy(output, io.TeeReader(io.LimitReader(file, int64(maxSize)), hasher))
	_, _ = io.CopyN(hasher, file, 1) // A longer file gets another hash.
	return size, err == nil && protocol.Hash(hasher.Sum(nil)) == hash
}

// readExisting fills buffer from a file that an export has written, and reports whether the
// file has that size and hash.
func (w *archiveWriter) readExisting(urlPath string, hash protocol.Hash, buffer []byte) bool {
	output := struct{ io.Writer }{bytes.NewBuffer(buffer[:0])} // Its ReadFrom would reallocate.
	size, isValid := w.copyExisting(urlPath, hash, len(buffer), output)
	return isValid && size == int64(len(buffer))
}
