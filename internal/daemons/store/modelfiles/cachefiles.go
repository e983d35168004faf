package modelfiles

import (
	"io"

	"github.com/ciderlane/fedledger/internal/platform/checksums"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// CacheFile holds content that the store can compute again. It is a draft that is never synced or
// committed, so no later process reads what a crash has left of it. It is safe for concurrent use.
type CacheFile struct {
	store  *Store
	path   string
	size   int64
	blocks checksums.Blocks
}

// WriteCacheFile fails like CreateDraft. The caller removes the result.
func (s *Store) WriteCacheFile(content []byte) (*CacheFile, error) {
	draft, err := s.CreateDraft(len(content))
	if err != nil {
		return nil, err
	}
	file := &CacheFile{store: s, path: draft.path, size: int64(len(content))}
	file.blocks.AddData(content)
	if _, err := draft.WriteAt(content, 0); err != nil {
		draft.Discard()
		return nil, err
	}
	_ = draft.Close() // The checksums reveal a write that was lost.
	return file, nil
}

// Open returns a reader, which the caller closes. A read of any byte that differs from the written one fails.
func (f *CacheFile) Open() (*vfs.Reader, error) {
	file, err := f.store.cacheFiles.Open(f.path)
	if err == nil {
		unchecked := io.NewSectionReader(file.SectionReader, 0, f.size)
		checked := &checksums.Reader{File: unchecked, Checksums: f.blocks, Name: f.path}
		file.SectionReader = io.NewSectionReader(checked, 0, f.size)
	}
	return file, err
}

// Remove frees the disk space once the readers are closed. Their reads may fail before that.
func (f *CacheFile) Remove() {
	_ = f.store.fs.Remove(f.path) // The next Open of the store removes what is left.
}
