package trainer

import "context"

// Evaluator is a Trainer that may also measure a model on data that it never trains on.
type Evaluator interface {
	// CanEvaluate reports whether Evaluate is supported. An external program declares that in
	// each result, so the answer is false until it has run.
	CanEvaluate() bool
	// Evaluate returns the non-negative loss of request.Model on recent held-out data. The loss
	// of a model with non-finite outputs is +Inf. Errors are those of Train.
	Evaluate(ctx context.Context, request *Request) (float64, error)
}
