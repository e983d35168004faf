package blobfiles

import (
	"fmt"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// openRound is the state of a round directory that still receives blobs.
type openRound struct {
	// claims maps a protocol.PublicKey to the only Key that may commit for that unit.
	claims sync.Map
	// checksums maps a Key to the checksum of the content whose hash this process verified.
	checksums sync.Map

	directorySyncs groupSync

	// writeMutex orders the appearance of blobs before the listing of PruneRound.
	writeMutex sync.Mutex
	isClosed   bool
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
			state.writeMutex.Lock()
			state.isClosed = true
			state.writeMutex.Unlock()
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

// SyncBlob makes a blob of an open round durable that was stored before a restart. The
// process may have been killed before its last fsync, or that fsync may have failed.
func (s *Store) SyncBlob(key Key, size int) error {
	state, err := s.loadRound(key.Round)
	if err != nil {
		return err
	}
	if size > MaxPackedSize {
		return convertWriteError(s.syncRoundDirectory(state, key.Round))
	}
	data := make([]byte, size)
	if err := s.ReadBlob(key, data); err != nil {
		return err
	}
	return convertWriteError(s.accessPack(key.Round, func(pack *pack) error { return pack.writeBlob(key, data, state.newClaimGuard(key)) }))
}

// writeGuard calls write, which makes a blob readable, or refuses to.
type writeGuard func(write func() error) error

func writeUnguarded(write func() error) error { return write() }

// newClaimGuard returns a guard that admits key only while the round is open, and only if
// the unit has no other key.
func (r *openRound) newClaimGuard(key Key) writeGuard {
	return func(write func() error) error {
		r.writeMutex.Lock()
		defer r.writeMutex.Unlock()
		if r.isClosed {
			return newClosedError(key.Round)
		}
		if claim, _ := r.claims.LoadOrStore(key.Unit, key); claim != key {
			return newDuplicateError(claim.(Key))
		}
		return write()
	}
}

func (s *Store) syncRoundDirectory(state *openRound, round uint64) error {
	// A failure to open is not permanent, so it happens outside the group.
	directory, err := s.fs.OpenDir(s.getRoundPath(round))
	if err != nil {
		return err
	}
	defer directory.Close()
	return state.directorySyncs.waitForSync(directory.Sync)
}
