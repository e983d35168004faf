// Package testhistory builds finished rounds with real blobs and models, forges them with the
// keys of five validators, and serves them to readers. Its functions panic on invalid input.
//
// A History is safe for concurrent use through its methods; its fields are not.
package testhistory

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// History is a ledger with its content.
type History struct {
	*testchain.Ledger
	// Summaries holds every summary of the default task by index.
	Summaries []protocol.Summary

	mutex sync.RWMutex
	// summarizedCount is the number of Results whose summaries are in Summaries.
	summarizedCount int
	// content holds the blobs and model files by URL path.
	content map[string][]byte
	// blobTasks holds the task of each blob by URL path.
	blobTasks map[string]protocol.TaskName
	// versions holds every model version by the hash of its model file.
	versions map[protocol.Hash]*aggregate.Files
}

// New returns a history in which round 1 is open on a model of zeros. By default, 8 of 12
// units are sampled.
func New(options testchain.Options) *History {
	if options.Config == nil {
		options.UnitCount, options.Config = 12, testchain.NewConfig(8)
	}
	h := &History{content: map[string][]byte{}, blobTasks: map[string]protocol.TaskName{},
		versions: map[protocol.Hash]*aggregate.Files{}}
	options.Model = h.AddZeroModel(&options.Config.Schema)
	h.Ledger = testchain.NewLedger(testchain.NewFixture(options))
	h.AppendNext()
	return h
}

// AddZeroModel serves the model of zeros under schema, and returns its hashes.
func (h *History) AddZeroModel(schema *protocol.Schema) protocol.ModelHashes {
	return h.addVersion(testutil.RequireValue(aggregate.NewInitialFiles(schema, tensor.NewModel(schema).Encode())))
}

func (h *History) addVersion(files *aggregate.Files) protocol.ModelHashes {
	h.versions[files.Hashes.Model] = files
	for _, data := range [][]byte{files.Model, files.Quantized, files.Optimizer} {
		h.content[httpapi.FormatModelPath(protocol.HashBytes(data))] = data
	}
	return files.Hashes
}

// Round describes a round to append. The zero value is an honest round in which every sampled
// unit reports.
type Round struct {
	// UpdateCount limits the number of updates, if it is positive.
	UpdateCount int
	// IsEmpty leaves the round without updates.
	IsEmpty bool
	// UpdatesPerBlock is 3 by default.
	UpdatesPerBlock int
	// Score is the score of every update.
	Score protocol.Score
	// Proposals commit before the updates.
	Proposals []protocol.Action
	// DelayedTasks get no model certificate, and are overdue afterwards if another task is active.
	DelayedTasks []protocol.TaskName
	// EditedTask is the one to which EditBlob, EditNorms and EditModel apply.
	EditedTask protocol.TaskName
	// EditBlob changes the blob of a unit before it is signed. position counts the updates.
	EditBlob func(position int, unit protocol.PublicKey, blob []byte)
	// EditNorms changes the norms that the holders attest.
	EditNorms func(position int, squaredNorms []uint64)
	// EditModel changes the hashes that the depots certify.
	EditModel func(hashes *protocol.ModelHashes)
	// IsAbandoned abandons the round of the default task after its updates.
	IsAbandoned bool
	// PublicationDelay is the time from the cutoff to the model certificate. A long one skips
	// round numbers.
	PublicationDelay protocol.Milliseconds
}

// AppendRounds appends count honest rounds.
func (h *History) AppendRounds(count int) {
	for range count {
		h.AppendRound(Round{})
	}
}

// AppendRound finishes the open round of every task, opens the next, and returns the first new summary of the default
// task, which is zero while that is overdue.
func (h *History) AppendRound(round Round) protocol.Summary {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, action := range round.Proposals {
		h.AppendNext(h.SignProposal(action))
	}
	current := h.Chain.GetSnapshot().State.Round
	for _, task := range h.ListTasks(protocol.PhaseOpen) {
		h.appendUpdates(task, &round)
	}
	if round.IsAbandoned {
		h.AppendNext(h.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: h.GetView().State.Round.Number}}))
	}
	isFinished := func() bool { return h.Chain.GetSnapshot().State.Round.Number > current.Number }
	if !isFinished() {
		h.AppendCutoff()
	}
	var certificates []protocol.Entry
	for _, task := range h.ListTasks(protocol.PhaseAggregating) {
		if !isFinished() && !slices.Contains(round.DelayedTasks, task.Task) {
			certificates = append(certificates, task.CertifyModel(h.computeModel(task.GetView(), &round)))
		}
	}
	if !isFinished() {
		h.Append(current.Deadline.Add(round.PublicationDelay+1), certificates...)
	}
	if deadline, hasDeadline := h.Chain.GetSnapshot().GetAggregationDeadline(); hasDeadline {
		h.Append(deadline)
	} else if !isFinished() { // No other task could use the next round, so the delayed ones cannot be overdue.
		for !isFinished() {
			task := h.ListTasks(protocol.PhaseAggregating)[0]
			h.AppendNext(task.CertifyModel(h.computeModel(task.GetView(), &round)))
		}
	}
	for _, result := range h.Results[h.summarizedCount:] { // An earlier abandonment may have ended a round too.
		h.Summaries = append(h.Summaries, result.Summaries...)
	}
	h.summarizedCount = len(h.Results)
	return append(slices.Clip(h.Results[len(h.Results)-1].Summaries), protocol.Summary{})[0]
}

