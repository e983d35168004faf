package archive

import (
	"sync"

	"golang.org/x/sync/semaphore"
)

// fileCache keeps the latest decoded files, up to maxCachedBytes but at least minCachedFileCount.
// The zero value is ready, and is safe for concurrent use.
type fileCache struct {
	mutex sync.Mutex
	files map[string]*cachedFile
	// loaded holds the files that have a value, oldest first, and totalSize the sum of their sizes.
	loaded    []loadedFile
	totalSize int
}

// cachedFile is locked during its download, so that concurrent requests share it.
type cachedFile struct {
	lock  *semaphore.Weighted
	value any
}

type loadedFile struct {
	path string
	size int
}

// getFile returns the entry of path, whose value is nil until it is loaded.
func (c *fileCache) getFile(path string) *cachedFile {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files == nil {
		c.files = map[string]*cachedFile{}
	}
	if c.files[path] == nil {
		c.files[path] = &cachedFile{lock: semaphore.NewWeighted(1)}
	}
	return c.files[path]
}

// recordSize counts the loaded file at path, and evicts the oldest ones.
func (c *fileCache) recordSize(path string, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loaded, c.totalSize = append(c.loaded, loadedFile{path, size}), c.totalSize+size
	for c.totalSize > maxCachedBytes && len(c.loaded) > minCachedFileCount {
		delete(c.files, c.loaded[0].path)
		c.loaded, c.totalSize = c.loaded[1:], c.totalSize-c.loaded[0].size
	}
}
