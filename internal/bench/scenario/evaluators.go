package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/evaluator"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

func (s *Scenario) validateEvaluators() error {
	count, committee := s.Rounds.EvaluatorCount, s.getCommitteeAfter(0)
	if count == 0 {
		return nil
	} else if s.Model.ParameterCount > 0 || s.ProtocolVersion < protocol.Version5 {
		return errors.New("rounds.evaluators requires protocol version 5, and no model.parameters")
	}
	return checkRange("rounds.evaluators", count, committee.GetWriteQuorum(), committee.Len())
}

func (s *Scenario) listEvaluators() (evaluators []protocol.Evaluator) {
	for depotIndex := range s.Rounds.EvaluatorCount {
		keys := s.buildKeyPlan()
		evaluators = append(evaluators, protocol.Evaluator{
			Depot:       devnet.FormatDepotName(depotIndex),
			OperatorKey: keys.DeriveKey(devnet.RoleOperator, depotIndex).GetPublicKey(),
			Key:         keys.DeriveKey(devnet.RoleEvaluator, depotIndex).GetPublicKey(),
		})
	}
	return evaluators
}

// isEvaluatorHostile reports whether the depot of an evaluator is Byzantine at any time.
func (s *Scenario) isEvaluatorHostile(depotIndex int) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool {
		return fault.isByzantine() && slices.Contains(fault.Depots, depotIndex)
	})
}

// runEvaluator runs the evaluator of a depot until ctx ends. An honest one is the real daemon, which restarts
// periodically. It validates on the data of the first units.
func (o *observer) runEvaluator(ctx context.Context, depotIndex int) error {
	key := o.buildKeyPlan().DeriveKey(devnet.RoleEvaluator, depotIndex)
	directory := filepath.Join(o.Directory, fmt.Sprint("evaluator-", depotIndex))
	err := os.MkdirAll(directory, 0o700)
	for stopIndex := range validationStopCount {
		rows := series.GenerateSeries(o.Seed, stopIndex).FormatCSV()
		rows = bytes.Replace(rows, []byte("timestamp"), []byte("interval_start"), 1) // The first is ambiguous.
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, fmt.Sprint(stopIndex, ".csv")), rows, 0o600))
	}
	validations := map[protocol.TaskName]*evaluator.Validation{}
	for _, name := range o.listTaskNames() {
		validations[name] = &evaluator.Validation{Patterns: []string{filepath.Join(directory, "*.csv")}}
	}
	for err == nil && ctx.Err() == nil {
		var reader *client.Client
		if reader, err = o.openClient(o.network, client.Options{StateDirectory: directory}); err != nil {
			break
		}
		lifetime, cancel := context.WithTimeout(ctx, (evaluatorRestartPeriods * o.Rounds.Period).ToDuration())
		if o.isEvaluatorHostile(depotIndex) {
			o.submitConflictingVerdicts(lifetime, reader, key)
		} else {
			err = (&evaluator.Evaluator{
				Client: reader, Key: key, Directory: directory, Validations: validations,
				MaxLossRatio: release.DefaultMaxLossRatio, Timeout: o.Rounds.Period.ToDuration(),
				Logger: slog.New(slog.NewTextHandler(o.Runtime.getLogOutput(), nil)).With("evaluator", depotIndex),
			}).Run(lifetime)
		}
		cancel()
		err = errors.Join(err, reader.Close())
	}
	return err
}

// submitConflictingVerdicts approves and rejects each candidate at once, in every round. The promise check
// reports a second verdict that commits.
func (o *observer) submitConflictingVerdicts(ctx context.Context, reader *client.Client, key *protocol.PrivateKey) {
	var submissions sync.WaitGroup
	defer submissions.Wait()
	// A hostile evaluator has no use for errors.
	_ = devnet.FollowRounds(ctx, reader, func(result *client.SyncResult) (bool, error) {
		for _, name := range o.listTaskNames() {
			view, err := reader.SelectTask(name).LoadView(ctx, result.View)
			if err != nil || !view.GetState().Release.HasCandidate() {
				continue
			}
			for _, isApproved := range []bool{true, false} {
				verdict := protocol.SignEvaluation(o.network.ID, key, view.GetState(), isApproved)
				submissions.Go(func() { _ = reader.SubmitEvaluation(ctx, verdict) })
			}
		}
		return false, nil
	})
}

// checkReviews requires a decision, and in a round that must aggregate the verdicts of all honest evaluators.
func (m *merger) checkReviews() {
	if m.scenario.Rounds.EvaluatorCount == 0 {
		return
	}
	m.report.ReviewedCounts = map[protocol.Effect]int{}
	for _, record := range m.orderedRounds {
		for _, task := range record.listTasks() {
			summary := &task.Summary
			if summary.Decision.Verdict == "" {
				continue
			}
			m.report.ReviewedCounts[summary.Decision.Effect]++
			for depotIndex := range summary.Review.Missing.All() {
				if !m.scenario.isEvaluatorHostile(depotIndex) &&
					m.scenario.Checks.getExpectedOutcome(record.Ordinal) == protocol.OutcomeAggregated {
					m.report.addViolation("round %d of task %s lacks the verdict of the honest evaluator %d",
						summary.Round, summary.Task, depotIndex)
				}
			}
		}
	}
	if len(m.report.ReviewedCounts) == 0 {
		m.report.addViolation("no candidate was decided beside the evaluators")
	}
}
