package blobfiles

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// openRound is the state of a round directory that still receives blobs.
type openRound struct {
	// claims maps a protocol.PublicKey to the only Key that may commit for that unit.
	claims sync.Map

	// renameMutex orders renames before the listing of PruneRound.
	renameMutex sync.Mutex
	isClosed    bool

	// requestCount numbers the calls of syncDirectory.
	requestCount atomic.Uint64
	syncMutex    sync.Mutex
	// syncedCount is the last request that a completed fsync covers.
	syncedCount uint64
	// syncErr is permanent: after a failed fsync, a successful one proves nothing.
	syncErr error
}

// loadRound returns the state of round, reading its claims from disk on the first call.
func (s *Store) loadRound(round uint64) (*openRound, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if round < s.firstOpenRound {
		return nil, newClosedError(round)
	}
	if state := s.openRounds[round]; state != nil {
		return state, nil
	}
	if err := vfs.MakeDirectory(s.fs, s.getRoundPath(round)); err != nil {
		return nil, convertWriteError(err)
	}
	state := &openRound{}
	err := s.visitFiles(round, func(key Key) error {
		state.claims.Store(key.Unit, key)
		return nil
	}, s.removeFile)
	if err != nil {
		return nil, fmt.Errorf("load blobs of round %d: %w", round, err)
	}
	s.openRounds[round] = state
	return state, nil
}

// closeRounds closes lastRound and all earlier rounds.
func (s *Store) closeRounds(lastRound uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstOpenRound = max(s.firstOpenRound, lastRound+1)
	for round, state := range s.openRounds {
		if round <= lastRound {
			state.renameMutex.Lock()
			state.isClosed = true
			state.renameMutex.Unlock()
			delete(s.openRounds, round)
		}
	}
}

func newClosedError(round uint64) error {
	return protocol.Errorf(protocol.CodeRoundClosed, "round %d is closed", round)
}

// CheckClaim reports whether key was committed before. It returns an error with code
// protocol.CodeDuplicateUpdate if another key of the same round and unit was.
func (s *Store) CheckClaim(key Key) (isClaimed bool, err error) {
	state, err := s.loadRound(key.Round)
	if err != nil {
		return false, err
	}
	claim, isClaimed := state.claims.Load(key.Unit)
	if isClaimed && claim != key {
		return false, newDuplicateError(claim.(Key))
	}
	return isClaimed, nil
}

func newDuplicateError(claim Key) error {
	return protocol.Errorf(protocol.CodeDuplicateUpdate, "unit %s already submitted blob %s with loss %s in round %d",
		claim.Unit, claim.Blob, claim.Loss, claim.Round)
}

// SyncRound makes the names of the blobs of an open round durable. A process that was
// killed may have renamed a blob without doing so.
func (s *Store) SyncRound(round uint64) error {
	state, err := s.loadRound(round)
	if err != nil {
		return err
	}
	return convertWriteError(state.syncDirectory(s.fs, s.getRoundPath(round)))
}

// claimAndRename gives the fsynced file at partialPath its final name.
func (r *openRound) claimAndRename(fs vfs.FS, key Key, partialPath, blobPath string) error {
	r.renameMutex.Lock()
	defer r.renameMutex.Unlock()
	if r.isClosed {
		return newClosedError(key.Round)
	}
	if claim, _ := r.claims.LoadOrStore(key.Unit, key); claim != key {
		return newDuplicateError(claim.(Key))
	}
	return fs.Rename(partialPath, blobPath)
}

// syncDirectory returns after an fsync of path that started after the call. Callers that
// wait for the same fsync share the next one.
func (r *openRound) syncDirectory(fs vfs.FS, path string) error {
	requestNumber := r.requestCount.Add(1)
	r.syncMutex.Lock()
	defer r.syncMutex.Unlock()
	if r.syncErr != nil || r.syncedCount >= requestNumber {
		return r.syncErr
	}
	coveredCount := r.requestCount.Load()
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := directory.Sync(); err != nil {
		r.syncErr = fmt.Errorf("fsync directory %s: %w", path, err)
		return r.syncErr
	}
	r.syncedCount = coveredCount
	return nil
}
