package shaping

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestConcurrentSyncsShareEachDiskLimit(t *testing.T) {
	const fileCount, fileSize = 20, 1 << 20
	for limits, expected := range map[DiskLimits]time.Duration{
		{}:                         0,
		{BytesPerSecond: fileSize}: fileCount * time.Second,
		// Two data requests and one flush for the file, and one flush for its directory.
		{RequestsPerSecond: 4}:     fileCount * time.Second,
		{SyncLatency: time.Second}: 2 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			disk, startTime := NewDisk(crashfs.New(), limits), time.Now()
			var writers sync.WaitGroup
			for index := range fileCount {
				writers.Go(func() {
					testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, fmt.Sprint("/", index), make([]byte, fileSize)))
				})
			}
			writers.Wait()
			testutil.RequireEqual(t, "time in fsync", disk.GetSyncDuration(), time.Since(startTime))
			if actual := time.Since(startTime); actual > expected || actual < expected*98/100 {
				t.Errorf("the writes under %+v took %v, expected %v", limits, actual, expected)
			}
		})
	}
}
