package testchain

import "github.com/ciderlane/fedledger/protocol"

// DeriveEvaluatorKey returns the key that ListEvaluators gives to the depot with depotIndex.
func DeriveEvaluatorKey(depotIndex int) *protocol.PrivateKey {
	return DeriveKey("evaluator", depotIndex)
}

// ListEvaluators returns an evaluator for each of the first count slots of the roster.
func (l *Ledger) ListEvaluators(count int) (evaluators []protocol.Evaluator) {
	for depotIndex, depot := range l.Chain.GetSnapshot().Roster[:count] {
		key := DeriveEvaluatorKey(depotIndex).GetPublicKey()
		evaluators = append(evaluators, protocol.Evaluator{Depot: depot.Name, OperatorKey: depot.OperatorKey, Key: key})
	}
	return evaluators
}

// SignEvaluators returns the proposal that sets the evaluators of l.Task.
func (l *Ledger) SignEvaluators(evaluators []protocol.Evaluator) protocol.Entry {
	parameters := l.GetView().GetNextSettings().Config.Parameters
	parameters.Evaluators = evaluators
	return l.SignProposal(protocol.Action{ChangeParameters: &parameters})
}

// SignEvaluations returns the verdict of each of depotIndexes on the candidate of l.Task.
func (l *Ledger) SignEvaluations(isApproved bool, depotIndexes ...int) (entries []protocol.Entry) {
	for _, depotIndex := range depotIndexes {
		key := DeriveEvaluatorKey(depotIndex)
		l.AddKeys(key)
		signed := protocol.SignEvaluation(l.Network.ID, key, &l.GetView().State, isApproved)
		entries = append(entries, protocol.Entry{Evaluation: signed})
	}
	return entries
}
