// Package modelsync keeps the models that the ledger needs on this store. It fetches missing
// files from other stores, recomputes a model that none of them serves, and receives the genesis
// model and replacements.
package modelsync

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// PatternModelFile, for http.ServeMux, serves a local model file to a peer without waiting for it.
const (
	PatternModelFile = modelFilePrefix + "{hash}"
	modelFilePrefix  = httpapi.PathPeerPrefix + "models/"
)

// FormatModelFilePath returns the peer path of the model file with hash.
func FormatModelFilePath(hash protocol.Hash) string { return modelFilePrefix + hash.String() }

// Config holds the dependencies of a Syncer.
type Config struct {
	// Key is the depot's store key.
	Key      *protocol.PrivateKey
	Ledger   *localledger.Ledger
	Peers    *peers.Pool
	Models   *modelfiles.Store
	Blobs    *runningsums.BlobSource
	Observer peers.Observer
	// WaitForComputation returns when this store no longer computes the model of task in a round before
	// round, or when ctx ends.
	WaitForComputation func(ctx context.Context, task protocol.TaskName, round uint64)
	Logger             *slog.Logger
}

// Syncer keeps the current and the pending model of each task. It is safe for concurrent use.
type Syncer struct {
	config Config
	// storedModelMutex orders the writers of storedModels.
	storedModelMutex sync.Mutex
	storedModels     localledger.TaskMap[atomic.Pointer[storedModel]]
	stagingCount     atomic.Int32
	// origins maps the hash of a proposal, which f + 1 operators have signed, to its originResult.
	origins sync.Map
	// baseDownloads admits one download of a frozen base, so that tasks with the same base share it.
	baseDownloads *semaphore.Weighted
}

// New returns a syncer that has not started.
func New(config Config) *Syncer {
	return &Syncer{config: config, baseDownloads: semaphore.NewWeighted(1)}
}

// Run follows the ledger until ctx ends, and then returns nil.
func (s *Syncer) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		localledger.RestartForEachTask(ctx, s.config.Ledger, localledger.GetRoundNumber, s.keepBaseModel)
	})
	tasks.Go(func() { localledger.RestartForEachTask(ctx, s.config.Ledger, getPendingModel, s.keepPendingModel) })
	tasks.Go(func() { localledger.RestartOnChange(ctx, s.config.Ledger, getAddedTaskKey, s.keepAddedModels) })
	tasks.Go(func() { localledger.RestartForEachTask(ctx, s.config.Ledger, getFrozenBase, s.keepFrozenBase) })
	tasks.Wait()
	return nil
}

// ModelFile is the trusted hash and size of one file of a model.
type ModelFile struct {
	Hash protocol.Hash
	Size int
	// IsFrozenBase marks a file that many models share.
	IsFrozenBase bool
}

// ListModelFiles returns the files of model, starting with the 8-bit copy that units wait for.
func ListModelFiles(model protocol.ModelHashes, schema *protocol.Schema) []ModelFile {
	modelSize, quantizedSize, _ := aggregate.GetFileSizes(schema)
	return []ModelFile{
		{Hash: model.Quantized, Size: quantizedSize}, {Hash: model.Model, Size: modelSize},
		{Hash: model.Optimizer, Size: aggregate.GetOptimizerSize(schema, model.HasSecondMoments)},
	}
}

// FetchModelFile stores file from a peer. It asks each store once, and stops early when the
// file appears by other means.
func (s *Syncer) FetchModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) error {
	if s.config.Models.HasFile(file.Hash) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer parallel.StartTask(ctx, func(ctx context.Context) {
		_ = s.config.Models.WaitForPresence(ctx, file.Hash, true) // Fails only with ctx.
		cancel()
	})()
	err := s.downloadModelFile(ctx, file, preferredDepots)
	if s.config.Models.HasFile(file.Hash) {
		return nil
	}
	return err
}

// ReplaceModelFile overwrites the local copy of file with a verified one from a peer.
func (s *Syncer) ReplaceModelFile(ctx context.Context, file ModelFile) error {
	return s.downloadModelFile(ctx, file, s.config.Peers.GetCommittee().GetMembers())
}

func (s *Syncer) downloadModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) error {
	remote := &peers.File{
		Path: FormatModelFilePath(file.Hash), Hash: file.Hash, Size: file.Size, Stores: s.config.Peers.ListAllStores(), PreferredDepots: preferredDepots,
	}
	return s.config.Models.WriteFile(file.Hash, file.Size, func(output io.WriterAt) error {
		err := s.config.Peers.DownloadFile(ctx, remote, s.config.Observer, output)
		if remote.Stores = s.config.Peers.ListFormerStores(); err != nil && len(remote.Stores) > 0 {
			return s.config.Peers.DownloadFile(ctx, remote, s.config.Observer, output)
		}
		return err
	})
}

