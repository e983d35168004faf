package modelsync

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// originResult is a result of checkOrigin in round.
type originResult struct {
	err   error
	round uint64
}

// checkOriginOnce is checkOrigin, which a replayed proposal does not repeat. The refusal of a model from a source task
// lasts for one round, because a store that is behind has the files of a model before its summary.
func (s *Syncer) checkOriginOnce(snapshot *chain.Snapshot, proposal *protocol.Proposal, isDerived bool) error {
	hash, added, round := protocol.HashValue(proposal), proposal.Action.AddTask, snapshot.State.Round.Number
	stored, _ := s.origins.Load(hash)
	result, isKnown := stored.(originResult)
	if !isKnown || result.err != nil && result.round != round && added != nil && added.Source != nil {
		result = originResult{s.checkOrigin(snapshot, proposal, isDerived), round}
		if result.err == nil || protocol.GetErrorCode(result.err) == protocol.CodeHashMismatch {
			s.origins.Store(hash, result)
		}
	}
	return result.err
}

// checkOrigin requires that the hashes of the model that proposal installs are those of one model version: of a
// recorded one, or of the one that its stored model file gives. A file with each hash does not show that.
// isDerived tells that the caller has just written the files from the model file.
func (s *Syncer) checkOrigin(snapshot *chain.Snapshot, proposal *protocol.Proposal, isDerived bool) error {
	switch action := &proposal.Action; {
	case action.RollBackModel != nil:
		target := action.RollBackModel
		return s.checkRecordedModel(snapshot.SelectTask(proposal.Task), &target.Round, target.Model, target.Schema)
	case action.AddTask != nil && action.AddTask.Source != nil:
		added := action.AddTask
		source := snapshot.SelectTask(*added.Source)
		if source == nil {
			return protocol.Errorf(protocol.CodeRoundNotOpen, "task %s starts when the next round opens", added.Source)
		}
		return s.checkRecordedModel(source, nil, added.Model, added.Config.Schema.HashWithoutEncodings())
	case isDerived:
		return nil
	default:
		return s.checkDerivedModel(&action.GetInstalledConfig().Schema, *action.GetInstalledModel())
	}
}

func (s *Syncer) checkDerivedModel(schema *protocol.Schema, model protocol.ModelHashes) error {
	file, err := s.config.Models.OpenFile(model.Model)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.runDerivation(func() error {
		hashes, err := newInitialModelWriter(schema, file)(aggregate.Outputs{})
		return cmp.Or(err, checkModelHashes(hashes, model))
	})
}

// checkRecordedModel requires that task had model, under a schema with schemaHash, after round or, if that is nil,
// after any retained round.
func (s *Syncer) checkRecordedModel(task *chain.Snapshot, round *uint64, model protocol.ModelHashes,
	schemaHash protocol.Hash,
) (err error) {
	db, state := s.config.Ledger.GetDB(), &task.State
	initial, genesis := task.GetTaskSpec().Initial, &s.config.Ledger.GetNetwork().Genesis
	if state.Task == protocol.DefaultTask {
		initial = protocol.RoundModel{Model: genesis.Model, Config: protocol.HashValue(&genesis.Config)}
	}
	isMatch := func(recorded protocol.RoundModel) bool {
		if recorded.Model != model || round != nil && recorded.Round != *round {
			return false
		}
		config, loadErr := ledgerdb.LoadObject[protocol.Config](db, recorded.Config)
		err = cmp.Or(err, loadErr)
		return loadErr == nil && config.Schema.HashWithoutEncodings() == schemaHash
	}
	if isMatch(initial) || isMatch(state.Release.Released) {
		return nil
	}
	if round != nil && *round > 0 {
		summary, findErr := db.SelectTask(state.Task).FindSummary(*round)
		if findErr != nil || isMatch(protocol.RoundModel{Round: *round, Model: summary.Model, Config: summary.Config}) {
			return findErr
		}
	}
	for end := state.SummaryCount; round == nil && end > 0; end -= min(end, summariesPerLoad) {
		summaries, listErr := db.SelectTask(state.Task).ListSummaries(end-min(end, summariesPerLoad), end)
		if listErr != nil || slices.ContainsFunc(summaries, func(summary protocol.Summary) bool {
			return isMatch(protocol.RoundModel{Model: summary.Model, Config: summary.Config})
		}) {
			return listErr
		} else if summaries[0].Round < state.ModelsRetainedFrom {
			break
		}
	}
	return cmp.Or(err, protocol.Errorf(protocol.CodeHashMismatch,
		"the hashes of model %s or of its schema differ from those that task %s has recorded", model.Model, state.Task))
}
