package modelfiles

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// PrepareFiles writes the likely arguments of PutFile in advance, so that PutFile only renames them.
// They are not readable until then, and the next call overwrites them. After a failure, or if ctx
// ends, PutFile writes the remaining ones itself.
func (s *Store) PrepareFiles(ctx context.Context, contents map[protocol.Hash][]byte) {
	defer s.lockPreparation()()
	s.mutex.Lock()
	clear(s.preparedPaths)
	for hash := range contents {
		s.preparedPaths[hash] = ""
	}
	s.mutex.Unlock()
	fileIndex := 0
	for hash, data := range contents {
		path := s.fs.PathJoin(s.directory, fmt.Sprint("prepared-", fileIndex))
		if ctx.Err() != nil || s.CheckSpace(len(data)) != nil || s.writeFile(path, data) != nil {
			return
		}
		s.mutex.Lock()
		s.preparedPaths[hash] = path
		s.mutex.Unlock()
		fileIndex++
	}
}

func (s *Store) lockPreparation() (unlock func()) {
	s.preparationLock <- struct{}{}
	return func() { <-s.preparationLock }
}

// renamePreparedFile reports whether it gave a prepared file its final name. It waits for a
// preparation in progress only if that includes hash.
func (s *Store) renamePreparedFile(hash protocol.Hash) bool {
	s.mutex.Lock()
	_, isListed := s.preparedPaths[hash]
	s.mutex.Unlock()
	if !isListed {
		return false
	}
	defer s.lockPreparation()()
	s.mutex.Lock()
	path := s.preparedPaths[hash]
	delete(s.preparedPaths, hash)
	s.mutex.Unlock()
	return path != "" && s.fs.Rename(path, s.getPath(hash)) == nil
}
