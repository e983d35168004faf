package chain

import "github.com/ciderlane/fedledger/protocol"

// CheckEvaluation returns a typed error unless evaluation could commit in the next block. It does not verify
// the signature.
func (s *Snapshot) CheckEvaluation(evaluation *protocol.Evaluation) error {
	_, _, err := s.findEvaluator(evaluation)
	return err
}

func (s *Snapshot) findEvaluator(evaluation *protocol.Evaluation) (taskIndex, depotIndex int, err error) {
	if taskIndex, err = s.governed.Current.Tasks.FindTask(evaluation.Task); err != nil {
		return 0, 0, err
	}
	state := &s.tasks[taskIndex].state.Release
	depotIndex, isFound := s.getEvaluatorKeys(taskIndex).FindDepot(evaluation.Key)
	switch {
	case !isFound:
		err = protocol.Errorf(protocol.CodeForbidden, "key %s is no evaluator of task %s", evaluation.Key,
			evaluation.Task)
	case !state.HasCandidate() || s.hasEnded(taskIndex) || evaluation.Candidate != state.Candidate.Model ||
		evaluation.Baseline != state.Released:
		err = protocol.Errorf(protocol.CodeRoundClosed, "task %s does not review round %d against round %d",
			evaluation.Task, evaluation.Candidate.Round, evaluation.Baseline.Round)
	case !state.Review.Missing.Contains(depotIndex):
		err = protocol.Errorf(protocol.CodeDuplicateUpdate, "depot %d has already evaluated round %d", depotIndex,
			evaluation.Candidate.Round)
	}
	return taskIndex, depotIndex, err
}

func (s *Snapshot) getEvaluatorKeys(taskIndex int) *protocol.DepotKeys {
	return s.governed.GetTask(taskIndex).Config.Parameters.GetEvaluatorKeys(s.Roster)
}

func (b *blockBuilder) addEvaluation(evaluation *protocol.Evaluation) error {
	taskIndex, depotIndex, err := b.next.findEvaluator(evaluation)
	if err != nil {
		return err
	}
	review := &b.editTask(taskIndex).state.Release.Review
	if review.Missing = review.Missing.Remove(depotIndex); evaluation.IsApproved {
		review.Approvals = review.Approvals.Add(depotIndex)
	} else {
		review.Rejections = review.Rejections.Add(depotIndex)
	}
	return nil
}

// openReviews gives each candidate the evaluators of the round that opens. A verdict lasts only as long as its key,
// because operators may have replaced that key after a leak.
func (b *blockBuilder) openReviews() {
	for index := range b.chain.snapshot.tasks {
		state := &b.next.tasks[index].state.Release
		if !state.HasCandidate() || b.next.hasEnded(index) {
			continue
		}
		review := state.Review
		keys, previousKeys := b.next.getEvaluatorKeys(index), b.chain.snapshot.getEvaluatorKeys(index)
		for slot := range keys {
			if keys[slot] != previousKeys[slot] {
				review.Approvals, review.Rejections = review.Approvals.Remove(slot), review.Rejections.Remove(slot)
			}
		}
		review.Missing = keys.GetCommittee().GetMembers() &^ review.Approvals &^ review.Rejections
		if review != state.Review {
			b.editTask(index).state.Release.Review = review
		}
	}
}
