package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// groupedSource is a way to ask a depot or a mirror.
type groupedSource interface {
	comparable
	getGroup() source
}

// outcome is the result of asking one source.
type outcome[Source, Value any] struct {
	source Source
	value  Value
	err    error
}

// quorumResult holds the outcome of each request of askUntilQuorum, in order of arrival.
type quorumResult[Source, Value any] struct {
	// answers come from distinct depots or mirrors.
	answers, failures []outcome[Source, Value]
	// overtaken holds the sources whose requests were still open at the end, oldest first.
	overtaken []Source
}

// askUntilQuorum asks sources in order until answerCount depots or mirrors have answered, no source is left, or ctx
// ends. It starts with answerCount requests, and replaces each failed one. Whenever nothing has been started for the
// hedge delay of the last source, it asks as many further sources as could be faulty, so all hostile depots together
// cost a quorum one delay. Late requests stay open, because a busy store may still be the first to answer.
//
// ask runs concurrently, and must end by itself.
func askUntilQuorum[Source groupedSource, Value any](ctx context.Context, committee protocol.Committee,
	sources []Source, answerCount int,
	getHedgeDelay func(Source) time.Duration, ask func(context.Context, Source) (Value, error),
) (result quorumResult[Source, Value]) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[Source, Value], len(sources))
	hasAnswered := func(asked Source) bool {
		return slices.ContainsFunc(result.answers, func(answer outcome[Source, Value]) bool {
			return answer.source.getGroup() == asked.getGroup()
		})
	}
	var hedgeTimer <-chan time.Time
	for allowedCount := answerCount; len(result.answers) < answerCount; {
		for ; len(sources) > 0 && len(result.answers)+len(result.overtaken) < allowedCount; sources = sources[1:] {
			if next := sources[0]; !hasAnswered(next) {
				result.overtaken, hedgeTimer = append(result.overtaken, next), time.After(getHedgeDelay(next))
				requests.Go(func() {
					value, err := ask(ctx, next)
					outcomes <- outcome[Source, Value]{next, value, err}
				})
			}
		}
		if len(result.overtaken) == 0 {
			break
		}
		select {
		case <-ctx.Done():
			return result
		case <-hedgeTimer:
			allowedCount += min(answerCount-len(result.answers), committee.GetMaxFaultyCount())
		case ended := <-outcomes:
			result.overtaken = slices.DeleteFunc(result.overtaken, func(s Source) bool { return s == ended.source })
			if ended.err != nil {
				result.failures = append(result.failures, ended)
			} else if !hasAnswered(ended.source) {
				result.answers = append(result.answers, ended)
			}
		}
	}
	return result
}
