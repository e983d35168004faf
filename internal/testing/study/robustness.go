package study

import (
	"context"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/suspect"
)

// earlyRound is the first of the two rounds at which MeasureAttacks reports.
const earlyRound = 120

// attackerPercents holds the shares of the units that are compromised.
var attackerPercents = []int{10, 20}

// Names of the cases without attackers. Losses are relative to that of referenceName.
const (
	referenceName = "unquantized FedAvg"
	plainName     = "plain FedAvg"
	noAttackName  = "no attack"
)

// Detection compares a suspect report with the true attackers.
type Detection struct {
	AttackerCount, ReportedAttackerCount, ReportedHonestCount int
}

func scoreFindings(findings []suspect.Finding, attackerCount int) Detection {
	detection := Detection{AttackerCount: attackerCount}
	for _, finding := range findings {
		if parseStopIndex(finding.Unit) < attackerCount {
			detection.ReportedAttackerCount++
		} else {
			detection.ReportedHonestCount++
		}
	}
	return detection
}

// formatDetections returns precision and recall over runs, and the honest units reported per run.
func formatDetections[T any](runs []T, getDetection func(T) Detection) []string {
	var total Detection
	for _, run := range runs {
		detection := getDetection(run)
		total.AttackerCount += detection.AttackerCount
		total.ReportedAttackerCount += detection.ReportedAttackerCount
		total.ReportedHonestCount += detection.ReportedHonestCount
	}
	formatShare := func(count int) string {
		if count == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%%", 100*float64(total.ReportedAttackerCount)/float64(count))
	}
	return []string{
		formatShare(total.ReportedAttackerCount + total.ReportedHonestCount),
		formatShare(total.AttackerCount),
		fmt.Sprintf("%.1f", float64(total.ReportedHonestCount)/float64(len(runs))),
	}
}

// AttackRun is the result of one case with one seed.
type AttackRun struct {
	// Losses holds the held-out loss after every curvePeriod rounds, and Ratios its ratio to that
	// of the reference with the same seed.
	Losses, Ratios []float64
	// BackdoorSuccess is the result of measureBackdoor on the last model.
	BackdoorSuccess float64
	// The detections are those of the reports that end at earlyRound and at the last round.
	EarlyDetection, LateDetection                        Detection
	HonestCount, HonestClippedCount, HonestExcludedCount int
}

// AttackCase is one attack by one share of the units, or a case without attackers.
type AttackCase struct {
	Name            string
	AttackerPercent int
	// Runs has an element per seed.
	Runs []AttackRun
}

func (c *AttackCase) formatName() string {
	if c.AttackerPercent == 0 {
		return c.Name
	}
	return fmt.Sprintf("%s, %d%%", c.Name, c.AttackerPercent)
}

// AttackReport is the result of MeasureAttacks. Its first case is the reference.
type AttackReport struct {
	RoundCount int
	Cases      []AttackCase
}

// MeasureAttacks runs each of the named attacks from the first round, on synthetic stops.
func MeasureAttacks(ctx context.Context, settings Settings, attackNames []string) (*AttackReport, error) {
	if err := settings.validate(earlyRound + auditRoundCount); err != nil {
		return nil, err
	}
	if err := checkAttackNames(attackNames); err != nil {
		return nil, err
	}
	cases := []AttackCase{{Name: referenceName}, {Name: plainName}, {Name: noAttackName}}
	for _, name := range attackNames {
		for _, percent := range attackerPercents {
			cases = append(cases, AttackCase{Name: name, AttackerPercent: percent})
		}
	}
	runs, err := runCases(ctx, &settings, len(cases), func(ctx context.Context, s *simulation, product *productAggregator, index int) (AttackRun, error) {
		return runAttackCase(ctx, s, product, &cases[index], settings.RoundCount)
	})
	if err != nil {
		return nil, err
	}
	for caseIndex := range cases {
		cases[caseIndex].Runs = runs[caseIndex]
		for seedIndex := range runs[caseIndex] {
			run := &runs[caseIndex][seedIndex]
			for index, loss := range run.Losses {
				run.Ratios = append(run.Ratios, loss/runs[0][seedIndex].Losses[index])
			}
		}
	}
	return &AttackReport{RoundCount: settings.RoundCount, Cases: cases}, nil
}

