package server

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/ciderlane/fedledger/protocol"
)

// chainCache holds the segment chains of the latest model files. The zero value is ready.
type chainCache struct {
	// computeMutex limits the hashing for uncached files to one core. A cache hit takes no lock.
	computeMutex sync.Mutex
	chains       [maxCachedChains]atomic.Pointer[protocol.SegmentChain]
	nextIndex    int
}

func (c *chainCache) findChain(hash protocol.Hash) *protocol.SegmentChain {
	for index := range c.chains {
		if chain := c.chains[index].Load(); chain != nil && chain.GetHash() == hash {
			return chain
		}
	}
	return nil
}

// getChain returns the chain of the file with hash, which has size bytes.
func (c *chainCache) getChain(hash protocol.Hash, file io.ReaderAt, size int) (protocol.SegmentChain, error) {
	if chain := c.findChain(hash); chain != nil {
		return *chain, nil
	}
	c.computeMutex.Lock()
	defer c.computeMutex.Unlock()
	if chain := c.findChain(hash); chain != nil {
		return *chain, nil
	}
	chain, err := protocol.ComputeSegmentChain(file, size)
	if err == nil {
		c.chains[c.nextIndex].Store(&chain)
		c.nextIndex = (c.nextIndex + 1) % len(c.chains)
	}
	return chain, err
}