// keepBaseModel keeps the base model of the round of snapshot on disk. If no peer serves it,
// it recomputes the model while it continues to ask.
func (s *Syncer) keepBaseModel(ctx context.Context, snapshot *chain.Snapshot) {
	task, round := snapshot.State.Task, &snapshot.State.Round
	files := ListModelFiles(round.BaseModel, &snapshot.Config.Schema)
	computationContext, cancelWait := context.WithTimeout(ctx, computationTimeout)
	s.config.WaitForComputation(computationContext, task, round.Number)
	cancelWait()
	signers := s.findModelSigners(round)
	for ctx.Err() == nil {
		stopRecomputation := func() {}
		startRecomputation := sync.OnceFunc(func() {
			stopRecomputation = parallel.StartTask(ctx, func(ctx context.Context) {
				// It fails only with ctx.
				_ = hedge.RetryUntilSuccess(ctx, s.config.Logger, "recompute model", func() error {
					return s.recomputeModel(ctx, task, snapshot.State.SummaryCount, round.BaseModel)
				})
			})
		})
		startTime, hasSearchedDisk := time.Now(), false
		err := hedge.RetryUntilSuccess(ctx, s.config.Logger, "fetch the current model", func() error {
			err := s.fetchModelFiles(ctx, files, signers)
			if err != nil && !hasSearchedDisk {
				hasSearchedDisk = s.findStoredModel(ctx, task, snapshot.State.SummaryCount) == nil && s.config.Ledger.GetDB().GetGap() == nil
			}
			if protocol.GetErrorCode(err) == protocol.CodeDiskFull || vfs.IsNoSpaceError(err) {
				startTime = time.Now() // The peers may well serve the model.
			} else if err != nil && time.Since(startTime) >= recomputationDelay {
				startRecomputation()
			}
			return err
		})
		stopRecomputation()
		if err == nil {
			s.recordStoredModel(task, &storedModel{round: max(round.Number, 1) - 1, summaryCount: snapshot.State.SummaryCount, model: round.BaseModel})
		}
		s.waitForLostFile(ctx, files)
	}
}

func getPendingModel(snapshot *chain.Snapshot) protocol.ModelHashes {
	if snapshot.PendingModel == nil {
		return protocol.ModelHashes{}
	}
	return *snapshot.PendingModel
}

// keepPendingModel keeps the target of a rollback or replacement on disk until its round opens.
func (s *Syncer) keepPendingModel(ctx context.Context, snapshot *chain.Snapshot) {
	if snapshot.PendingModel != nil {
		s.keepModelFiles(ctx, ListModelFiles(*snapshot.PendingModel, &snapshot.GetNextSettings().Config.Schema))
	}
}

func getAddedTaskKey(snapshot *chain.Snapshot) [2]uint64 {
	return [2]uint64{snapshot.State.Round.Number, uint64(len(snapshot.ListAddedTasks()))}
}

// keepAddedModels keeps the initial models of the tasks that start with the next round.
func (s *Syncer) keepAddedModels(ctx context.Context, snapshot *chain.Snapshot) {
	var keepers sync.WaitGroup
	defer keepers.Wait()
	for _, added := range snapshot.ListAddedTasks() {
		keepers.Go(func() { s.keepModelFiles(ctx, ListModelFiles(added.Model, &added.Config.Schema)) })
	}
}

func (s *Syncer) keepModelFiles(ctx context.Context, files []ModelFile) {
	for ctx.Err() == nil {
		_ = hedge.RetryUntilSuccess(ctx, s.config.Logger, "fetch the pending model", func() error { // Fails only with ctx.
			return s.fetchModelFiles(ctx, files, s.config.Ledger.GetSnapshot().GetCommittee().GetMembers())
		})
		s.waitForLostFile(ctx, files)
	}
}

func (s *Syncer) fetchModelFiles(ctx context.Context, files []ModelFile, preferredDepots protocol.DepotSet) error {
	for _, file := range files {
		if err := s.FetchModelFile(ctx, file, preferredDepots); err != nil {
			return err
		}
	}
	return nil
}

// waitForLostFile returns when one of files is missing, or when ctx ends.
func (s *Syncer) waitForLostFile(ctx context.Context, files []ModelFile) {
	_ = parallel.ForEach(ctx, len(files), len(files), func(ctx context.Context, index int) error {
		// The error ends the other waits.
		return cmp.Or(s.config.Models.WaitForPresence(ctx, files[index].Hash, false), fs.ErrNotExist)
	})
}

// findModelSigners returns the depots that attested the base model in the block that opened round. They
// have its files, while other depots may still be fetching them.
func (s *Syncer) findModelSigners(round *protocol.Round) protocol.DepotSet {
	if committed, err := s.config.Ledger.GetDB().GetBlock(round.OpenHeight); err == nil {
		for _, entry := range committed.Block.Entries {
			if entry.Model != nil && entry.Model.Statement.Model == round.BaseModel {
				return entry.Model.Attestations.Signers
			}
		}
	}
	return s.config.Ledger.GetSnapshot().GetCommittee().GetMembers()
}

// OpenBaseModel returns the verified inputs of the optimizer. It waits for missing files,
// which keepBaseModel fetches.
func (s *Syncer) OpenBaseModel(ctx context.Context, model protocol.ModelHashes) (
	base *aggregate.Version, closeFiles func(), err error,
) {
	err = hedge.RetryUntilSuccess(ctx, s.config.Logger, "read the base model", func() (err error) {
		for _, hash := range []protocol.Hash{model.Model, model.Quantized, model.Optimizer} {
			if err := s.config.Models.WaitForPresence(ctx, hash, true); err != nil {
				return err
			}
		}
		base, closeFiles, err = s.config.Models.OpenModel(model)
		return err
	})
	return base, closeFiles, err
}

// storeModel makes the files that write produces durable, if they have the expected hashes.
func (s *Syncer) storeModel(config *protocol.Config, expected protocol.ModelHashes,
	write func(aggregate.Outputs) (protocol.ModelHashes, error),
) error {
	draft, err := s.config.Models.WriteModel(config, write)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := checkModelHashes(draft.Hashes, expected); err != nil {
		return err
	}
	return draft.Commit()
}
