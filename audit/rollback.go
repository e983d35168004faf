package audit

import (
	"context"

	"github.com/ciderlane/fedledger/protocol"
)

// checkRollbacks checks that each rollback in block names the model of its target round. The
// chain cannot, because its state holds only the last summary.
func (r *replayer) checkRollbacks(ctx context.Context, at location, block *protocol.Block) error {
	for _, entry := range block.Entries {
		if entry.Proposal == nil || entry.Proposal.Proposal.Action.RollBackModel == nil {
			continue
		}
		rollBack := entry.Proposal.Proposal.Action.RollBackModel
		expected, err := r.findRoundModel(ctx, at, rollBack.Round)
		if err != nil {
			return err
		}
		if rollBack.Model != expected {
			return at.newFailure("rollback to round %d names the files %v, but that round has the files %v",
				rollBack.Round, listModelHashes(rollBack.Model), listModelHashes(expected))
		}
	}
	return nil
}

// findRoundModel returns the model after round. The initial model counts as round 0.
func (r *replayer) findRoundModel(ctx context.Context, at location, round uint64) (protocol.ModelHashes, error) {
	if round == 0 {
		return r.source.client.GetNetwork().Genesis.Model, nil
	}
	summaries := r.source.summaries
	indexes, err := findRange(ctx, summaries, indexSet{{End: summaries.count}}, &Options{FirstRound: round, LastRound: round})
	if err != nil {
		return protocol.ModelHashes{}, err
	}
	if len(indexes) != 1 {
		return protocol.ModelHashes{}, at.newFailure("%d summaries cover round %d, expected 1", len(indexes), round)
	}
	summary, err := summaries.getSummary(ctx, indexes[0])
	if err != nil {
		return protocol.ModelHashes{}, err
	}
	return summary.Model, nil
}
