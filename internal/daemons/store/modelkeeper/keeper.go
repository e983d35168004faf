// Package modelkeeper keeps the models that the ledger needs on this store. It fetches missing
// files from other stores, recomputes a model that none of them serves, and receives the genesis
// model and replacements.
package modelkeeper

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/hedge"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// PatternModelFile, for http.ServeMux, serves a local model file to a peer without waiting for it.
const (
	PatternModelFile = modelFilePrefix + "{hash}"
	modelFilePrefix  = httpapi.PathPeerPrefix + "models/"
)

// Config holds the dependencies of a Keeper.
type Config struct {
	// Key is the depot's store key.
	Key      *protocol.PrivateKey
	Mirror   *mirror.Mirror
	Peers    *peers.Pool
	Models   *modelfiles.Store
	Blobs    *runningsums.BlobSource
	Observer peers.Observer
	// WaitForComputation returns when this store no longer computes the model of a round before
	// round, or when ctx ends.
	WaitForComputation func(ctx context.Context, round uint64)
	Logger             *slog.Logger
}

// Keeper keeps the current and the pending model. It is safe for concurrent use.
type Keeper struct {
	config Config
	// storedRound is the result of GetStoredRound.
	storedRound  atomic.Uint64
	stagingCount atomic.Int32
}

// New returns a keeper that has not started.
func New(config Config) *Keeper { return &Keeper{config: config} }

// Run follows the ledger until ctx ends, and then returns nil.
func (k *Keeper) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { mirror.RestartOnChange(ctx, k.config.Mirror, mirror.GetRoundNumber, k.keepBaseModel) })
	tasks.Go(func() { mirror.RestartOnChange(ctx, k.config.Mirror, getPendingModel, k.keepPendingModel) })
	tasks.Wait()
	return nil
}

// ModelFile is the trusted hash and size of one file of a model.
type ModelFile struct {
	Hash protocol.Hash
	Size int
}

// ListModelFiles returns the files of model, starting with the 8-bit copy that units wait for.
func ListModelFiles(model protocol.ModelHashes, schema *protocol.Schema) []ModelFile {
	modelSize, quantizedSize, optimizerSize := aggregate.GetFileSizes(schema)
	return []ModelFile{{model.Quantized, quantizedSize}, {model.Model, modelSize}, {model.Optimizer, optimizerSize}}
}

// GetStoredRound returns a round whose model, or a later one, this store has held on disk
// since it started. It is zero until then.
func (k *Keeper) GetStoredRound() uint64 { return k.storedRound.Load() }

// raiseStoredRound ignores a lower round, because the task of a round may end after that of the next.
func (k *Keeper) raiseStoredRound(round uint64) {
	for stored := k.storedRound.Load(); stored < round; stored = k.storedRound.Load() {
		k.storedRound.CompareAndSwap(stored, round)
	}
}

// FetchModelFile stores file from a peer. It asks each store once, and stops early when the
// file appears by other means.
func (k *Keeper) FetchModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) error {
	if k.config.Models.HasFile(file.Hash) {
		return nil
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		_ = k.config.Models.WaitForPresence(ctx, file.Hash, true) // Fails only with ctx.
		cancel()
	})
	data, err := k.downloadModelFile(ctx, file, preferredDepots)
	switch {
	case k.config.Models.HasFile(file.Hash):
		return nil
	case err != nil:
		return err
	default:
		return k.config.Models.PutFile(file.Hash, data)
	}
}

// ReplaceModelFile overwrites the local copy of file with a verified one from a peer.
func (k *Keeper) ReplaceModelFile(ctx context.Context, file ModelFile) error {
	data, err := k.downloadModelFile(ctx, file, protocol.AllDepots)
	if err != nil {
		return err
	}
	return k.config.Models.PutFile(file.Hash, data)
}

func (k *Keeper) downloadModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) ([]byte, error) {
	remote := &peers.File{
		Path: modelFilePrefix + file.Hash.String(), Hash: file.Hash, Size: file.Size, Stores: k.config.Peers.ListAllStores(), PreferredDepots: preferredDepots,
	}
	data, err := k.config.Peers.FetchFile(ctx, remote, k.config.Observer)
	if remote.Stores = k.config.Peers.ListFormerStores(); err != nil && len(remote.Stores) > 0 {
		return k.config.Peers.FetchFile(ctx, remote, k.config.Observer)
	}
	return data, err
}

