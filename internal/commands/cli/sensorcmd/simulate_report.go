package sensorcmd

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
	"github.com/ciderlane/fedledger/protocol"
)

// simulationResult is the output of simulate.
type simulationResult struct {
	Summary    string `json:"summary"`
	StopCount  int    `json:"stop_count"`
	RoundCount int    `json:"round_count"`
	SampleSize uint32 `json:"sample_size"`
	IsDataRaw  bool   `json:"raw_data,omitzero"`
	// L2Bounds are those of the simulation.
	L2Bounds        []protocol.Float32         `json:"l2_bounds"`
	Recommendations []simulator.Recommendation `json:"recommendations"`
	*simulator.Report
}

var predictorLabels = map[string]string{
	simulator.ForecastAtStops:  "forecast at stops",
	simulator.SharedModel:      "shared model",
	simulator.EachStopAlone:    "each stop alone",
	simulator.LocalLinearModel: "each stop alone, linear model",
	simulator.CentralTraining:  "central training",
	simulator.TrainingModel:    "training model",
	simulator.WithoutNoise:     "training model without noise",
	simulator.WithoutEncoding:  "training model without encoding",
	"previous_hour":            "last hour's value",
	"previous_week":            "last week's value",
}

// formatPercent rounds fraction to a tenth of a percent, without a negative zero.
func formatPercent(fraction float64) string {
	return strings.Replace(fmt.Sprintf("%.1f%%", 100*fraction), "-0.0", "0.0", 1)
}

func (r *simulationResult) formatSummary() string {
	verb, baseline := "lowers", predictorLabels[r.GainBaseline]
	if r.FederationGain < 0 {
		verb = "raises"
	}
	if r.GainBaseline == simulator.LocalLinearModel {
		baseline = "each stop alone with a linear model"
	}
	costs := "the encoding costs the training model " + formatPercent(r.EncodingCost)
	if r.NoiseCost != nil {
		costs = fmt.Sprintf("the noise costs the training model %s and the encoding %s", formatPercent(*r.NoiseCost), formatPercent(r.EncodingCost))
	}
	return fmt.Sprintf("Federation %s the loss by %s against %s, and is better at %d of %s; %s.",
		verb, formatPercent(math.Abs(r.FederationGain)), baseline, r.GainingStopCount, cmdutil.FormatCount(r.ScoredStopCount, "stop"), costs)
}

func printSimulation(writer io.Writer, r *simulationResult) error {
	headings := []any{"PREDICTOR", "LOSS", "MEAN ABSOLUTE ERROR", "ROOT MEAN SQUARED ERROR"}
	if r.UsesTrainerLoss {
		headings = []any{"PREDICTOR", "HELD-OUT LOSS OF THE TRAINER"}
	}
	table := cmdutil.NewTable(writer, headings...)
	for _, metrics := range r.Metrics {
		cells := []any{predictorLabels[metrics.Predictor], fmt.Sprintf("%.4f", metrics.Loss), fmt.Sprintf("%.3f", metrics.MeanAbsoluteError), fmt.Sprintf("%.3f", metrics.RootMeanSquaredError)}
		table.AddRow(cells[:len(headings)]...)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	cmdutil.PrintLine(writer, "")
	if len(r.RoundMetrics) > 0 {
		last := r.RoundMetrics[len(r.RoundMetrics)-1]
		table = cmdutil.NewTable(writer, fmt.Sprint("METRIC IN ROUND ", last.Round), "MASKED", "COUNT", "MEAN", "25%", "50%", "75%")
		for _, s := range last.Statistics {
			table.AddRow(s.Spec.Name, !s.Spec.IsUnmasked, s.Count, s.Mean, s.LowerQuartile, s.Median, s.UpperQuartile)
		}
		if err := table.Flush(); err != nil {
			return err
		}
		cmdutil.PrintLine(writer, "")
	}
	if r.IsDataRaw {
		cmdutil.PrintLine(writer, "Raw data gets no noise, so a network would publish updates that may reveal it.")
	} else if r.UsesTrainerLoss {
		cmdutil.PrintLine(writer, "The trainer cannot predict, so stops have no forecast from this model. Pass predict_counts to run_trainer for the full comparison.")
	} else {
		cmdutil.PrintLine(writer, "scored %d of %s with a reading", r.HourCount, cmdutil.FormatCount(r.HourCount+r.UnscoredHourCount, "held-out hour"))
	}
	if r.ReleasedRound == 0 {
		cmdutil.PrintLine(writer, "nothing was released, so the shared model is the initial one; try more --rounds")
	} else {
		cmdutil.PrintLine(writer, "the shared model is the release of round %d, and the training model that of round %d", r.ReleasedRound, r.RoundCount)
	}
	if r.BranchRound > 0 {
		cmdutil.PrintLine(writer, "the runs without noise or encoding branch off after round %d, so the costs are those of the later rounds", r.BranchRound)
	}
	for _, decision := range r.Decisions {
		if decision.Effect == protocol.EffectReturned {
			cmdutil.PrintLine(writer, "the candidate of round %d was clearly worse, and training returned to round %d", decision.CandidateRound, decision.BaselineRound)
		}
	}
	if r.VoidRoundCount > 0 {
		cmdutil.PrintLine(writer, "%s had fewer than --min-updates", cmdutil.FormatCount(r.VoidRoundCount, "void round"))
	}
	cmdutil.PrintLine(writer, "recommended: --l2-bound %s", new(netconfig.BoundsValue(simulator.ListBounds(r.Recommendations))))
	cmdutil.PrintLine(writer, "")
	cmdutil.PrintLine(writer, "%s", r.Summary)
	return nil
}
