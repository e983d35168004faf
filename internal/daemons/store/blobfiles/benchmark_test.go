package blobfiles

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// countDiskRequests returns the completed writes and flushes of the physical disks.
func countDiskRequests(b *testing.B) (count int) {
	for _, device := range testutil.RequireValue(filepath.Glob("/sys/block/*/device")) {
		var ignored, writeCount, flushCount int
		_, err := fmt.Sscan(string(testutil.RequireValue(os.ReadFile(filepath.Dir(device)+"/stat"))),
			&ignored, &ignored, &ignored, &ignored, &writeCount, &ignored, &ignored, &ignored, &ignored, &ignored, &ignored,
			&ignored, &ignored, &ignored, &ignored, &flushCount)
		testutil.RequireNoError(b, err)
		count += writeCount + flushCount
	}
	return count
}

// runWriters calls write b.N times, from 64 goroutines, at most once per interval.
func runWriters(b *testing.B, size int, interval time.Duration, write func(index int64) error) {
	b.SetBytes(int64(size))
	startTime, startCount := time.Now(), countDiskRequests(b)
	var lastIndex atomic.Int64
	var writers sync.WaitGroup
	for range 64 {
		writers.Go(func() {
			for index := lastIndex.Add(1); index <= int64(b.N); index = lastIndex.Add(1) {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * interval)))
				if err := write(index); err != nil {
					b.Error(err)
				}
			}
		})
	}
	writers.Wait()
	b.ReportMetric(float64(countDiskRequests(b)-startCount)/time.Since(startTime).Seconds(), "requests/s")
}

// BenchmarkPut compares durable writes to the temporary directory, at 1,000 Mbit/s and without a
// limit, with one synced file per blob. The request rate includes other processes.
func BenchmarkPut(b *testing.B) {
	for _, size := range []int{254 << 10, 2 << 20} {
		for _, interval := range []time.Duration{time.Duration(size) * time.Second / 125e6, 0} {
			data := make([]byte, size)
			b.Run(fmt.Sprintf("size=%d/interval=%s/packs", size, interval), func(b *testing.B) {
				store := testutil.RequireValue(Open(Options{FS: vfs.Default, Directory: b.TempDir()}))
				runWriters(b, size, interval, func(index int64) error {
					return store.Put(b.Context(), Key{Unit: protocol.PublicKey(protocol.HashValue(index))}, data)
				})
			})
			b.Run(fmt.Sprintf("size=%d/interval=%s/files", size, interval), func(b *testing.B) {
				directory := b.TempDir()
				runWriters(b, size, interval, func(index int64) error {
					return vfs.WriteFileAtomic(vfs.Default, fmt.Sprint(directory, "/", index), data)
				})
			})
		}
	}
}
