package replication

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// emptyLedger has no committed update.
type emptyLedger struct{ Ledger }

func (emptyLedger) FindUpdate(uint64, protocol.PublicKey) *chain.Update { return nil }

// receiveTestBlob returns a complete blob of four segments, of which two are in the temporary file, and its content.
func receiveTestBlob(t *testing.T, onDiskOperation errorfs.InjectorFunc) (*IncomingBlob, []byte) {
	config := testchain.NewConfig(1)
	config.Schema.Tensors[0].Shape = []uint32{100_000}
	content := make([]byte, config.Schema.GetBlobSize())
	testutil.RequireValue(rand.NewChaCha8([32]byte{}).Read(content))
	blobs := testutil.RequireValue(blobfiles.Open(blobfiles.Options{FS: errorfs.Wrap(crashfs.New(), onDiskOperation), Directory: "/blobs"}))
	holder := NewHolder(HolderOptions{Key: testchain.DeriveKey("store", 0), Ledger: emptyLedger{}, Blobs: blobs, FS: crashfs.New(), TemporaryPath: "/segments"})
	holder.frames.memoryCount = maxMemoryFrames - 2
	snapshot := testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: config})).Chain.GetSnapshot()
	round := newRound(snapshot, 0).tasks[protocol.DefaultTask]
	incoming := testutil.RequireValue(holder.OpenIncomingBlob(round, &protocol.Envelope{Blob: protocol.HashBytes(content)}))
	segments := testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(content), len(content)))
	for index := range segments.CountVerified() {
		testutil.RequireValue(incoming.addFrame(index, testutil.RequireValue(segments.BuildFrame(new(frameBuffer), bytes.NewReader(content), index))))
	}
	return incoming, content
}

func TestSegmentsInMemoryAndInTheFileFormTheBlob(t *testing.T) {
	incoming, content := receiveTestBlob(t, func(errorfs.Op) error { return nil })
	receiver, buffer := protocol.NewSegmentChain(incoming.envelope.Blob, len(content)), new(frameBuffer)
	for index := range incoming.CountSegments() {
		testutil.RequireNoError(t, incoming.readFrame(buffer, index))
		_, _, err := receiver.AddFrame(buffer[:protocol.GetFrameSize(len(content), index)])
		testutil.RequireNoError(t, err)
	}
	incoming.writeContent()
	stored := make([]byte, len(content))
	testutil.RequireNoError(t, incoming.holder.options.Blobs.ReadBlob(incoming.getKey(), stored))
	testutil.RequireEqual(t, "hash of the stored blob", protocol.HashBytes(stored), incoming.envelope.Blob)
	expectedNorms := testutil.RequireValue(update.ComputeSquaredNorms(&incoming.round.snapshot.Config.Schema, content))
	testutil.RequireEqual(t, "squared norms", incoming.result.squaredNorms, expectedNorms)
}

func TestCutoffDoesNotFreeTheBuffersOfARunningWrite(t *testing.T) {
	var incoming *IncomingBlob
	var countDuringWrite int
	incoming, _ = receiveTestBlob(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			incoming.round.cancel(errStopping)
			incoming.round.discardFrames()
			countDuringWrite = incoming.holder.frames.memoryCount
		}
		return nil
	})
	incoming.writeContent()
	testutil.RequireEqual(t, "buffers in use during and after the write",
		[]int{countDuringWrite, incoming.holder.frames.memoryCount}, []int{maxMemoryFrames, maxMemoryFrames - 2})
}

func TestPacerIsChargedTheBytesOfAWrite(t *testing.T) {
	incoming, _ := receiveTestBlob(t, func(errorfs.Op) error { return nil })
	write := pendingWrite{job: &Job{incoming: incoming}, endIndex: incoming.CountSegments()}
	writtenSize := len(write.appendMessages(make([]byte, 0, (write.endIndex+1)*MaxMessageSize)))
	if size := write.getSize(); size > writtenSize || size < writtenSize*99/100 {
		t.Errorf("charged size is %d, expected within 1%% of %d", size, writtenSize)
	}
}
