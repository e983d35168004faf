package blobfiles

import (
	"maps"

	"github.com/ciderlane/fedledger/protocol"
)

// CheckClaim reports whether Put accepted key before. It returns an error with code
// protocol.CodeDuplicateUpdate if it accepted another key of the same round and unit.
func (s *Store) CheckClaim(key Key) (isClaimed bool, err error) {
	if err := s.loadClaims(key.Round); err != nil {
		return false, err
	}
	return s.accessClaim(key, false)
}

// loadClaims reads the claims of an open round from the disk, once.
func (s *Store) loadClaims(round uint64) error {
	isNeeded := func() bool { return round >= s.firstOpenRound && s.claims[round] == nil }
	s.mutex.Lock()
	shouldLoad := isNeeded()
	s.mutex.Unlock()
	if !shouldLoad {
		return nil
	}
	keys, err := s.listReadableBlobs(round)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && isNeeded() {
		s.claims[round] = map[protocol.PublicKey]Key{}
		for _, key := range keys {
			s.claims[round][key.Unit] = key
		}
	}
	return err
}

// accessClaim is CheckClaim for loaded claims. If shouldClaim, key becomes the claim of a unit that has none.
func (s *Store) accessClaim(key Key, shouldClaim bool) (isClaimed bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key.Round < s.firstOpenRound {
		return false, protocol.Errorf(protocol.CodeRoundClosed, "round %d is closed", key.Round)
	}
	claim, isClaimed := s.claims[key.Round][key.Unit]
	if isClaimed && claim != key {
		return false, protocol.Errorf(protocol.CodeDuplicateUpdate, "unit %s already submitted blob %s with loss %s in round %d",
			claim.Unit, claim.Blob, claim.Loss, claim.Round)
	}
	if shouldClaim {
		s.claims[key.Round][key.Unit] = key
	}
	return isClaimed, nil
}

// closeRounds closes lastRound and all earlier rounds. It returns after the batch in progress.
func (s *Store) closeRounds(lastRound uint64) {
	s.mutex.Lock()
	s.firstOpenRound = max(s.firstOpenRound, lastRound+1)
	maps.DeleteFunc(s.claims, func(round uint64, _ map[protocol.PublicKey]Key) bool { return round <= lastRound })
	s.mutex.Unlock()
	s.lockWrites()()
}
