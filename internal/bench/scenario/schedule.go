package scenario

import (
	"cmp"
	"context"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// scheduleHandlers receives the progress of a run. Each handler may be nil, and blocks the
// following ones. A round's ordinal counts the measured rounds from 1, so warm-up rounds
// have ordinals up to 0. It differs from the round number, which may be skipped.
type scheduleHandlers struct {
	// onSetup gets a view of the setup round and of each missed round.
	onSetup func(view *client.View) error
	// onOpen gets the first view in which a round is the current one.
	onOpen func(ordinal int, view *client.View) error
	// onFinish gets the summary of each round.
	onFinish func(ordinal int, summary *protocol.Summary) error
}

// followSchedule follows the ledger until the last measured round has finished. All
// processes of a run get the same ordinals, without communicating, also after a restart.
func (s *Scenario) followSchedule(ctx context.Context, reader *client.Client, handlers scheduleHandlers) error {
	setupConfigs := []protocol.Hash{protocol.HashValue(&reader.GetNetwork().Genesis.Config), protocol.HashValue(s.buildMissedRoundConfig())}
	isInSetup := true
	ordinal, roundNumber := 1-s.Rounds.WarmupCount, uint64(0)
	return devnet.FollowRounds(ctx, reader, func(result *client.SyncResult) (isDone bool, err error) {
		currentNumber := result.View.GetRound().Number
		if isInSetup && slices.Contains(setupConfigs, result.View.GetState().Config) {
			if roundNumber = currentNumber; handlers.onSetup != nil {
				err = handlers.onSetup(result.View)
			}
			return false, err
		}
		isInSetup, roundNumber = false, cmp.Or(roundNumber, 1)
		for roundNumber < currentNumber {
			summary, err := findSummary(ctx, reader.SelectTask(protocol.DefaultTask), result.Summaries, roundNumber)
			if err != nil {
				return false, err
			}
			if roundNumber = summary.Round + 1; summary.Reason == protocol.ReasonSkipped || slices.Contains(setupConfigs, summary.Config) {
				continue
			}
			if handlers.onFinish != nil {
				err = handlers.onFinish(ordinal, summary)
			}
			ordinal++
			if err != nil || ordinal > s.Rounds.Count {
				return true, err
			}
		}
		if handlers.onOpen != nil {
			err = handlers.onOpen(ordinal, result.View)
		}
		return false, err
	})
}
