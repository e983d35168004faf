package devnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// FinishedRound is a round that was opened and has an outcome.
type FinishedRound struct {
	Summary protocol.Summary
	// Opening is the ledger state in the block that opened the round.
	Opening  protocol.State
	Manifest *protocol.Manifest
	// ModelTime is when the reader held the verified new model. It is zero for a void round.
	ModelTime time.Time
}

// FetchFinishedRound downloads the new model, the opening state and the manifest of the
// round of summary, which was not skipped. It waits while the network is unreachable.
func FetchFinishedRound(ctx context.Context, reader *client.Task, summary *protocol.Summary) (*FinishedRound, error) {
	round := &FinishedRound{Summary: *summary}
	return round, client.RetryWhileUnavailable(ctx, func() error {
		if summary.Outcome == protocol.OutcomeAggregated && round.ModelTime.IsZero() {
			modelFile := client.ModelFile{Hash: summary.Model.Model, Round: summary.Round, Config: summary.Config}
			if _, err := reader.DownloadModel(ctx, modelFile, nil); err != nil {
				return fmt.Errorf("model of round %d: %w", summary.Round, err)
			}
			round.ModelTime = time.Now()
		}
		opening, err := reader.GetHeader(ctx, summary.OpenHeight)
		if err != nil {
			return err
		}
		round.Opening = opening.State
		round.Manifest, err = reader.GetManifest(ctx, summary.Round)
		return err
	})
}

// watchRounds prints every outcome. It returns the summaries of each task for the rounds that opened after
// startTime, once isTrainingComplete accepts those of the task "default".
func (l *launcher) watchRounds(ctx context.Context, reader *client.Client, startTime time.Time,
) (map[protocol.TaskName][]protocol.Summary, error) {
	startTimestamp, readers := protocol.NewTimestamp(startTime), &taskReaders{client: reader}
	trained := map[protocol.TaskName][]protocol.Summary{}
	isComplete := func() bool {
		return l.RoundCount > 0 && isTrainingComplete(trained[protocol.DefaultTask], l.RoundCount)
	}
	return trained, FollowRounds(ctx, reader, func(result *client.SyncResult) (bool, error) {
		summaries, err := readers.listNewSummaries(ctx, result.View)
		for _, summary := range summaries {
			if summary.Time < startTimestamp || summary.Task == protocol.DefaultTask && isComplete() {
				continue
			}
			if summary.Reason == protocol.ReasonSkipped {
				if !result.View.GetState().HasTasks() { // An idle task also skips its numbers.
					l.PrintLine("round %s  skipped: the network was stopped, or the previous round finished late", formatRoundRange(summary.FirstRound, summary.Round))
				}
				continue
			}
			round, err := FetchFinishedRound(ctx, reader.SelectTask(summary.Task), &summary)
			if err != nil {
				return false, err
			}
			isResumed := round.Opening.Round.OpenTime < startTimestamp
			l.printRound(round, isResumed)
			if l.RoundCount > 0 && !isResumed {
				trained[summary.Task] = append(trained[summary.Task], summary)
			}
		}
		return isComplete(), err
	})
}

// isTrainingComplete reports whether trained has roundCount rounds, and a model or maxVoidRoundCount rounds.
func isTrainingComplete(trained []protocol.Summary, roundCount uint) bool {
	hasModel := slices.ContainsFunc(trained, func(summary protocol.Summary) bool { return summary.Outcome == protocol.OutcomeAggregated })
	return uint(len(trained)) >= roundCount && (hasModel || len(trained) >= maxVoidRoundCount)
}

func formatRoundRange(firstRound, lastRound uint64) string {
	if firstRound == lastRound {
		return fmt.Sprint(firstRound)
	}
	return fmt.Sprintf("%d-%d", firstRound, lastRound)
}

