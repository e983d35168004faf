package blobfiles

import (
	"errors"
	"io/fs"
	"maps"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// corruptionSet holds the keys whose last read failed for a reason other than absence or a lack of resources.
type corruptionSet struct {
	mutex sync.Mutex
	keys  map[Key]bool
}

// recordResult takes the result of a complete read or of a write of key.
func (c *corruptionSet) recordResult(key Key, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		delete(c.keys, key)
	} else if !vfs.IsResourceError(err) && len(c.keys) < maxCorruptKeys {
		c.keys[key] = true
	}
}

func (c *corruptionSet) removeRound(round uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.keys, func(key Key, _ bool) bool { return key.Round == round })
}

// IsCorrupt reports whether the last read of key found the replica corrupt or unreadable. Has and
// ListBlobs still include such a replica, because the error may be transient.
func (s *Store) IsCorrupt(key Key) bool {
	s.corruptions.mutex.Lock()
	defer s.corruptions.mutex.Unlock()
	return s.corruptions.keys[key]
}
