package publication

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/ledgerdb"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/protocol"
)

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
func (p *Publisher) GetStoredRound() uint64 { return p.storedRound.Load() }

// FetchModelFile stores file from a peer. It asks each store once, and stops early when the
// file appears by other means.
func (p *Publisher) FetchModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) error {
	if p.config.Models.HasFile(file.Hash) {
		return nil
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		_ = p.config.Models.WaitForPresence(ctx, file.Hash, true) // Fails only with ctx.
		cancel()
	})
	data, err := p.downloadModelFile(ctx, file, preferredDepots)
	switch {
	case p.config.Models.HasFile(file.Hash):
		return nil
	case err != nil:
		return err
	default:
		return p.config.Models.PutFile(file.Hash, data)
	}
}

// ReplaceModelFile overwrites the local copy of file with a verified one from a peer.
func (p *Publisher) ReplaceModelFile(ctx context.Context, file ModelFile) error {
	data, err := p.downloadModelFile(ctx, file, protocol.AllDepots)
	if err != nil {
		return err
	}
	return p.config.Models.PutFile(file.Hash, data)
}

func (p *Publisher) downloadModelFile(ctx context.Context, file ModelFile, preferredDepots protocol.DepotSet) ([]byte, error) {
	remote := remoteFile{path: modelFilePrefix + file.Hash.String(), hash: file.Hash, size: file.Size}
	data, err := p.downloadFile(ctx, remote, p.config.Peers.ListAllStores(), preferredDepots)
	if formerStores := p.config.Peers.ListFormerStores(); err != nil && len(formerStores) > 0 {
		return p.downloadFile(ctx, remote, formerStores, preferredDepots)
	}
	return data, err
}

// keepBaseModel keeps the base model of the round of snapshot on disk. If no peer serves it,
// it recomputes the model while it continues to ask.
func (p *Publisher) keepBaseModel(ctx context.Context, snapshot *chain.Snapshot) {
	round := &snapshot.State.Round
	files := ListModelFiles(round.BaseModel, &snapshot.Config.Schema)
	if previous := p.currentAggregation.Load(); previous != nil && previous.manifest.Round < round.Number {
		// It needs at most the total, which has a fifth of the size of the files.
		_ = notify.WaitForChannel(ctx, previous.computationEnded) // Fails only with ctx.
	}
	signers := p.findModelSigners(round.OpenHeight)
	for ctx.Err() == nil {
		var recomputation sync.WaitGroup
		recomputationContext, cancel := context.WithCancel(ctx)
		startRecomputation := sync.OnceFunc(func() {
			recomputation.Go(func() {
				_ = p.retryUntilSuccess(recomputationContext, "recompute model", func() error { // Fails only with its context.
					return p.recomputeModel(recomputationContext, snapshot.State.SummaryCount, round.BaseModel)
				})
			})
		})
		startTime := time.Now()
		err := p.retryUntilSuccess(ctx, "fetch the current model", func() error {
			err := p.fetchModelFiles(ctx, files, signers)
			if err != nil && time.Since(startTime) >= recomputationDelay {
				startRecomputation()
			}
			return err
		})
		cancel()
		recomputation.Wait()
		if err == nil && round.Number > 0 {
			p.storedRound.Store(round.Number - 1)
		}
		p.waitForLostFile(ctx, files)
	}
}

func getPendingModel(snapshot *chain.Snapshot) protocol.ModelHashes {
	if snapshot.PendingModel == nil {
		return protocol.ModelHashes{}
	}
	return *snapshot.PendingModel
}

// keepPendingModel fetches the target of a rollback or replacement before its round opens.
func (p *Publisher) keepPendingModel(ctx context.Context, snapshot *chain.Snapshot) {
	if snapshot.PendingModel == nil {
		return
	}
	_ = p.retryUntilSuccess(ctx, "fetch the pending model", func() error { // Fails only with ctx.
		schema, err := p.loadNextSchema(snapshot)
		if err != nil {
			return err
		}
		return p.fetchModelFiles(ctx, ListModelFiles(*snapshot.PendingModel, schema), protocol.AllDepots)
	})
}

func (p *Publisher) loadNextSchema(snapshot *chain.Snapshot) (*protocol.Schema, error) {
	config, err := ledgerdb.LoadObject[protocol.Config](p.config.Mirror.GetDB(), snapshot.Governance.NextConfig)
	if err != nil {
		return nil, err
	}
	return &config.Schema, nil
}

func (p *Publisher) fetchModelFiles(ctx context.Context, files []ModelFile, preferredDepots protocol.DepotSet) error {
	for _, file := range files {
		if err := p.FetchModelFile(ctx, file, preferredDepots); err != nil {
			return err
		}
	}
	return nil
}

// waitForLostFile returns when one of files is missing, or when ctx ends.
func (p *Publisher) waitForLostFile(ctx context.Context, files []ModelFile) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watchers sync.WaitGroup
	for _, file := range files {
		watchers.Go(func() {
			_ = p.config.Models.WaitForPresence(ctx, file.Hash, false) // Fails only with ctx.
			cancel()
		})
	}
	watchers.Wait()
}

// findModelSigners returns the depots that attested a model in the block at height. They
// have its files, while other depots may still be fetching them.
func (p *Publisher) findModelSigners(height uint64) protocol.DepotSet {
	if committed, err := p.config.Mirror.GetDB().GetBlock(height); err == nil {
		for _, entry := range committed.Block.Entries {
			if entry.Model != nil {
				return entry.Model.Attestations.Signers
			}
		}
	}
	return protocol.AllDepots
}

// loadBaseModel returns the verified inputs of the optimizer. It waits for missing files,
// which keepBaseModel fetches.
func (p *Publisher) loadBaseModel(ctx context.Context, model protocol.ModelHashes) (*aggregate.Files, error) {
	base := &aggregate.Files{Hashes: model}
	loadFile := func(hash protocol.Hash, data *[]byte) error {
		return p.retryUntilSuccess(ctx, "read the base model", func() (err error) {
			if err = p.config.Models.WaitForPresence(ctx, hash, true); err == nil {
				*data, err = p.config.Models.ReadFile(hash)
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

// putModel returns after the three files are durable.
func (p *Publisher) putModel(files *aggregate.Files) error {
	var writes errgroup.Group
	writes.Go(func() error { return p.config.Models.PutFile(files.Hashes.Quantized, files.Quantized) })
	writes.Go(func() error { return p.config.Models.PutFile(files.Hashes.Model, files.Model) })
	writes.Go(func() error { return p.config.Models.PutFile(files.Hashes.Optimizer, files.Optimizer) })
	return writes.Wait()
}