func (l *launcher) printRound(round *FinishedRound, isResumed bool) {
	summary, opening := &round.Summary, &round.Opening.Round
	receiptTime, hasReceipt := l.receipts.removeLatest(summary.Round)
	fields := []string{fmt.Sprintf("saved %d/%d", summary.CommittedCount, summary.SampledCount)}
	if summary.Outcome == protocol.OutcomeVoid {
		fields = append(fields, "void: "+string(summary.Reason))
	} else {
		fields = append(fields, fmt.Sprintf("loss %.4f  model %.8s", summary.MedianLoss.ToFloat(), summary.Model.Model))
		if hasReceipt {
			fields = append(fields, fmt.Sprintf("last receipt %.2fs", receiptTime.Sub(opening.OpenTime.ToTime()).Seconds()))
		}
		fields = append(fields, fmt.Sprintf("publication %.2fs", round.ModelTime.Sub(opening.Deadline.ToTime()).Seconds()))
		fields = append(fields, formatExclusions(round.Manifest.Exclusions, l.network.Genesis.Units))
	}
	if round.Opening.HasTasks() {
		fields = slices.Insert(fields, 0, fmt.Sprint("task ", summary.Task))
	}
	if isResumed {
		fields = append(fields, "(opened in the previous run)")
	}
	l.PrintLine("round %d  %s", summary.Round, strings.Join(fields, "  "))
	if events := release.DescribeEvents(summary); len(events) > 0 {
		l.PrintLine("  %s", strings.Join(events, "; "))
	}
}

// formatExclusions names the first exclusions with their stop and rule. units is sorted.
func formatExclusions(exclusions []protocol.Exclusion, units []protocol.Unit) string {
	var descriptions []string
	for _, exclusion := range exclusions[:min(len(exclusions), maxNamedExclusions)] {
		name := fmt.Sprintf("%.8s", exclusion.Unit)
		if index, isFound := slices.BinarySearchFunc(units, protocol.Unit{Key: exclusion.Unit}, protocol.CompareUnits); isFound {
			name = units[index].Name
		}
		rule := string(exclusion.Rule)
		if exclusion.Rule == protocol.RuleL2Bound {
			rule = fmt.Sprintf("%.1fx %s", math.Sqrt(float64(exclusion.Value))/protocol.StepsPerBound, rule)
		}
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", name, rule))
	}
	if len(exclusions) > maxNamedExclusions {
		descriptions = append(descriptions, "...")
	}
	return strings.TrimSuffix(fmt.Sprintf("excluded %d: %s", len(exclusions), strings.Join(descriptions, ", ")), ": ")
}

// auditRounds audits the rounds of summaries, and fails if all of them are void.
func (l *launcher) auditRounds(ctx context.Context, reader *client.Client, summaries []protocol.Summary) error {
	firstRound, lastRound := summaries[0].Round, summaries[len(summaries)-1].Round
	modelCount, task, subject := 0, summaries[0].Task, formatRoundRange(firstRound, lastRound)
	if task != protocol.DefaultTask {
		subject += fmt.Sprint(" of task ", task)
	}
	report, err := audit.Run(ctx, reader, audit.Options{Task: task, FirstRound: firstRound, LastRound: lastRound, OnRound: func(round audit.RoundReport) {
		if round.Outcome == protocol.OutcomeAggregated && round.Content == audit.ContentVerified {
			modelCount++
		}
	}})
	if err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	l.PrintLine("audit passed for rounds %s: %d blocks, %d signatures and %d updates verified, %d of %d models recomputed bit for bit",
		subject, report.BlockCount, report.SignatureCount, report.BlobCount, modelCount, len(summaries))
	if modelCount == 0 {
		return errors.New("no round produced a model; the logs of the units in " + l.Directory + " name the cause")
	}
	return nil
}

// saveModel writes the model after the round of summary to OutputPath, if that is set.
func (l *launcher) saveModel(ctx context.Context, reader *client.Client, summary *protocol.Summary) error {
	if l.OutputPath == "" {
		l.PrintLine("the network is deleted; --output FILE keeps its model, and --directory DIR all of it")
		return nil
	}
	file := client.ModelFile{Hash: summary.Model.Model, Round: summary.Round, Config: summary.Config}
	_, err := modelfile.Download(ctx, reader.SelectTask(protocol.DefaultTask), file, l.OutputPath, true)
	if err != nil {
		return fmt.Errorf("save the model after round %d: %w", summary.Round, err)
	}
	l.PrintLine("wrote the model after round %d to %s", summary.Round, l.OutputPath)
	return nil
}
