package blobfiles

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestFastDiskDoesNotEnlargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := writeQueue{lastStartTime: time.Now().Add(-10 * time.Millisecond)}
		queue.recordBatch(10, 20_000_000)
		testutil.RequireEqual(t, "batch size at 2 GB/s", queue.maxBatchBytes, 12_500_000)
	})
}
