package unit

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// A frozen base is a file beside ModelPath, which names it. The schema has the hash of each piece, so the file is
// its own record of progress: after a restart or damage, the unit downloads exactly the pieces that do not match.

// partialSuffix ends the name of a base while it lacks a piece, so that no trainer reads it.
const partialSuffix = ".partial"

// baseProgress describes a base, of which this process has verified the first verifiedCount pieces.
type baseProgress struct {
	*protocol.FrozenBase
	verifiedCount int
	partial       client.PartialDownload
}

func (d *Daemon) getFrozenBasePath(hash protocol.Hash) string {
	return d.config.FS.PathJoin(d.config.FS.PathDir(d.config.ModelPath), tensor.FormatFrozenBaseName(hash))
}

// fetchFrozenBase completes the file of base, unless that is nil. A later call continues an interrupted one.
func (d *Daemon) fetchFrozenBase(ctx context.Context, base *protocol.FrozenBase) error {
	if base == nil {
		return nil
	}
	if d.frozenBases[base.Hash] == nil {
		d.frozenBases[base.Hash] = &baseProgress{FrozenBase: base}
	}
	progress, round := d.frozenBases[base.Hash], d.client.GetView().GetRound().Number
	path, partialPath := d.getFrozenBasePath(base.Hash), d.getFrozenBasePath(base.Hash)+partialSuffix
	// Each round checks another piece of a complete file, which finds damage at a constant cost.
	if progress.verifiedCount == len(base.Pieces) && !d.hasPiece(path, base, int(round%uint64(len(base.Pieces)))) {
		progress.verifiedCount = 0
	}
	if info, err := d.config.FS.Stat(path); err == nil {
		for progress.verifiedCount < len(base.Pieces) && ctx.Err() == nil &&
			d.hasPiece(path, base, progress.verifiedCount) {
			progress.verifiedCount++
		}
		if progress.verifiedCount == len(base.Pieces) && info.Size() == base.Size {
			return nil
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		d.reportDamage(fmt.Errorf("%s does not have the hash in its name", path))
		if err := d.config.FS.Rename(path, partialPath); err != nil {
			return err
		}
	}
	if err := d.downloadPieces(ctx, progress, partialPath, round); err != nil {
		return fmt.Errorf("frozen base, of which %d of %d pieces are present: %w", progress.verifiedCount,
			len(base.Pieces), err)
	}
	d.addPermissions(partialPath, modelPermissions)
	d.logger.Info("frozen base downloaded", "path", path, "size", base.Size)
	return d.config.FS.Rename(partialPath, path) // A power loss that undoes it costs no download.
}

// downloadPieces makes the file at path equal to the base, and durable.
func (d *Daemon) downloadPieces(ctx context.Context, progress *baseProgress, path string, round uint64) error {
	missingSize := progress.Size
	if info, err := d.config.FS.Stat(path); err == nil && info.Size() <= progress.Size {
		missingSize -= info.Size()
	} else {
		progress.verifiedCount = 0
		d.removeFile(path)
	}
	// The margin is for the unit's other files.
	usage, err := d.config.FS.GetDiskUsage(d.config.FS.PathDir(path))
	if err == nil && missingSize > 0 && usage.AvailBytes < uint64(missingSize)+protocol.FrozenPieceSize {
		return &fs.PathError{Op: fmt.Sprintf("add %d bytes to", missingSize), Path: path, Err: syscall.ENOSPC}
	}
	file, err := d.config.FS.OpenReadWrite(path, vfs.Category)
	if err != nil {
		return err
	}
	defer file.Close()
	for ; progress.verifiedCount < len(progress.Pieces) && ctx.Err() == nil; progress.verifiedCount++ {
		if d.hasPiece(path, progress.FrozenBase, progress.verifiedCount) {
			continue
		}
		var piece []byte
		offset, size := progress.LocatePiece(progress.verifiedCount)
		if err = d.reserveBytes(int(size)); err == nil {
			piece, err = d.client.GetFrozenPiece(ctx, progress.FrozenBase, round, progress.verifiedCount,
				&progress.partial)
		}
		if err == nil {
			_, err = file.WriteAt(piece, offset)
		}
		if err != nil {
			return err
		}
	}
	if progress.verifiedCount < len(progress.Pieces) {
		return context.Cause(ctx)
	}
	progress.partial = client.PartialDownload{}
	return file.Sync()
}

func (d *Daemon) hasPiece(path string, base *protocol.FrozenBase, pieceIndex int) bool {
	file, err := d.openFile(path)
	if err != nil {
		return false
	}
	defer file.Close()
	hasher := sha256.New()
	offset, size := base.LocatePiece(pieceIndex)
	_, err = io.Copy(hasher, io.NewSectionReader(file, offset, size))
	return err == nil && protocol.Hash(hasher.Sum(nil)) == base.Pieces[pieceIndex]
}

// fetchFrozenBaseInBackground is fetchFrozenBase until the next sampled round.
func (d *Daemon) fetchFrozenBaseInBackground(base *protocol.FrozenBase) error {
	_, err := d.downloadInBackground(client.ModelFile{}, func(ctx context.Context, _ client.ModelFile) ([]byte, error) {
		return nil, d.fetchFrozenBase(ctx, base)
	})
	return err
}

// maintainFrozenBases deletes the bases that no model in use names, and then works on those of the installed model and
// of the training model for at most one round. A unit thereby has its base before it is first sampled.
func (d *Daemon) maintainFrozenBases(ctx context.Context) error {
	view := d.client.GetView()
	training, installed := view.GetTrainingModel(), &d.state.Model
	usedHashes := []protocol.Hash{training.Model.FrozenBase, installed.FrozenBase, d.state.NextModel.FrozenBase}
	for _, model := range view.GetState().Release.ListModels() {
		usedHashes = append(usedHashes, model.Model.FrozenBase)
	}
	directory := d.config.FS.PathDir(d.config.ModelPath)
	names, err := d.config.FS.List(directory)
	for _, name := range names {
		hash, isBase := tensor.ParseFrozenBaseName(strings.TrimSuffix(name, partialSuffix))
		if isBase && !slices.Contains(usedHashes, hash) {
			delete(d.frozenBases, hash)
			d.removeFile(d.config.FS.PathJoin(directory, name))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, view.GetRound().GetDuration())
	defer cancel()
	fetchBase := func(hash, configHash protocol.Hash) error {
		if progress := d.frozenBases[hash]; progress != nil { // This avoids a request for the configuration.
			return d.fetchFrozenBase(ctx, progress.FrozenBase)
		} else if hash == (protocol.Hash{}) {
			return nil
		}
		config, err := d.client.GetConfig(ctx, configHash)
		if err != nil {
			return err
		}
		return d.fetchFrozenBase(ctx, config.Schema.FrozenBase)
	}
	if installed.FrozenBase != training.Model.FrozenBase {
		err = errors.Join(err, fetchBase(installed.FrozenBase, installed.Config))
	}
	return errors.Join(err, fetchBase(training.Model.FrozenBase, training.Config))
}
