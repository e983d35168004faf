package protocol

import "slices"

// Evaluator is a key that may judge the candidates of a task on the validation data of one depot. It is no key of the
// roster, because its holder runs the trainer, which is the same program at every depot.
type Evaluator struct {
	_ struct{} `cbor:",toarray"`
	// It counts only while a depot has the name Depot and OperatorKey, so it never outlasts a hostile operator.
	Depot       string    `json:"depot"`
	OperatorKey PublicKey `json:"operator_key"`
	Key         PublicKey `json:"key"`
}

// GetEvaluatorKeys returns the evaluator key of each depot of roster, or zero for a depot without one.
func (p *Parameters) GetEvaluatorKeys(roster *Roster) *DepotKeys {
	return roster.collectKeys(func(depot *Depot) PublicKey {
		for _, evaluator := range p.Evaluators {
			if evaluator.Depot == depot.Name && evaluator.OperatorKey == depot.OperatorKey {
				return evaluator.Key
			}
		}
		return PublicKey{}
	})
}

// CheckEvaluators checks p.Evaluators, unless it is empty or equals previous. A list in force thus
// stays valid when the roster changes, and blocks no other proposal.
func (p *Parameters) CheckEvaluators(previous []Evaluator, roster *Roster) error {
	if len(p.Evaluators) == 0 || slices.Equal(p.Evaluators, previous) {
		return nil
	}
	keys := p.GetEvaluatorKeys(roster)
	for index, evaluator := range p.Evaluators {
		hasSameKey := func(other Evaluator) bool { return other.Key == evaluator.Key }
		_, isFound := keys.FindDepot(evaluator.Key)
		if !isFound || slices.ContainsFunc(p.Evaluators[:index], hasSameKey) {
			return Errorf(CodeInvalidValue, "evaluator %.64q is no depot of the roster, or repeats a depot or key",
				evaluator.Depot)
		} else if err := evaluator.Key.CheckStrength(); err != nil {
			return err
		}
	}
	committee := roster.GetCommittee()
	return checkRange("number of evaluators", len(p.Evaluators), committee.GetWriteQuorum(), committee.Len())
}

// DomainEvaluation is the domain of an Evaluation.
const DomainEvaluation Domain = "evaluation"

// MaxEvaluationSize limits an encoded SignedEvaluation.
const MaxEvaluationSize = 4 << 10

// Evaluation is the verdict of one evaluator on a candidate. It holds no loss, so it reveals
// one bit of the validation data.
type Evaluation struct {
	_         struct{}   `cbor:",toarray"`
	Task      TaskName   `json:"task"`
	Candidate RoundModel `json:"candidate"`
	// Baseline is the released model.
	Baseline   RoundModel `json:"baseline"`
	Key        PublicKey  `json:"key"`
	IsApproved bool       `json:"approved"`
}

// SignedEvaluation is an Evaluation with the signature of its key.
type SignedEvaluation struct {
	_          struct{}   `cbor:",toarray"`
	Evaluation Evaluation `json:"evaluation"`
	Signature  Signature  `json:"signature"`
}

// SignEvaluation returns the verdict of key on the candidate of the task that has view.
func SignEvaluation(networkID Hash, key *PrivateKey, view *State, isApproved bool) *SignedEvaluation {
	evaluation := Evaluation{Task: view.Task, Candidate: view.Release.Candidate.Model, Baseline: view.Release.Released,
		Key: key.GetPublicKey(), IsApproved: isApproved}
	signature := key.Sign(BuildSignedMessage(DomainEvaluation, networkID, &evaluation))
	return &SignedEvaluation{Evaluation: evaluation, Signature: signature}
}

// VerifySignature checks the signature, but not that its key belongs to an evaluator.
func (s *SignedEvaluation) VerifySignature(networkID Hash) error {
	if !s.Evaluation.Key.Verify(BuildSignedMessage(DomainEvaluation, networkID, &s.Evaluation), s.Signature) {
		return Errorf(CodeInvalidSignature, "evaluation has no valid signature of key %s", s.Evaluation.Key)
	}
	return nil
}

// Review holds the committed evaluations of one candidate. It is zero for a task without evaluators.
type Review struct {
	_          struct{} `cbor:",toarray"`
	Approvals  DepotSet `json:"approvals"`
	Rejections DepotSet `json:"rejections"`
	// Missing holds the depots whose evaluator has no committed evaluation.
	Missing DepotSet `json:"missing"`
}
