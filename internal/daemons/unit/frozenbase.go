package unit

import (
	"cmp"
	"context"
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

const (
	// partialSuffix ends the name of a base while it lacks a piece, so that no trainer reads it.
	partialSuffix = ".partial"
	// usedSuffix names an empty file beside each base that a model has needed. The unit deletes no other base, so
	// operators can copy one to it before they propose its model.
	usedSuffix = ".used"
)

// baseProgress describes a base, of which this process has verified the first verifiedCount pieces.
type baseProgress struct {
	*protocol.FrozenBase
	verifiedCount int
	partial       client.PartialDownload
}

func (t *task) getFrozenBasePath(hash protocol.Hash) string {
	return t.config.FS.PathJoin(t.baseDirectory, tensor.FormatFrozenBaseName(hash))
}

// fetchFrozenBase completes the file of base, unless that is nil. A later call continues an interrupted one.
func (t *task) fetchFrozenBase(ctx context.Context, base *protocol.FrozenBase) error {
	if base == nil {
		return nil
	}
	path, partialPath := t.getFrozenBasePath(base.Hash), t.getFrozenBasePath(base.Hash)+partialSuffix
	if t.frozenBases[path] == nil {
		t.frozenBases[path] = &baseProgress{FrozenBase: base}
		if err := vfs.WriteFileAtomic(t.config.FS, path+usedSuffix, nil); err != nil {
			t.logger.Warn("frozen base will not be deleted after its use", "path", path, "error", err)
		}
	}
	progress, round := t.frozenBases[path], t.getCurrentRound()
	// Each round checks another piece of a complete file, which finds damage at a constant cost.
	if progress.verifiedCount == len(base.Pieces) && !t.hasPiece(path, base, int(round%uint64(len(base.Pieces)))) {
		progress.verifiedCount = 0
	}
	if info, err := t.config.FS.Stat(path); err == nil {
		for progress.verifiedCount < len(base.Pieces) && ctx.Err() == nil &&
			t.hasPiece(path, base, progress.verifiedCount) {
			progress.verifiedCount++
		}
		if progress.verifiedCount == len(base.Pieces) && info.Size() == base.Size {
			return nil
		} else if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		t.reportDamage(fmt.Errorf("%s does not have the hash in its name", path))
		if err := t.config.FS.Rename(path, partialPath); err != nil {
			return err
		}
	}
	if err := t.downloadPieces(ctx, progress, partialPath, round); err != nil {
		return fmt.Errorf("frozen base, of which %d of %d pieces are present: %w", progress.verifiedCount,
			len(base.Pieces), err)
	}
	t.addPermissions(partialPath, modelPermissions)
	t.logger.Info("frozen base downloaded", "path", path, "size", base.Size)
	return t.config.FS.Rename(partialPath, path) // A power loss that undoes it costs no download.
}

// downloadPieces makes the file at path equal to the base, and durable.
func (t *task) downloadPieces(ctx context.Context, progress *baseProgress, path string, round uint64) error {
	missingSize := progress.Size
	if info, err := t.config.FS.Stat(path); err == nil && info.Size() <= progress.Size {
		missingSize -= info.Size()
	} else {
		progress.verifiedCount = 0
		t.removeFile(path)
	}
	// The margin is for the unit's other files.
	usage, err := t.config.FS.GetDiskUsage(t.config.FS.PathDir(path))
	if err == nil && missingSize > 0 && usage.AvailBytes < uint64(missingSize)+protocol.FrozenPieceSize {
		return &fs.PathError{Op: fmt.Sprintf("add %d bytes to", missingSize), Path: path, Err: syscall.ENOSPC}
	}
	file, err := t.config.FS.OpenReadWrite(path, vfs.Category)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := vfs.SyncDirectory(t.config.FS, t.baseDirectory); err != nil {
		return err
	}
	for ; progress.verifiedCount < len(progress.Pieces) && ctx.Err() == nil; progress.verifiedCount++ {
		if t.hasPiece(path, progress.FrozenBase, progress.verifiedCount) {
			continue
		}
		var piece []byte
		offset, size := progress.LocatePiece(progress.verifiedCount)
		if err = t.reserveBytes(int(size)); err == nil {
			piece, err = t.client.GetFrozenPiece(ctx, progress.FrozenBase, round, progress.verifiedCount,
				&progress.partial)
		}
		if err == nil {
			_, err = file.WriteAt(piece, offset)
		}
		if err = cmp.Or(err, file.Sync()); err != nil {
			return err
		}
	}
	if progress.verifiedCount < len(progress.Pieces) {
		return context.Cause(ctx)
	}
	progress.partial = client.PartialDownload{}
	return file.Sync()
}

func (t *task) hasPiece(path string, base *protocol.FrozenBase, pieceIndex int) bool {
	file, err := t.openFile(path)
	if err != nil {
		return false
	}
	defer file.Close()
	offset, size := base.LocatePiece(pieceIndex)
	hash, err := protocol.HashReader(io.NewSectionReader(file, offset, size))
	return err == nil && hash == base.Pieces[pieceIndex]
}

// fetchFrozenBaseInBackground is fetchFrozenBase until the next sampled round.
func (t *task) fetchFrozenBaseInBackground(base *protocol.FrozenBase) error {
	_, err := t.downloadInBackground(client.ModelFile{}, func(ctx context.Context, _ client.ModelFile) ([]byte, error) {
		return nil, t.fetchFrozenBase(ctx, base)
	})
	return err
}

// deleteUnusedFrozenBases deletes the bases in directory that no model of any task names any longer. It
// waits until the models of all tasks are known.
func (d *Daemon) deleteUnusedFrozenBases(ctx context.Context, directory string) error {
	if d.taskDirectoryHash != d.client.GetView().GetState().Tasks.Directory {
		return nil
	}
	var usedHashes []protocol.Hash
	for _, t := range d.configuredTasks {
		usedHashes = append(usedHashes, t.state.Model.FrozenBase, t.state.NextModel.FrozenBase)
	}
	for _, t := range d.runningTasks {
		view := t.client.GetView()
		if view == nil {
			return nil
		}
		for _, model := range append(view.GetState().Release.ListModels(), view.GetTrainingModel()) {
			usedHashes = append(usedHashes, model.Model.FrozenBase)
		}
		if replacement, err := t.client.GetDelayedReplacement(ctx, view); err != nil {
			return err
		} else if replacement != nil {
			usedHashes = append(usedHashes, replacement.Model.FrozenBase)
		}
	}
	names, err := d.config.FS.List(directory)
	for _, name := range names {
		name, wasUsed := strings.CutSuffix(name, usedSuffix)
		if hash, isBase := tensor.ParseFrozenBaseName(name); isBase && wasUsed && !slices.Contains(usedHashes, hash) {
			path := d.config.FS.PathJoin(directory, name)
			delete(d.frozenBases, path)
			for _, suffix := range []string{"", partialSuffix, usedSuffix} {
				d.removeFile(path + suffix)
			}
		}
	}
	return err
}

// maintainFrozenBases deletes the unused bases, and then works on those of the installed model and of the training
// model for at most one round. A unit thereby has its base before it is first sampled.
func (t *task) maintainFrozenBases(ctx context.Context, view *client.View) error {
	training, installed := view.GetTrainingModel(), &t.state.Model
	err := t.deleteUnusedFrozenBases(ctx, t.baseDirectory)
	ctx, cancel := context.WithTimeout(ctx, view.GetNetworkRound().GetDuration())
	defer cancel()
	if installed.FrozenBase != training.Model.FrozenBase {
		err = errors.Join(err, t.fetchNamedBase(ctx, installed.FrozenBase, installed.Config))
	}
	return errors.Join(err, t.fetchNamedBase(ctx, training.Model.FrozenBase, training.Config))
}

// fetchNamedBase is fetchFrozenBase for the base with hash, which may be zero, of the config with configHash.
func (t *task) fetchNamedBase(ctx context.Context, hash, configHash protocol.Hash) error {
	if progress := t.frozenBases[t.getFrozenBasePath(hash)]; progress != nil { // This avoids a request for the config.
		return t.fetchFrozenBase(ctx, progress.FrozenBase)
	} else if hash == (protocol.Hash{}) {
		return nil
	}
	config, err := t.client.GetConfig(ctx, configHash)
	if err != nil {
		return err
	}
	return t.fetchFrozenBase(ctx, config.Schema.FrozenBase)
}
