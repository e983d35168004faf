package mockstore

import (
	"maps"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// History is a ledger with its blobs and models.
type History struct {
	*testchain.Fixture
	changed notify.Signal
	// segmentUploads maps the hash of a blob to its *segmentUpload.
	segmentUploads sync.Map

	mutex  sync.Mutex
	ledger *testchain.Ledger
	files  *aggregate.Files
	// content holds blobs and model files by hash.
	content map[protocol.Hash][]byte
	// heights holds the height of each committed update, which is the first entry of its block.
	heights map[updateKey]uint64
}

type updateKey struct {
	round uint64
	unit  protocol.PublicKey
}

func newHistory(fixture *testchain.Fixture, files *aggregate.Files) *History {
	h := &History{Fixture: fixture, ledger: testchain.NewLedger(fixture), content: map[protocol.Hash][]byte{}, heights: map[updateKey]uint64{}}
	h.installFiles(files)
	return h
}

func (h *History) installFiles(files *aggregate.Files) {
	h.files = files
	h.content[files.Hashes.Model], h.content[files.Hashes.Quantized], h.content[files.Hashes.Optimizer] = files.Model, files.Quantized, files.Optimizer
}

// Modify runs change with exclusive access to the ledger, and then wakes the long polls.
func (h *History) Modify(change func(*testchain.Ledger)) {
	defer h.changed.Broadcast()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change(h.ledger)
}

// GetHead returns the latest head.
func (h *History) GetHead() *protocol.Head {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ledger.GetHead(uint64(len(h.ledger.Blocks)))
}

// GetContent returns the blob or model file with hash, or nil.
func (h *History) GetContent(hash protocol.Hash) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.content[hash]
}

// AppendEntries commits a block one millisecond after the last one.
func (h *History) AppendEntries(entries ...protocol.Entry) {
	h.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(entries...) })
}

// CommitUpdate commits blob under envelope, unless the chain refuses it.
func (h *History) CommitUpdate(envelope protocol.SignedEnvelope, blob []byte) (err error) {
	h.Modify(func(ledger *testchain.Ledger) {
		snapshot := ledger.Chain.GetSnapshot()
		var squaredNorms []uint64
		if squaredNorms, err = update.ComputeSquaredNorms(&snapshot.Config.Schema, blob); err != nil {
			return
		}
		entry := ledger.CertifyEnvelope(envelope, squaredNorms, testchain.FirstQuorum)
		if err = ledger.Chain.CheckEntry(&entry, snapshot.Header.Time+1); err == nil {
			h.content[envelope.Envelope.Blob] = blob
			h.heights[updateKey{envelope.Envelope.Round, envelope.Envelope.Unit}] = ledger.AppendNext(entry).Block.Header.Height
		}
	})
	return err
}

// FinishRounds closes and aggregates count rounds.
func (h *History) FinishRounds(count int) {
	h.Modify(func(ledger *testchain.Ledger) {
		for range count {
			snapshot := ledger.AppendCutoff().Snapshot
			if snapshot.Manifest == nil {
				continue
			}
			sum, updates := aggregate.NewSum(&snapshot.Config.Schema), snapshot.Manifest.ListIncludedUpdates()
			for _, included := range updates {
				requireSuccess(sum.AddBlobs(snapshot.Config.Schema.SelectSlice(snapshot.Manifest.Round, snapshot.Manifest.BaseModel.Model, included.Unit), h.content[included.Blob]))
			}
			h.installFiles(testutil.RequireValue(aggregate.ComputeNextModel(snapshot.Config, snapshot.Manifest.Round, h.files, sum, updates)))
			ledger.AppendNext(ledger.CertifyModel(h.files.Hashes))
			if base := ledger.Chain.GetSnapshot().State.Round.BaseModel; base != h.files.Hashes { // Training has returned.
				h.files = &aggregate.Files{Hashes: base, Model: h.content[base.Model], Quantized: h.content[base.Quantized], Optimizer: h.content[base.Optimizer]}
			}
		}
	})
}

// Fork returns a history with the blocks up to height, which the same keys can then continue.
func (h *History) Fork(height uint64) *History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	fork := newHistory(h.Fixture, h.files)
	fork.content = maps.Clone(h.content)
	fork.ledger.CopyKeys(h.ledger)
	for _, block := range h.ledger.Blocks[1 : height+1] {
		fork.ledger.Append(block.Block.Header.Time, block.Block.Entries...)
	}
	return fork
}
