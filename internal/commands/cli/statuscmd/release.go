package statuscmd

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

// evaluatorsOutput describes the evaluators of a task. Release.Review has their verdicts.
type evaluatorsOutput struct {
	// Depots holds those of the roster that have an evaluator.
	Depots            protocol.DepotSet `json:"depots"`
	RequiredApprovals int               `json:"required_approvals"`
	// roster is that of the head. reviewRoster names the slots of Release.Review, or is nil if that decided nothing.
	roster, reviewRoster *protocol.Roster
}

// collectEvaluators returns nil if the task of view, which has parameters, has no evaluators.
func collectEvaluators(ctx context.Context, lightClient *client.Client, view *client.View,
	parameters *protocol.Parameters,
) (output *evaluatorsOutput, err error) {
	if len(parameters.Evaluators) == 0 {
		return nil, nil
	}
	roster, state := &view.Roster, &view.GetState().Release
	depots := parameters.GetEvaluatorKeys(roster).GetCommittee().GetMembers()
	output = &evaluatorsOutput{depots, roster.GetCommittee().GetWeakQuorum(), roster, roster}
	if !state.HasCandidate() && state.Review != (protocol.Review{}) {
		output.reviewRoster, err = fetchReviewRoster(ctx, lightClient, view)
	}
	return output, err
}

// fetchReviewRoster returns the roster under which Release.Review of view led to a decision, or nil if a proposal has
// dropped that candidate or the decision is older than the summaries that the client lists.
func fetchReviewRoster(ctx context.Context, lightClient *client.Client, view *client.View) (*protocol.Roster, error) {
	for _, count := range []int{recentSummaryCount, math.MaxInt} {
		summaries, err := lightClient.ListLastSummaries(ctx, view, count)
		if err != nil {
			return nil, err
		}
		for _, summary := range slices.Backward(summaries) {
			if summary.Review == view.GetState().Release.Review {
				return fetchParentRoster(ctx, lightClient, summary.Height)
			} else if summary.Decision.Verdict != "" {
				return nil, nil
			}
		}
	}
	return nil, nil
}

// fetchParentRoster returns the roster that committed the block at height.
func fetchParentRoster(ctx context.Context, lightClient *client.Client, height uint64) (*protocol.Roster, error) {
	parent, err := lightClient.GetHeader(ctx, height-1)
	if err != nil {
		return nil, err
	}
	return client.GetTypedObject[protocol.Roster](ctx, lightClient, parent.State.Roster)
}

func (o *evaluatorsOutput) printEvaluators(writer io.Writer, state *protocol.Release) {
	cmdutil.PrintLine(writer, "evaluators: a release needs %d approvals of %d", o.RequiredApprovals, o.Depots.Len())
	if expected := o.roster.GetCommittee().GetWriteQuorum(); o.Depots.Len() < expected {
		cmdutil.PrintLine(writer, "warning: fewer than %d depots have an evaluator, so faulty ones can block releases; "+
			"propose parameters --evaluators", expected)
	}
	if o.reviewRoster == nil {
		return
	}
	switch description := release.DescribeReview(state.Review, o.reviewRoster); {
	case description == "":
	case state.HasCandidate():
		cmdutil.PrintLine(writer, "the candidate so far: %s", description)
	case release.IsApproved(state.Review, o.reviewRoster.GetCommittee()):
		cmdutil.PrintLine(writer, "the last candidate: %s", description)
	default:
		cmdutil.PrintLine(writer, "warning: the last candidate had too few approvals: %s", description)
	}
}

var verdictExplanations = map[protocol.Verdict]string{
	protocol.VerdictNoWorse:       "the last candidate scored no worse than the released model",
	protocol.VerdictClearlyBetter: "the last candidate scored clearly better at most stops, but some units reported a large loss",
	protocol.VerdictUngated:       "warning: releases are not gated, because most trainers cannot evaluate; a poisoned model would reach the stops",
	protocol.VerdictNotBetter:     "the last candidate scored no better, which suffices only to replace an untrained initial model",
	protocol.VerdictClearlyWorse:  `warning: the last candidate scored clearly worse, and was not released; "audit --suspects" looks for compromised units`,
	protocol.VerdictTooFewScores:  "warning: at most a third of the sampled units scored the last candidate, so it was not released; their logs name the cause",
}

// staleReleaseRounds is two days, or eight candidates, with the default parameters.
const staleReleaseRounds = 576

// describeStaleRelease returns a note if the stops serve a replaced model, or an old one because of scores, or "".
func describeStaleRelease(state *protocol.Release, roundNumber uint64) string {
	const remedy = `; run "evaluate" with and without --training on some stops' files, and propose force-release if training is ahead`
	const replacedText = "stops still serve the model from before replace-model or the protocol upgrade"
	isWithheld := !state.IsHeld && state.LastVerdict == protocol.VerdictNotBetter
	switch age := roundNumber - state.Released.Round; {
	case state.Released.Round < state.ReplacedRound && isWithheld:
		return "warning: " + replacedText + remedy
	case state.Released.Round < state.ReplacedRound:
		return replacedText
	case age >= staleReleaseRounds && isWithheld:
		return fmt.Sprintf("the released model is %d rounds old: either training has converged, or scores withhold its gains%s", age, remedy)
	default:
		return ""
	}
}

func printRelease(writer io.Writer, state *protocol.Release, roundNumber uint64) {
	if len(state.ListModels()) == 0 {
		cmdutil.PrintLine(writer, "warning: stops install the model of every round, because protocol version 1 has no release gate")
		return
	}
	cmdutil.PrintLine(writer, "released: model %s of round %d", cmdutil.FormatShortHash(state.Released.Model.Model), state.Released.Round)
	if state.IsHeld {
		cmdutil.PrintLine(writer, "operators hold this release until they commit resume-release")
	}
	if state.LastVerdict != "" {
		cmdutil.PrintLine(writer, "%s", verdictExplanations[state.LastVerdict])
	}
	if warning := describeStaleRelease(state, roundNumber); warning != "" {
		cmdutil.PrintLine(writer, "%s", warning)
	}
	if candidate := &state.Candidate; state.HasCandidate() {
		cmdutil.PrintLine(writer, "candidate: round %d, with %s so far and a verdict in %s", candidate.Model.Round,
			cmdutil.FormatCount(int(release.CountScores(&candidate.Tally)), "score"), cmdutil.FormatCount(int(candidate.DownloadRounds+candidate.ScoringRounds), "round"))
	}
}