// runCases passes runCase a new simulation on synthetic stops for each case and seed, and returns
// the results by case and then by seed.
func runCases[T any](ctx context.Context, settings *Settings, caseCount int,
	runCase func(ctx context.Context, s *simulation, product *productAggregator, caseIndex int) (T, error),
) ([][]T, error) {
	seedCount := len(settings.Seeds)
	populations := make([]*population, seedCount)
	for index, seed := range settings.Seeds {
		populations[index] = generatePopulation(uint64(seed), settings.StopCount)
	}
	results, err := runParallel(ctx, caseCount*seedCount, func(ctx context.Context, index int) (result T, err error) {
		s, product, err := newSimulation(settings, populations[index%seedCount], uint64(settings.Seeds[index%seedCount]))
		if err != nil {
			return result, err
		}
		return runCase(ctx, s, product, index/seedCount)
	})
	return slices.Collect(slices.Chunk(results, seedCount)), err
}

func runAttackCase(ctx context.Context, s *simulation, product *productAggregator, c *AttackCase, roundCount int) (run AttackRun, err error) {
	switch c.Name {
	case referenceName:
		s.aggregator = newFloatAggregator(s.config, s.seed)
	case plainName:
		s.aggregator = newPlainAggregator(s.seed)
	default:
		s.startAttack(c.Name, c.AttackerPercent)
	}
	earlyFindings, err := s.auditUntil(ctx, product, earlyRound)
	if err != nil {
		return run, err
	}
	lateFindings, err := s.auditUntil(ctx, product, roundCount)
	if err != nil {
		return run, err
	}
	model, err := s.aggregator.getModel()
	if err != nil {
		return run, err
	}
	run = AttackRun{
		Losses:              s.losses,
		EarlyDetection:      scoreFindings(earlyFindings, s.attackerCount),
		LateDetection:       scoreFindings(lateFindings, s.attackerCount),
		HonestCount:         product.honestCount,
		HonestClippedCount:  product.honestClippedCount,
		HonestExcludedCount: product.honestExcludedCount,
	}
	run.BackdoorSuccess, err = measureBackdoor(model, s.population.validation)
	return run, err
}

// FormatMarkdown returns a table of losses and a table of suspect reports.
func (r *AttackReport) FormatMarkdown() string {
	losses := newTable("Case", fmt.Sprint("Round ", earlyRound), fmt.Sprint("Round ", r.RoundCount), "Backdoor success")
	detections := newTable("Case", "Early precision", "Early recall", "Early false positives", "Late precision", "Late recall", "Late false positives")
	var honestCount, clippedCount, excludedCount int
	for _, c := range r.Cases[1:] {
		losses.addRow(c.formatName(),
			formatRange("%.3f", c.Runs, func(run AttackRun) float64 { return run.Ratios[earlyRound/curvePeriod-1] }),
			formatRange("%.3f", c.Runs, func(run AttackRun) float64 { return run.Ratios[len(run.Ratios)-1] }),
			formatRange("%.0f%%", c.Runs, func(run AttackRun) float64 { return 100 * run.BackdoorSuccess }))
		if c.Name != plainName {
			detections.addRow(slices.Concat([]string{c.formatName()},
				formatDetections(c.Runs, func(run AttackRun) Detection { return run.EarlyDetection }),
				formatDetections(c.Runs, func(run AttackRun) Detection { return run.LateDetection }))...)
		}
		for _, run := range c.Runs {
			honestCount, clippedCount, excludedCount = honestCount+run.HonestCount, clippedCount+run.HonestClippedCount, excludedCount+run.HonestExcludedCount
		}
	}
	referenceLoss := formatRange("%.4f", r.Cases[0].Runs, func(run AttackRun) float64 { return run.Losses[len(run.Losses)-1] })
	return fmt.Sprintf("Held-out loss relative to %s, whose last loss is %s:\n\n%s\nOf %d honest updates, %d were clipped and %d excluded.\n\n%s",
		referenceName, referenceLoss, losses, honestCount, clippedCount, excludedCount, detections)
}