// keepBaseModel keeps the base model of the round of snapshot on disk. If no peer serves it,
// it recomputes the model while it continues to ask.
func (k *Keeper) keepBaseModel(ctx context.Context, snapshot *chain.Snapshot) {
	round := &snapshot.State.Round
	files := ListModelFiles(round.BaseModel, &snapshot.Config.Schema)
	computationContext, cancelWait := context.WithTimeout(ctx, computationTimeout)
	k.config.WaitForComputation(computationContext, round.Number)
	cancelWait()
	signers := k.findModelSigners(round.OpenHeight)
	for ctx.Err() == nil {
		var recomputation sync.WaitGroup
		recomputationContext, cancel := context.WithCancel(ctx)
		startRecomputation := sync.OnceFunc(func() {
			recomputation.Go(func() {
				_ = hedge.RetryUntilSuccess(recomputationContext, k.config.Logger, "recompute model", func() error { // Fails only with its context.
					return k.recomputeModel(recomputationContext, snapshot.State.SummaryCount, round.BaseModel)
				})
			})
		})
		startTime := time.Now()
		err := hedge.RetryUntilSuccess(ctx, k.config.Logger, "fetch the current model", func() error {
			err := k.fetchModelFiles(ctx, files, signers)
			if err != nil && time.Since(startTime) >= recomputationDelay {
				startRecomputation()
			}
			return err
		})
		cancel()
		recomputation.Wait()
		if err == nil && round.Number > 0 {
			k.raiseStoredRound(round.Number - 1)
		}
		k.waitForLostFile(ctx, files)
	}
}

func getPendingModel(snapshot *chain.Snapshot) protocol.ModelHashes {
	if snapshot.PendingModel == nil {
		return protocol.ModelHashes{}
	}
	return *snapshot.PendingModel
}

// keepPendingModel fetches the target of a rollback or replacement before its round opens.
func (k *Keeper) keepPendingModel(ctx context.Context, snapshot *chain.Snapshot) {
	if snapshot.PendingModel == nil {
		return
	}
	_ = hedge.RetryUntilSuccess(ctx, k.config.Logger, "fetch the pending model", func() error { // Fails only with ctx.
		schema, err := k.loadNextSchema(snapshot)
		if err != nil {
			return err
		}
		return k.fetchModelFiles(ctx, ListModelFiles(*snapshot.PendingModel, schema), protocol.AllDepots)
	})
}

func (k *Keeper) loadNextSchema(snapshot *chain.Snapshot) (*protocol.Schema, error) {
	config, err := ledgerdb.LoadObject[protocol.Config](k.config.Mirror.GetDB(), snapshot.Governance.NextConfig)
	if err != nil {
		return nil, err
	}
	return &config.Schema, nil
}

func (k *Keeper) fetchModelFiles(ctx context.Context, files []ModelFile, preferredDepots protocol.DepotSet) error {
	for _, file := range files {
		if err := k.FetchModelFile(ctx, file, preferredDepots); err != nil {
			return err
		}
	}
	return nil
}

// waitForLostFile returns when one of files is missing, or when ctx ends.
func (k *Keeper) waitForLostFile(ctx context.Context, files []ModelFile) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watchers sync.WaitGroup
	for _, file := range files {
		watchers.Go(func() {
			_ = k.config.Models.WaitForPresence(ctx, file.Hash, false) // Fails only with ctx.
			cancel()
		})
	}
	watchers.Wait()
}

// findModelSigners returns the depots that attested a model in the block at height. They
// have its files, while other depots may still be fetching them.
func (k *Keeper) findModelSigners(height uint64) protocol.DepotSet {
	if committed, err := k.config.Mirror.GetDB().GetBlock(height); err == nil {
		for _, entry := range committed.Block.Entries {
			if entry.Model != nil {
				return entry.Model.Attestations.Signers
			}
		}
	}
	return protocol.AllDepots
}

// LoadBaseModel returns the verified inputs of the optimizer. It waits for missing files,
// which keepBaseModel fetches.
func (k *Keeper) LoadBaseModel(ctx context.Context, model protocol.ModelHashes) (*aggregate.Files, error) {
	base := &aggregate.Files{Hashes: model}
	loadFile := func(hash protocol.Hash, data *[]byte) error {
		return hedge.RetryUntilSuccess(ctx, k.config.Logger, "read the base model", func() (err error) {
			if err = k.config.Models.WaitForPresence(ctx, hash, true); err == nil {
				*data, err = k.config.Models.ReadFile(hash)
			}
			return err
		})
	}
	var reads errgroup.Group
	reads.Go(func() error { return loadFile(model.Model, &base.Model) })
	reads.Go(func() error { return loadFile(model.Quantized, &base.Quantized) })
	reads.Go(func() error { return loadFile(model.Optimizer, &base.Optimizer) })
	return base, reads.Wait()
}

// PutModel returns after the three files are durable.
func (k *Keeper) PutModel(files *aggregate.Files) error {
	var writes errgroup.Group
	writes.Go(func() error { return k.config.Models.PutFile(files.Hashes.Quantized, files.Quantized) })
	writes.Go(func() error { return k.config.Models.PutFile(files.Hashes.Model, files.Model) })
	writes.Go(func() error { return k.config.Models.PutFile(files.Hashes.Optimizer, files.Optimizer) })
	return writes.Wait()
}
