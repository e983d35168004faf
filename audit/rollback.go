package audit

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// checkRollbacks checks that each rollback or forced release of the audited task in block names the model of its
// target round. The chain cannot, because its state holds only the last summary.
func (r *replayer) checkRollbacks(ctx context.Context, at location, block *protocol.Block) (err error) {
	for _, entry := range block.Entries {
		if entry.Proposal == nil || entry.Proposal.Proposal.Task != r.source.task.GetName() || err != nil {
			continue
		}
		if action := &entry.Proposal.Proposal.Action; action.RollBackModel != nil {
			err = r.checkRollback(ctx, at, action.RollBackModel)
		} else if action.ForceRelease != nil {
			err = r.checkForcedRelease(ctx, at, *action.ForceRelease)
		}
	}
	return err
}

func (r *replayer) checkRollback(ctx context.Context, at location, rollBack *protocol.RollBack) error {
	expected, err := r.findRoundModel(ctx, at, rollBack.Round)
	if err != nil {
		return err
	}
	if rollBack.Model != expected.Model {
		return at.newFailure("rollback to round %d names the files %v, but that round has the files %v",
			rollBack.Round, listModelHashes(rollBack.Model), listModelHashes(expected.Model))
	}
	config := &r.source.client.GetNetwork().Genesis.Config
	if rollBack.Round > 0 || r.source.task.GetName() != protocol.DefaultTask {
		if config, err = fetchTypedObject[protocol.Config](ctx, r.source, expected.Config); err != nil {
			return at.wrapFetchError(fmt.Sprintf("config of round %d", rollBack.Round), err)
		}
	}
	if schema := config.Schema.HashWithoutEncodings(); rollBack.Schema != schema {
		return at.newFailure("rollback to round %d names the schema %s, but that round has the schema %s", rollBack.Round, rollBack.Schema, schema)
	}
	return nil
}

func (r *replayer) checkForcedRelease(ctx context.Context, at location, forced protocol.RoundModel) error {
	expected, err := r.findRoundModel(ctx, at, forced.Round)
	if err == nil && forced != expected {
		return at.newFailure("release of round %d names the files %v and the config %s, but that round has %v and %s",
			forced.Round, listModelHashes(forced.Model), forced.Config, listModelHashes(expected.Model), expected.Config)
	}
	return err
}

// findRoundModel returns the model after round. The initial model counts as round 0.
func (r *replayer) findRoundModel(ctx context.Context, at location, round uint64) (model protocol.RoundModel, err error) {
	if spec := r.source.getTaskSpec(); round == 0 && spec.Name != protocol.DefaultTask {
		return spec.Initial, nil
	} else if round == 0 {
		genesis := &r.source.client.GetNetwork().Genesis
		return protocol.RoundModel{Model: genesis.Model, Config: protocol.HashValue(&genesis.Config)}, nil
	}
	summaries := r.source.summaries
	indexes, err := findRange(ctx, summaries, indexSet{{End: summaries.count}}, &Options{FirstRound: round, LastRound: round})
	if err != nil {
		return model, err
	}
	if len(indexes) != 1 {
		return model, at.newFailure("%d summaries cover round %d, expected 1", len(indexes), round)
	}
	summary, err := summaries.getSummary(ctx, indexes[0])
	if err != nil {
		return model, err
	}
	return protocol.RoundModel{Round: round, Model: summary.Model, Config: summary.Config}, nil
}
