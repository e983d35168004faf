package modelfiles

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

const draftDirectoryName = "drafts"

// Draft is a file that is being written, in any order. It gets the name of its hash only when it is
// complete and durable, so a crash leaves no partial model file. WriteAt and ReadAt are safe for
// concurrent use. Its owner calls Commit or Discard.
type Draft struct {
	vfs.File
	store *Store
	path  string
	// isFinished is true once the file is closed.
	isFinished bool
	// isInModel is true for a part of a ModelDraft, whose writtenSize counts toward Store.CountModelDraftBytes.
	isInModel   bool
	writtenSize atomic.Int64
}

// WriteAt implements io.WriterAt.
func (d *Draft) WriteAt(data []byte, offset int64) (int, error) {
	size, err := d.File.WriteAt(data, offset)
	if d.isInModel {
		d.writtenSize.Add(int64(size))
		d.store.modelDraftBytes.Add(int64(size))
	}
	return size, err
}

// CountModelDraftBytes returns the disk space that the unfinished results of WriteModel have taken.
func (s *Store) CountModelDraftBytes() uint64 { return uint64(s.modelDraftBytes.Load()) }

// markFinished precedes the removal or renaming of the file, so its space is never counted as both taken and free.
func (d *Draft) markFinished() {
	d.isFinished = true
	d.store.modelDraftBytes.Add(-d.writtenSize.Swap(0))
}

// removeDrafts also removes the files in which release 0.4 kept a speculative model.
func (s *Store) removeDrafts() (err error) {
	for _, name := range []string{draftDirectoryName, "prepared-0", "prepared-1", "prepared-2"} {
		err = errors.Join(err, s.fs.RemoveAll(s.fs.PathJoin(s.directory, name)))
	}
	return err
}

// CreateDraft fails with protocol.CodeDiskFull if size bytes would reach into the reserve. It also
// recreates the directory if that was removed while the store runs.
func (s *Store) CreateDraft(size int) (*Draft, error) {
	if err := s.CheckSpace(uint64(size)); err != nil {
		return nil, err
	}
	directory := s.fs.PathJoin(s.directory, draftDirectoryName)
	path := s.fs.PathJoin(directory, fmt.Sprint(s.draftCount.Add(1)))
	file, err := s.fs.Create(path, vfs.Category)
	if errors.Is(err, fs.ErrNotExist) {
		if err = vfs.MakeDirectory(s.fs, directory); err == nil {
			file, err = s.fs.Create(path, vfs.Category)
		}
	}
	if err != nil {
		return nil, err
	}
	return &Draft{File: file, store: s, path: path}, nil
}

// Discard removes the draft, unless Commit was called.
func (d *Draft) Discard() {
	if !d.isFinished {
		d.markFinished()
		_, _ = d.Close(), d.store.fs.Remove(d.path) // The next Open removes what is left.
	}
}

// Commit makes the draft, whose SHA-256 the caller has verified to be hash, the durable file of that
// hash. It discards the draft after an error, because a second fsync may succeed without the data.
func (d *Draft) Commit(hash protocol.Hash) error {
	s := d.store
	defer s.changes.Broadcast()
	d.markFinished()
	err := errors.Join(d.Sync(), d.Close())
	if err == nil {
		err = s.fs.Rename(d.path, s.getPath(hash))
	}
	if err != nil {
		_ = s.fs.Remove(d.path) // The next Open removes what is left.
		return err
	}
	return vfs.SyncDirectory(s.fs, s.directory)
}

// WriteFile durably stores the size bytes that write produces and verifies against hash.
func (s *Store) WriteFile(hash protocol.Hash, size int, write func(io.WriterAt) error) error {
	draft, err := s.CreateDraft(size)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := write(draft); err != nil {
		return err
	}
	return draft.Commit(hash)
}

// ModelDraft holds the complete drafts of a model version. Only OpenFile is safe for concurrent use.
type ModelDraft struct {
	Hashes protocol.ModelHashes
	// drafts is in the order of listHashes.
	drafts []*Draft
}

func listHashes(model *protocol.ModelHashes) []protocol.Hash {
	return []protocol.Hash{model.Model, model.Quantized, model.Optimizer}
}

// WriteModel returns the files of a version under config that write produces.
func (s *Store) WriteModel(config *protocol.Config, write func(aggregate.Outputs) (protocol.ModelHashes, error)) (
	*ModelDraft, error,
) {
	model, err := &ModelDraft{}, s.CheckSpace(aggregate.GetVersionSize(config))
	for err == nil && len(model.drafts) < len(listHashes(&model.Hashes)) {
		var draft *Draft
		if draft, err = s.CreateDraft(0); err == nil {
			draft.isInModel, model.drafts = true, append(model.drafts, draft)
		}
	}
	if err == nil {
		model.Hashes, err = write(aggregate.Outputs{Model: model.drafts[0], Quantized: model.drafts[1],
			Optimizer: model.drafts[2]})
	}
	if err != nil {
		model.Discard()
		return nil, err
	}
	return model, nil
}

// Discard removes the drafts, unless Commit was called.
func (m *ModelDraft) Discard() {
	for _, draft := range m.drafts {
		draft.Discard()
	}
}

// Sync writes the drafts to the disk, so that Commit has little left to do. After an error they are unusable.
func (m *ModelDraft) Sync() error {
	return m.visitDrafts(func(draft *Draft, _ protocol.Hash) error { return draft.Sync() })
}

// Commit returns after the three files are durable. After an error they are unusable.
func (m *ModelDraft) Commit() error { return m.visitDrafts((*Draft).Commit) }

func (m *ModelDraft) visitDrafts(visit func(*Draft, protocol.Hash) error) error {
	var group errgroup.Group
	for index, hash := range listHashes(&m.Hashes) {
		group.Go(func() error { return visit(m.drafts[index], hash) })
	}
	return group.Wait()
}

// OpenFile is Store.OpenFile, which also finds the files of m before Commit.
func (m *ModelDraft) OpenFile(hash protocol.Hash) (*vfs.Reader, error) {
	store := m.drafts[0].store
	if index := slices.Index(listHashes(&m.Hashes), hash); index >= 0 {
		file, err := store.openVerifiedFile(m.drafts[index].path, hash, verificationLifetime)
		if !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	return store.OpenFile(hash)
}

// OpenModel opens the three files of model, whose hashes it checks in parallel.
func (s *Store) OpenModel(model protocol.ModelHashes) (_ *aggregate.Version, closeFiles func(), _ error) {
	hashes := listHashes(&model)
	files, err := parallel.Map(context.Background(), hashes, len(hashes),
		func(_ context.Context, hash protocol.Hash) (*vfs.Reader, error) { return s.OpenFile(hash) })
	closeFiles = func() {
		for _, file := range files {
			if file != nil {
				_ = file.Close() // Nothing was written.
			}
		}
	}
	if err != nil {
		closeFiles()
		return nil, nil, err
	}
	return &aggregate.Version{Model: files[0], Quantized: files[1], Optimizer: files[2], Hashes: model}, closeFiles, nil
}
