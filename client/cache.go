package client

import (
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// SignatureCache lets the clients of one process verify each signed checkpoint once. The zero
// value is ready, and it is safe for concurrent use.
type SignatureCache struct {
	mutex   sync.Mutex
	results map[protocol.Hash]func() error
}

// verifyCheckpoint checks the signatures of signed. A nil cache verifies every time.
func (s *SignatureCache) verifyCheckpoint(networkID protocol.Hash, history checkpoint.ValidatorHistory, signed *protocol.SignedCheckpoint) error {
	verify := func() error { return history.VerifyCheckpoint(networkID, signed) }
	if s == nil {
		return verify()
	}
	key := protocol.HashValue([]any{networkID, history, signed})
	s.mutex.Lock()
	getResult, isCached := s.results[key]
	if !isCached {
		if s.results == nil || len(s.results) >= maxCachedSignatures {
			s.results = map[protocol.Hash]func() error{}
		}
		getResult = sync.OnceValue(verify)
		s.results[key] = getResult
	}
	s.mutex.Unlock()
	return getResult()
}
