package governed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// retainedRound is a finished round whose content the stores keep. The ledger applies a new count
// of rounds also to these, whose period may have been shorter than that of the next round.
type retainedRound struct {
	summary *protocol.Summary
	// laterCount is the number of finished rounds that count toward its expiry.
	laterCount uint64
	// age is the sum of the periods of the later finished rounds. Unlike block times, no wrong clock increases it.
	age protocol.Milliseconds
}

// visitRetainedRounds passes the rounds with content of kind to visit, newest first, until it returns false.
func (l *Ledger) visitRetainedRounds(ctx context.Context, kind ContentKind, visit func(retainedRound) bool) error {
	state := l.View.GetState()
	firstRound := [...]uint64{ContentBlobs: state.BlobsRetainedFrom, ContentModels: state.ModelsRetainedFrom}[kind]
	if l.Network.Genesis.Version == protocol.Version1 {
		firstRound = 0 // The state also counts void rounds, but the stores do not.
	}
	length := ListRoundCounts(state.Retention)[kind]
	var aggregatedCount, voidCount uint64
	var age protocol.Milliseconds
	for index := 0; uint64(index) < state.SummaryCount && (length == protocol.RetainForever || aggregatedCount < length); index++ {
		if index == len(l.newestSummaries) {
			if err := l.loadOlderSummaries(ctx); err != nil {
				return err
			}
		}
		summary := &l.newestSummaries[index]
		if summary.Round < firstRound {
			break
		}
		if summary.Outcome == protocol.OutcomeAggregated {
			if !visit(retainedRound{summary, aggregatedCount, age}) {
				break
			}
			aggregatedCount++
		} else if kind == ContentBlobs && summary.CommittedCount > 0 {
			if (length == protocol.RetainForever || voidCount < length) && !visit(retainedRound{summary, max(aggregatedCount, voidCount), age}) {
				break
			}
			if summary.IsCountedVoidRound() {
				voidCount++
			}
		}
		if summary.Reason != protocol.ReasonSkipped && summary.Reason != protocol.ReasonAbandoned {
			period, err := l.getRoundPeriod(ctx, summary.Config)
			if err != nil {
				return err
			}
			age += period
		}
	}
	return nil
}

// loadOlderSummaries appends one page to l.newestSummaries.
func (l *Ledger) loadOlderSummaries(ctx context.Context) error {
	state := l.View.GetState()
	end, lastHash := state.SummaryCount-uint64(len(l.newestSummaries)), state.LastSummary
	if len(l.newestSummaries) > 0 {
		lastHash = l.newestSummaries[len(l.newestSummaries)-1].Previous
	}
	count := min(end, httpapi.MaxSummariesPerRequest)
	path := httpapi.FormatTaskPath(state.Task, httpapi.FormatSummariesPath(end-count, end))
	var page *[]protocol.Summary
	_, err := l.Client.Fetch(ctx, path, int64(count+1)*httpapi.MaxSummarySize, func(body []byte) (err error) {
		if page, err = protocol.Decode[[]protocol.Summary](body); err != nil {
			return err
		}
		return checkpoint.VerifySummaryChain(*page, int(count), lastHash)
	})
	if err == nil {
		slices.Reverse(*page)
		l.newestSummaries = append(l.newestSummaries, *page...)
	}
	return err
}

func (l *Ledger) getRoundPeriod(ctx context.Context, configHash protocol.Hash) (protocol.Milliseconds, error) {
	if _, isKnown := l.roundPeriods[configHash]; !isKnown {
		config, err := l.Client.GetConfig(ctx, configHash)
		if err != nil {
			return 0, err
		}
		l.roundPeriods[configHash] = config.Parameters.RoundPeriod
	}
	return l.roundPeriods[configHash], nil
}

