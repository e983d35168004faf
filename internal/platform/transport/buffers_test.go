package transport

import (
	"slices"
	"testing"
)

func TestBufferTableEvictsUnsharedBuffersOfTheLargestAddressBucket(t *testing.T) {
	var table bufferTable
	var honestBucket, floodBucket addressBucket
	addHolder := func(identity *byte, bucket *addressBucket) (*serverConnection, *trackedBuffer, []*serverConnection) {
		holder := &serverConnection{}
		buffer, victims := table.addHolder(holder, &trackedBuffer{identity: identity, size: maxTrackedBytes / 4, addressBucket: bucket})
		return holder, buffer, victims
	}
	addHolder(nil, &honestBucket)
	sharedIdentity := new(byte)
	for range 10 {
		if _, _, victims := addHolder(sharedIdentity, &floodBucket); len(victims) > 0 {
			t.Fatalf("a shared buffer evicted %d connections, expected 0", len(victims))
		}
	}
	oldest, oldestBuffer, _ := addHolder(nil, &floodBucket)
	addHolder(nil, &floodBucket)
	newest, newestBuffer, victims := addHolder(nil, &floodBucket)
	if !slices.Equal(victims, []*serverConnection{oldest}) {
		t.Fatalf("victims are %v, expected only the oldest unshared connection %p of the flood", victims, oldest)
	}
	table.removeHolder(oldest, oldestBuffer)
	table.removeHolder(newest, newestBuffer)
	if expected := maxTrackedBytes / 4 * 3; table.size != expected {
		t.Fatalf("table counts %d bytes, expected %d", table.size, expected)
	}
}
