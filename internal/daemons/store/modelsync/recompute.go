package modelsync

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tiles"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// recomputeModel derives model from blobs. model is the result of one of the first
// summaryCount summaries of task. If no peer serves its base model either, that is recomputed first.
func (s *Syncer) recomputeModel(ctx context.Context, task protocol.TaskName, summaryCount uint64, model protocol.ModelHashes) error {
	db := s.config.Ledger.GetDB()
	summary, err := s.findProducingSummary(ctx, task, summaryCount, model)
	if err != nil {
		return err
	}
	manifest, err := ledgerdb.LoadObject[protocol.Manifest](db, summary.Manifest)
	if err != nil {
		return err
	}
	config, err := ledgerdb.LoadObject[protocol.Config](db, manifest.Config)
	if err != nil {
		return err
	}
	// The base model and the blobs are downloaded only if the result fits.
	if err := s.config.Models.CheckSpace(aggregate.GetVersionSize(config)); err != nil {
		return err
	}
	if s.fetchModelFiles(ctx, ListModelFiles(manifest.BaseModel, &config.Schema), s.config.Peers.GetCommittee().GetMembers()) != nil {
		if err := s.recomputeModel(ctx, task, summary.Index, manifest.BaseModel); err != nil {
			return err
		}
	}
	s.config.Logger.Warn("recomputing a model that no peer serves", "task", task, "round", summary.Round, "model", model.Model)
	base, closeBase, err := s.config.Models.OpenModel(manifest.BaseModel)
	if err != nil {
		return err
	}
	defer closeBase()
	updates, sum := manifest.ListIncludedUpdates(), aggregate.NewSum(&config.Schema)
	sum.Scheduler = tiles.NewScheduler(ctx)
	if err := s.config.Blobs.ReadBlobs(ctx, config, manifest, updates, sum.AddBlobs); err != nil {
		return err
	}
	if err := s.storeModel(config, model, func(outputs aggregate.Outputs) (protocol.ModelHashes, error) {
		return aggregate.WriteNextModel(config, manifest.Round, base, sum, updates, outputs)
	}); err != nil {
		return fmt.Errorf("recompute round %d: %w", summary.Round, err)
	}
	return nil
}

// findProducingSummary returns the aggregated round whose result the first summaryCount
// summaries have kept since. A model that operators installed has no such round.
func (s *Syncer) findProducingSummary(ctx context.Context, task protocol.TaskName, summaryCount uint64, model protocol.ModelHashes) (*protocol.Summary, error) {
	for end := summaryCount; end > 0 && ctx.Err() == nil; end-- {
		summaries, err := s.config.Ledger.GetDB().SelectTask(task).ListSummaries(end-1, end)
		if err != nil {
			return nil, err
		}
		if summaries[0].Model != model {
			break
		}
		if summaries[0].Outcome == protocol.OutcomeAggregated {
			return &summaries[0], nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "model %s is not the result of the last aggregated round", model.Model)
}
