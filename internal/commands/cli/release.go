package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/ledger/release"
	"github.com/ciderlane/fedledger/protocol"
)

func newHoldBuilder(isHeld bool) actionBuilder {
	return func(*cobra.Command, []string, *governedLedger) (protocol.Action, error) {
		return protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: isHeld}}, nil
	}
}

func buildForcedRelease(command *cobra.Command, arguments []string, ledger *governedLedger) (protocol.Action, error) {
	round, err := parseUnsigned("ROUND", arguments[0], 64)
	if err != nil {
		return protocol.Action{}, err
	}
	model, err := ledger.client.GetRoundModel(command.Context(), round)
	return protocol.Action{ForceRelease: &model}, err
}

// checkForcedRelease compares actual with the summary of its round, which the chain cannot do.
func (l *governedLedger) checkForcedRelease(ctx context.Context, actual protocol.RoundModel) error {
	expected, err := l.client.GetRoundModel(ctx, actual.Round)
	if err == nil && actual != expected {
		return fmt.Errorf("proposal releases %+v, but the ledger has %+v", actual, expected)
	}
	return err
}

// printReleaseEffects names the effects on the released model that the author of proposal may not expect.
func (l *governedLedger) printReleaseEffects(writer io.Writer, proposal *protocol.Proposal) {
	state, action := l.view.GetState(), &proposal.Action
	if action.ForceRelease != nil && state.Version != protocol.Version1 && !state.Release.IsHeld {
		printLine(writer, "the next candidate that scores no worse replaces it; hold-release prevents that")
	}
	if state.Version == protocol.Version1 || action.RollBackModel == nil && action.ReplaceModel == nil {
		return
	}
	next, err := l.previewProposal(*proposal)
	if err != nil { // checkProposal reports it.
		return
	}
	released, scheduled, forced := state.Release.Released.Round, l.state.ReleaseActions.Forced, next.ReleaseActions.Forced
	switch {
	case forced == nil || forced.Round == released:
		printLine(writer, "stops keep the model of round %d until the next release", released)
	case action.RollBackModel != nil && forced.Round == action.RollBackModel.Round:
		printLine(writer, "stops also return to this model, instead of the released round %d", released)
	default:
		printLine(writer, "stops still get the model of round %d, which an earlier proposal of this round releases; to cancel that, also commit force-release %d in this round",
			forced.Round, released)
	}
	if scheduled != nil && (forced == nil || forced.Round > scheduled.Round) {
		printLine(writer, "that requires a commit in round %d; after it, stops have the model of round %d, which an earlier rollback releases", state.Round.Number, scheduled.Round)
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
		printLine(writer, "warning: stops install the model of every round, because protocol version 1 has no release gate")
		return
	}
	printLine(writer, "released: model %s of round %d", formatShortHash(state.Released.Model.Model), state.Released.Round)
	if state.IsHeld {
		printLine(writer, "operators hold this release until they commit resume-release")
	}
	if state.LastVerdict != "" {
		printLine(writer, "%s", verdictExplanations[state.LastVerdict])
	}
	if warning := describeStaleRelease(state, roundNumber); warning != "" {
		printLine(writer, "%s", warning)
	}
	if candidate := &state.Candidate; state.HasCandidate() {
		printLine(writer, "candidate: round %d, with %s so far and a verdict in %s", candidate.Model.Round,
			formatCount(int(release.CountScores(&candidate.Tally)), "score"), formatCount(int(candidate.DownloadRounds+candidate.ScoringRounds), "round"))
	}
}

// checkEvaluation describes whether unitTrainer, which has run once, can score candidates.
func checkEvaluation(ctx context.Context, unitTrainer trainer.Trainer, request *trainer.Request) (string, error) {
	evaluator, isEvaluator := unitTrainer.(trainer.Evaluator)
	if !isEvaluator || !evaluator.CanEvaluate() {
		return "it cannot evaluate, so this unit scores no release candidates", nil
	}
	loss, err := evaluator.Evaluate(ctx, request)
	if errors.Is(err, trainer.ErrNoData) {
		return "too little held-out data to score release candidates", nil
	}
	return fmt.Sprintf("held-out loss %.4g", loss), err
}
