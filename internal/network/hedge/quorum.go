package hedge

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// NoHedge is the hedge delay of requests that only a failure replaces.
const NoHedge = time.Duration(math.MaxInt64)

// Quorum asks sources until enough of them have answered. Only Ask is called concurrently.
type Quorum[Source comparable, Value any] struct {
	// Sources is in order of preference.
	Sources []Source
	// Ask must end by itself, and when its context does.
	Ask func(context.Context, Source) (Value, error)
	// AnswerCount requests start at once, and each failed one is replaced.
	AnswerCount int
	// SpareCount further requests start after each hedge delay, so that as many hostile sources together cost one delay.
	// Late requests stay open, because a busy store may still be the first to answer.
	SpareCount int
	// GetHedgeDelay returns the time from the start of the request to last until the next spare ones. It is called again
	// after each outcome. If it is nil, SpareCount requests start at once, and no further ones.
	GetHedgeDelay func(last Source, result *Result[Source, Value]) time.Duration
	// AreSiblings, unless nil, reports whether two sources have one operator. Only their first answer counts.
	AreSiblings func(a, b Source) bool
	// CanStart, unless nil, overrides hasRoom, which tells whether the counts allow a request to next.
	CanStart func(next Source, hasRoom bool, result *Result[Source, Value]) bool
	// OnOutcome, unless nil, may replace the error of a request before that counts.
	OnOutcome func(*Outcome[Source, Value])
}

// Outcome is the result of one request.
type Outcome[Source, Value any] struct {
	Source   Source
	Value    Value
	Err      error
	Duration time.Duration
}

// Result holds the outcomes of a Quorum in order of arrival.
type Result[Source, Value any] struct {
	Answers, Failures []Outcome[Source, Value]
	// Open holds the sources whose requests had not ended, oldest first, and Unasked those without a request.
	Open, Unasked []Source
}

// ListValues returns the values of the answers, and the error of the last failure, if any.
func (r *Result[Source, Value]) ListValues() (values []Value, lastErr error) {
	for _, answer := range r.Answers {
		values = append(values, answer.Value)
	}
	for _, failure := range r.Failures {
		lastErr = failure.Err
	}
	return values, lastErr
}

// Run returns when AnswerCount sources have answered, or no request is open and none can start. It waits for all calls
// of Ask, and replaces none after ctx has ended.
func (q Quorum[Source, Value]) Run(ctx context.Context) *Result[Source, Value] {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := &Result[Source, Value]{Unasked: slices.Clone(q.Sources)}
	outcomes := make(chan Outcome[Source, Value], len(q.Sources))
	spareCount := 0
	if q.GetHedgeDelay == nil {
		spareCount = q.SpareCount
	}
	hasAnswered := func(asked Source) bool {
		return q.AreSiblings != nil && slices.ContainsFunc(result.Answers, func(answer Outcome[Source, Value]) bool {
			return q.AreSiblings(answer.Source, asked)
		})
	}
	// A request to a sibling of an answer cannot add one, so it must not keep another source unasked.
	countUsefulRequests := func() int { return len(slices.DeleteFunc(slices.Clone(result.Open), hasAnswered)) }
	canStart := func(next Source) bool {
		hasRoom := len(result.Answers)+countUsefulRequests()-spareCount < q.AnswerCount
		if q.CanStart != nil {
			hasRoom = q.CanStart(next, hasRoom, result)
		}
		// The first requests report why ctx has ended.
		return hasRoom && !hasAnswered(next) && (ctx.Err() == nil || len(result.Answers)+len(result.Failures) == 0)
	}
	var last Source
	for startTime := time.Now(); len(result.Answers) < q.AnswerCount; {
		if index := slices.IndexFunc(result.Unasked, canStart); index >= 0 {
			next, askTime := result.Unasked[index], time.Now()
			last, startTime, result.Open = next, askTime, append(result.Open, next)
			result.Unasked = slices.Delete(result.Unasked, index, index+1)
			requests.Go(func() {
				value, err := q.Ask(ctx, next)
				outcomes <- Outcome[Source, Value]{next, value, err, time.Since(askTime)}
			})
			continue
		} else if countUsefulRequests() == 0 {
			break
		}
		var hedgeTimer <-chan time.Time
		if q.GetHedgeDelay != nil && len(result.Unasked) > 0 {
			hedgeTimer = time.After(q.GetHedgeDelay(last, result) - time.Since(startTime))
		}
		select {
		case startTime = <-hedgeTimer:
			spareCount += q.SpareCount
		case ended := <-outcomes:
			index := slices.Index(result.Open, ended.Source)
			result.Open = slices.Delete(result.Open, index, index+1)
			if hasAnswered(ended.Source) {
				continue
			} else if q.OnOutcome != nil {
				q.OnOutcome(&ended)
			}
			if ended.Err != nil {
				result.Failures = append(result.Failures, ended)
			} else {
				result.Answers = append(result.Answers, ended)
			}
		}
	}
	return result
}

// AskAll asks all sources at once.
func AskAll[Source comparable, Value any](ctx context.Context, sources []Source,
	ask func(context.Context, Source) (Value, error),
) *Result[Source, Value] {
	return Quorum[Source, Value]{Sources: sources, Ask: ask, AnswerCount: len(sources)}.Run(ctx)
}
