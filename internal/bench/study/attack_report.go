package study

import (
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

func (r *AttackRun) countEffects(effect protocol.Effect) (count float64) {
	for _, decision := range r.Decisions {
		if decision.Effect == effect {
			count++
		}
	}
	return count
}

// findWorstRelease returns the largest BestLossRatio, or 0 without a release.
func (r *AttackRun) findWorstRelease() (ratio float64) {
	for _, decision := range r.Decisions {
		ratio = max(ratio, decision.BestLossRatio)
	}
	return ratio
}

// listRelativeRuns returns the runs of c with each loss divided by that of its seed's reference.
func (r *AttackReport) listRelativeRuns(c *AttackCase) []AttackRun {
	runs := slices.Clone(c.Runs)
	for seedIndex, reference := range r.References {
		run := &runs[seedIndex]
		run.TrainingLoss, run.InitialLoss = run.TrainingLoss/reference.Loss, run.InitialLoss/reference.Loss
		for _, quality := range []*Quality{&run.Released, &run.Installed, &run.AtStops} {
			quality.Loss, quality.BusiestLoss = quality.Loss/reference.Loss, quality.BusiestLoss/reference.BusiestLoss
		}
	}
	return runs
}

// FormatMarkdown returns tables of the losses, the backdoors and the suspect reports.
func (r *AttackReport) FormatMarkdown() string {
	losses := newTable("Attack", "Training model", "Released model", "Installed models", "At stops", "At the busiest stops", "Releases", "Unapproved", "Worst release over the best earlier one", "Returns", "Last bound")
	backdoors := newTable("Attack", "Success in the released model", "Success at stops")
	detections := newTable("Attack", "Early precision", "Early recall", "Early false positives", "Late precision", "Late recall", "Late false positives")
	var honestCount, excludedCount int
	for _, c := range r.Cases {
		name, runs := fmt.Sprintf("%s, %d%%", c.Name, c.AttackerPercent), r.listRelativeRuns(&c)
		losses.addRow(name,
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.TrainingLoss }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.Released.Loss }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.Installed.Loss }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.AtStops.Loss }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.AtStops.BusiestLoss }),
			formatRange("%.0f", runs, func(run AttackRun) float64 { return run.countEffects(protocol.EffectReleased) }),
			formatRange("%.0f", runs, func(run AttackRun) float64 { return run.countEffects(protocol.EffectUnapproved) }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return run.findWorstRelease() }),
			formatRange("%.0f", runs, func(run AttackRun) float64 { return run.countEffects(protocol.EffectReturned) }),
			formatRange("%.3f", runs, func(run AttackRun) float64 { return float64(run.Bound) }))
		if slices.ContainsFunc(attacks, func(a attack) bool { return a.name == c.Name && a.setTrigger != nil }) {
			backdoors.addRow(name,
				formatRange("%.1f%%", runs, func(run AttackRun) float64 { return 100 * run.Released.BackdoorSuccess }),
				formatRange("%.1f%%", runs, func(run AttackRun) float64 { return 100 * run.AtStops.BackdoorSuccess }))
		}
		detections.addRow(slices.Concat([]string{name},
			formatDetections(runs, func(run AttackRun) Detection { return run.EarlyDetection }),
			formatDetections(runs, func(run AttackRun) Detection { return run.LateDetection }))...)
		for _, run := range runs {
			honestCount, excludedCount = honestCount+run.HonestCount, excludedCount+run.HonestExcludedCount
		}
	}
	return fmt.Sprintf("Worst loss of the measured rounds, relative to %s without attack and defenses. The released model starts at %s.\n\n"+
		"%s\n%d of %d honest updates were excluded.\n\n%s\n%s",
		formatRange("%.4f", r.References, func(reference Quality) float64 { return reference.Loss }),
		formatRange("%.3f", r.listRelativeRuns(&r.Cases[0]), func(run AttackRun) float64 { return run.InitialLoss }),
		losses, excludedCount, honestCount, backdoors, detections)
}