func (h *History) computeModel(view *chain.Snapshot, round *Round) protocol.ModelHashes {
	manifest, schema := view.Manifest, &view.Config.Schema
	sum, base := aggregate.NewSum(schema), *h.versions[manifest.BaseModel.Model]
	base.Hashes = manifest.BaseModel
	for _, included := range manifest.ListIncludedUpdates() {
		blob := h.content[httpapi.FormatBlobPath(manifest.Round, included.Unit)]
		summand := view.Config.ComputeSummand(manifest.Round, base.Hashes.Model, &included)
		if err := sum.AddBlobs(summand, blob); err != nil {
			panic(err)
		}
	}
	hashes := h.addVersion(testutil.RequireValue(aggregate.ComputeNextModel(view.Config, manifest.Round, &base, sum,
		manifest.ListIncludedUpdates())))
	if round.EditModel != nil && manifest.Task == round.EditedTask {
		round.EditModel(&hashes)
	}
	return hashes
}

func (h *History) appendUpdates(task *testchain.Ledger, round *Round) {
	snapshot := task.GetView()
	schema, roundNumber, keys := &snapshot.Config.Schema, snapshot.State.Round.Number, task.ListSampledKeys()
	if round.UpdateCount > 0 || round.IsEmpty {
		keys = keys[:min(len(keys), round.UpdateCount)]
	}
	entries := make([]protocol.Entry, len(keys))
	for position, key := range keys {
		blob := generateBlob(schema, protocol.HashValue([]any{roundNumber, key.GetPublicKey()}))
		if round.EditBlob != nil && task.Task == round.EditedTask {
			round.EditBlob(position, key.GetPublicKey(), blob)
		}
		squaredNorms := testutil.RequireValue(update.ComputeSquaredNorms(schema, blob))
		if round.EditNorms != nil && task.Task == round.EditedTask {
			round.EditNorms(position, squaredNorms)
		}
		path := httpapi.FormatBlobPath(roundNumber, key.GetPublicKey())
		h.content[path], h.blobTasks[path] = blob, task.Task
		entries[position] = task.CertifyUpdate(key, protocol.HashBytes(blob), squaredNorms,
			selectHolders(snapshot.GetCommittee(), position))
		if count := len(snapshot.Config.Parameters.Metrics); count > 0 { // They are those of testchain.NewMetricSpecs.
			random := rand.New(rand.NewPCG(roundNumber, uint64(position)))
			entries[position] = h.AddMetrics(entries[position], testchain.DrawMetricValues(random, count))
		}
		if maxCount := snapshot.Config.Parameters.MaxExampleCount; maxCount > 0 {
			counts := []uint32{maxCount / 3, 0, math.MaxUint32, 1, maxCount - 1}
			entries[position].Update.Envelope.Envelope.ExampleCount = counts[(position+int(roundNumber))%len(counts)]
			h.RenewSignatures(&entries[position])
		}
		if round.Score != protocol.ScoreAbsent {
			entries[position] = h.AddScore(entries[position], round.Score)
		}
	}
	for batch := range slices.Chunk(entries, cmp.Or(round.UpdatesPerBlock, 3)) {
		h.AppendNext(batch...)
	}
}

// generateBlob returns random values of 0 to 63 steps, which are in bound for up to two million
// parameters and agree with each other.
func generateBlob(schema *protocol.Schema, seed protocol.Hash) []byte {
	blob := make([]byte, schema.GetBlobSize())
	_, _ = rand.NewChaCha8(seed).Read(blob) // It never fails.
	for _, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
		for index := range chunk.GetCodes() {
			chunk.GetCodes()[index] &= 63
		}
		chunk.SetMultiplier(1)
	}
	return blob
}

// ForgeBlock edits the block at height, and then relinks and signs all blocks from there with
// five validator keys. The state hashes stay those of the honest history.
func (h *History) ForgeBlock(height uint64, edit func(*protocol.Block)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	block := &h.Blocks[height].Block
	edit(block)
	block.Header.EntryCount, block.Header.EntriesRoot = uint32(len(block.Entries)), checkpoint.NewEntryTree(block.Entries).GetCheckpoint().Root
	for ; height < uint64(len(h.Blocks)); height++ {
		committed := h.Blocks[height]
		header, vote := &committed.Block.Header, &committed.Certificate.Vote
		header.Parent = h.Blocks[height-1].Block.Header.ComputeHash()
		vote.Block = header.ComputeHash()
		committed.Certificate.Signatures = testchain.SignMessage(h.ValidatorKeys, h.GetFirstQuorum(), vote.BuildMessage(h.Network.ID))
		snapshot := *h.Results[height].Snapshot
		snapshot.Header, snapshot.BlockHash = *header, vote.Block
		h.Results[height].Snapshot = &snapshot
	}
	h.rebuildLog(func(uint64, *protocol.Hash) {})
}

// ForgeLeaf replaces the leaf at height in the signed log, and leaves the blocks unchanged.
func (h *History) ForgeLeaf(height uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.rebuildLog(func(leafHeight uint64, leaf *protocol.Hash) {
		if leafHeight == height {
			leaf[0] ^= 1
		}
	})
}

func (h *History) rebuildLog(editLeaf func(height uint64, leaf *protocol.Hash)) {
	h.Log = checkpoint.MemoryLog{}
	for height, committed := range h.Blocks {
		leaf := committed.Block.Header.ComputeHash()
		editLeaf(uint64(height), &leaf)
		h.Log.Append(leaf)
	}
}