// GetUpcomingPeriods returns lower bounds for the periods of the current round and of the later ones. Full
// stores serve no new block, which may have shortened them. If the current round is abandoned, the next takes its position in the count.
func (l *Ledger) GetUpcomingPeriods(ctx context.Context) (current, next protocol.Milliseconds, err error) {
	current, err = l.getRoundPeriod(ctx, l.View.GetState().Config)
	next = l.State.Next.Config.Parameters.RoundPeriod
	if unstored := l.Unstored.RoundPeriod; unstored > 0 {
		current, next = min(current, unstored), min(next, unstored)
	}
	return min(current, next), next, err
}

// CountRetentionRounds returns the lowest count with which content of kind is kept for duration, whether
// it is saved already or in the future.
func (l *Ledger) CountRetentionRounds(ctx context.Context, kind ContentKind, duration protocol.Milliseconds) (uint64, error) {
	currentPeriod, nextPeriod, err := l.GetUpcomingPeriods(ctx)
	if err != nil {
		return 0, err
	}
	roundCount := CountPeriods(duration, nextPeriod)
	err = l.visitRetainedRounds(ctx, kind, func(round retainedRound) bool {
		if round.age < duration {
			roundCount = max(roundCount, round.laterCount+1+CountPeriods(max(0, duration-round.age-currentPeriod), nextPeriod))
		}
		return round.age < duration
	})
	return roundCount, err
}

// retentionEffect is what a count of rounds does to one kind of content.
type retentionEffect struct {
	// duration is the least age at which any content is deleted, or zero if none ever is.
	duration protocol.Milliseconds
	// LastDeleted is the newest round whose content is deleted at the commit, or nil.
	LastDeleted *protocol.Summary
}

func (l *Ledger) ComputeRetentionEffects(ctx context.Context, retention protocol.Retention) (effects [ContentKindCount]retentionEffect, _ error) {
	currentPeriod, nextPeriod, err := l.GetUpcomingPeriods(ctx)
	if err != nil {
		return effects, err
	}
	for kind, roundCount := range ListRoundCounts(retention) {
		if roundCount == protocol.RetainForever {
			continue
		}
		roundCount = min(roundCount, math.MaxUint32)
		effect := &effects[kind]
		effect.duration = protocol.Milliseconds(roundCount) * nextPeriod
		err := l.visitRetainedRounds(ctx, ContentKind(kind), func(round retainedRound) bool {
			if round.laterCount < roundCount {
				effect.duration = min(effect.duration, round.age+currentPeriod+protocol.Milliseconds(roundCount-round.laterCount-1)*nextPeriod)
				return true
			}
			effect.duration = min(effect.duration, max(1, round.age))
			effect.LastDeleted = cmp.Or(effect.LastDeleted, round.summary)
			return round.summary.Outcome != protocol.OutcomeAggregated // Older aggregated rounds may outlast a void one.
		})
		if err != nil {
			return effects, err
		}
	}
	return effects, nil
}

// FindRetentionDurations returns the least time for which retention keeps content, or nil if retention is nil.
func (l *Ledger) FindRetentionDurations(ctx context.Context, retention *protocol.Retention) (*RetentionDurations, error) {
	if retention == nil {
		return nil, nil
	}
	effects, err := l.ComputeRetentionEffects(ctx, *retention)
	return &RetentionDurations{effects[ContentBlobs].duration, effects[ContentModels].duration}, err
}

// checkRetention refuses a retention that would delete content sooner than its signers were shown.
func (l *Ledger) checkRetention(ctx context.Context, file *ProposalFile) error {
	retention := file.Proposal.Action.SetRetention
	actual, err := l.FindRetentionDurations(ctx, retention)
	if err != nil {
		return err
	}
	// For a file without the field, they were shown the count multiplied by the period.
	shown := cmp.Or(file.RetentionDurations, new(ComputeRetentionDurations(*retention, l.State.Next.Config.Parameters.RoundPeriod)))
	for kind := range actual {
		if actual[kind] < shown[kind] {
			return fmt.Errorf("the proposal was created for (%s), but shorter rounds reduce that to (%s); create it again", shown, actual)
		}
	}
	return nil
}
