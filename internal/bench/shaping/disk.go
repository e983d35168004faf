package shaping

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// DiskLimits describes a device behind a page cache. A zero field is no limit.
type DiskLimits struct {
	BytesPerSecond, RequestsPerSecond float64
	SyncLatency                       time.Duration
}

// Disk times and delays each fsync of a filesystem. Reads and writes reach only the page cache, and are free.
//
// An fsync costs the file's unsynced bytes, one request per maxDiskRequestSize of them, one request
// for the flush, and SyncLatency. Concurrent calls share the rates, so a small one overtakes a large one.
type Disk struct {
	vfs.FS
	bytes, requests *rate.Limiter
	syncLatency     time.Duration

	mutex sync.Mutex
	// syncDuration is the time up to changeTime in which syncCount was positive.
	syncCount    int
	syncDuration time.Duration
	changeTime   time.Time
}

// NewDisk returns inner under limits.
func NewDisk(inner vfs.FS, limits DiskLimits) *Disk {
	newLimiter := func(perSecond float64, minBurst int) *rate.Limiter {
		return rate.NewLimiter(cmp.Or(rate.Limit(perSecond), rate.Inf), max(minBurst, int(perSecond*diskBurstDuration.Seconds())))
	}
	return &Disk{
		FS: inner, syncLatency: limits.SyncLatency,
		bytes: newLimiter(limits.BytesPerSecond, diskChunkSize), requests: newLimiter(limits.RequestsPerSecond, 1),
	}
}

// GetSyncDuration returns the total time with at least one fsync in progress.
func (d *Disk) GetSyncDuration() time.Duration { return d.changeSyncCount(0) }

func (d *Disk) changeSyncCount(change int) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if d.syncCount > 0 {
		d.syncDuration += now.Sub(d.changeTime)
	}
	d.syncCount, d.changeTime = d.syncCount+change, now
	return d.syncDuration
}

func (d *Disk) waitForFlush(size int64) {
	for offset := int64(0); offset < size; offset += diskChunkSize {
		if offset%maxDiskRequestSize == 0 {
			time.Sleep(d.requests.Reserve().Delay())
		}
		time.Sleep(d.bytes.ReserveN(time.Now(), int(min(size-offset, diskChunkSize))).Delay())
	}
	time.Sleep(d.requests.Reserve().Delay() + d.syncLatency)
}

func (d *Disk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &delayedFile{File: file, disk: d}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category pebblevfs.DiskWriteCategory, options ...pebblevfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(path, category, options...))
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldPath, newPath string, category pebblevfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.ReuseForWrite(oldPath, newPath, category))
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) { return d.wrapFile(d.FS.OpenDir(path)) }

type delayedFile struct {
	vfs.File
	disk         *Disk
	unsyncedSize atomic.Int64
}

func (f *delayedFile) Write(data []byte) (int, error) {
	f.unsyncedSize.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *delayedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedSize.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *delayedFile) Sync() error { return f.runSync(f.File.Sync) }

func (f *delayedFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *delayedFile) runSync(syncFile func() error) error {
	f.disk.changeSyncCount(1)
	defer f.disk.changeSyncCount(-1)
	f.disk.waitForFlush(f.unsyncedSize.Swap(0))
	return syncFile()
}
