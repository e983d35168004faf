package mockstore

import (
	"maps"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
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
		if squaredNorms, err = update.ComputeSquaredNorms(&snapshot.SelectTask(envelope.Envelope.Task).Config.Schema, blob); err != nil {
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
			ledger.AppendCutoff()
			var certificates []protocol.Entry
			for _, task := range ledger.ListTasks(protocol.PhaseAggregating) {
				snapshot := task.GetView()
				manifest, schema := snapshot.Manifest, &snapshot.Config.Schema
				sum, updates := aggregate.NewSum(schema), manifest.ListIncludedUpdates()
				for _, included := range updates {
					summand := snapshot.Config.ComputeSummand(manifest.Round, manifest.BaseModel.Model, &included)
					requireSuccess(sum.AddBlobs(summand, h.content[included.Blob]))
				}
				base := h.getFiles(snapshot.State.Round.BaseModel)
				h.installFiles(testutil.RequireValue(aggregate.ComputeNextModel(snapshot.Config, manifest.Round, base, sum, updates)))
				certificates = append(certificates, task.CertifyModel(h.files.Hashes))
			}
			if len(certificates) > 0 {
				h.files = h.getFiles(ledger.AppendNext(certificates...).Snapshot.State.Round.BaseModel)
			}
		}
	})
}

func (h *History) getFiles(model protocol.ModelHashes) *aggregate.Files {
	return &aggregate.Files{
		Hashes: model, Model: h.content[model.Model], Quantized: h.content[model.Quantized], Optimizer: h.content[model.Optimizer],
	}
}

// AddTask commits the task with name, whose model is that of the genesis with initialWeight in its first element.
// change, unless nil, modifies an action with the configuration of the genesis.
func (h *History) AddTask(name protocol.TaskName, initialWeight float32, change func(*protocol.AddTask)) {
	h.Modify(func(ledger *testchain.Ledger) {
		genesis := &h.Network.Genesis
		action := protocol.AddTask{Config: genesis.Config}
		if change != nil {
			change(&action)
		}
		model := testutil.RequireValue(tensor.Parse(h.content[genesis.Model.Model])).Clone()
		model.Tensors[0].Floats[0], model.FrozenBase = initialWeight, protocol.Hash{}
		defaultFiles := h.files
		h.installFiles(testutil.RequireValue(aggregate.NewInitialFiles(&action.Config.Schema, model.Encode())))
		action.Model, h.files = h.files.Hashes, defaultFiles
		ledger.AppendNext(ledger.SignAddTask(name, action))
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
