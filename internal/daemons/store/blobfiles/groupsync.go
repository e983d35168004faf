package blobfiles

import (
	"sync"
	"sync/atomic"
)

// groupSync shares the fsyncs of one file or directory between concurrent writers.
type groupSync struct {
	// requestCount numbers the calls of waitForSync.
	requestCount atomic.Uint64

	mutex sync.Mutex
	// syncedCount is the last request that a completed fsync covers.
	syncedCount uint64
	// err is permanent: after a failed fsync, a successful one proves nothing.
	err error
}

// waitForSync returns after an fsync that started after the call, which is either its own
// call of fsync or that of another writer.
func (g *groupSync) waitForSync(fsync func() error) error {
	requestNumber := g.requestCount.Add(1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.err == nil && g.syncedCount < requestNumber {
		g.syncedCount = g.requestCount.Load()
		g.err = fsync()
	}
	return g.err
}

func (g *groupSync) hasFailed() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.err != nil
}
