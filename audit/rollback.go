package audit

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// checkRollbacks checks that each rollback in block names the model and the schema of its target
// round. The chain cannot, because its state holds only the last summary.
func (r *replayer) checkRollbacks(ctx context.Context, at location, block *protocol.Block) error {
	for _, entry := range block.Entries {
		if entry.Proposal == nil || entry.Proposal.Proposal.Action.RollBackModel == nil {
			continue
		}
		rollBack := entry.Proposal.Proposal.Action.RollBackModel
		expected, err := r.findRollbackTarget(ctx, at, rollBack.Round)
		if err != nil {
			return err
		}
		if rollBack.Model != expected.Model {
			return at.newFailure("rollback to round %d names the files %v, but that round has the files %v",
				rollBack.Round, listModelHashes(rollBack.Model), listModelHashes(expected.Model))
		}
		if rollBack.Schema != expected.Schema {
			return at.newFailure("rollback to round %d names the schema %s, but that round has the schema %s",
				rollBack.Round, rollBack.Schema, expected.Schema)
		}
	}
	return nil
}

// findRollbackTarget returns the valid rollback to round. The initial model counts as round 0.
func (r *replayer) findRollbackTarget(ctx context.Context, at location, round uint64) (*protocol.RollBack, error) {
	if round == 0 {
		genesis := &r.source.client.GetNetwork().Genesis
		return &protocol.RollBack{Model: genesis.Model, Schema: protocol.HashValue(&genesis.Config.Schema)}, nil
	}
	summaries := r.source.summaries
	indexes, err := findRange(ctx, summaries, indexSet{{End: summaries.count}}, &Options{FirstRound: round, LastRound: round})
	if err != nil {
		return nil, err
	}
	if len(indexes) != 1 {
		return nil, at.newFailure("%d summaries cover round %d, expected 1", len(indexes), round)
	}
	summary, err := summaries.getSummary(ctx, indexes[0])
	if err != nil {
		return nil, err
	}
	config, err := fetchTypedObject[protocol.Config](ctx, r.source, summary.Config)
	if err != nil {
		return nil, at.wrapFetchError(fmt.Sprintf("config of round %d", round), err)
	}
	return &protocol.RollBack{Round: round, Model: summary.Model, Schema: protocol.HashValue(&config.Schema)}, nil
}
