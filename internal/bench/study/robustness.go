package study

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// noAttackName is the name of the case without attackers.
const noAttackName = "none"

// Scenario describes the attacks of MeasureAttacks.
type Scenario struct {
	// Each attack runs with each share of compromised units.
	AttackNames      []string
	AttackerPercents []int
	// CleanRoundCount rounds precede the attack, the outage and the change of the data.
	CleanRoundCount int
	// OfflinePercent is the share of the sampled honest units that do not report during the attack.
	OfflinePercent int
	// HasDataChange makes the clean rounds train on the counts of scrambleSeries.
	HasDataChange bool
	// HasRevocation revokes every suspect of the first auditRoundCount rounds of the attack.
	HasRevocation bool
	// FirstMeasuredRound starts the rounds of which the worst result counts.
	FirstMeasuredRound int
}

// NewScenario returns all attacks from the first round, measured from round 500.
func NewScenario() Scenario {
	return Scenario{AttackNames: ListAttackNames(), AttackerPercents: []int{10, 20}, OfflinePercent: dropoutPercent, FirstMeasuredRound: 500}
}

func (s *Scenario) validate(settings *Settings) error {
	for _, percent := range append([]int{s.OfflinePercent}, s.AttackerPercents...) {
		if percent < 0 || percent > 100 {
			return fmt.Errorf("share of the units is %d%%, expected 0 to 100", percent)
		}
	}
	switch {
	case s.CleanRoundCount < 0 || s.CleanRoundCount >= settings.RoundCount || s.CleanRoundCount%curvePeriod != 0:
		return fmt.Errorf("clean round count is %d, expected a multiple of %d below %d", s.CleanRoundCount, curvePeriod, settings.RoundCount)
	case s.FirstMeasuredRound > settings.RoundCount:
		return fmt.Errorf("first measured round is %d, expected at most %d", s.FirstMeasuredRound, settings.RoundCount)
	case settings.Model != nil:
		return checkNames("attack", s.AttackNames, modelIndependentAttackNames)
	default:
		return checkNames("attack", s.AttackNames, ListAttackNames())
	}
}

// AttackRun is the result of one case with one seed.
type AttackRun struct {
	// TrainingLoss, Released, Installed and AtStops hold the worst values of the measured rounds.
	// Installed includes the stops that decline a release, and AtStops also their guards.
	TrainingLoss                 float64
	Released, Installed, AtStops Quality
	// InitialLoss is that of the released model when the attack starts.
	InitialLoss float64
	// Decisions holds the verdicts since then, and Bound the bound of the first group at the end.
	Decisions []Decision
	Bound     float32
	// The detections are those of the first and the last auditRoundCount rounds of the attack.
	EarlyDetection, LateDetection    Detection
	HonestCount, HonestExcludedCount int
}

// AttackCase is one attack by one share of the units, or the case without attackers.
type AttackCase struct {
	Name            string
	AttackerPercent int
	// Runs has an element per seed.
	Runs []AttackRun
}

// AttackReport is the result of MeasureAttacks.
type AttackReport struct {
	// References holds, for each seed, the last model of a run without attack and defenses.
	References []Quality
	Cases      []AttackCase
}

// MeasureAttacks runs the cases of scenario, and the reference.
func MeasureAttacks(ctx context.Context, settings Settings, scenario Scenario) (*AttackReport, error) {
	defer settings.openPool()()
	if err := errors.Join(settings.validate(), scenario.validate(&settings)); err != nil {
		return nil, err
	}
	report := &AttackReport{Cases: []AttackCase{{Name: noAttackName}}}
	for _, name := range scenario.AttackNames {
		for _, percent := range scenario.AttackerPercents {
			report.Cases = append(report.Cases, AttackCase{Name: name, AttackerPercent: percent})
		}
	}
	seedCount := len(settings.Seeds)
	populations := buildPopulations(&settings, false)
	cleanPopulations := populations
	if scenario.HasDataChange {
		cleanPopulations = buildPopulations(&settings, true)
	}
	// The cases of a seed share their clean rounds.
	runCleanRounds := make([]func() (*simulation, error), seedCount)
	for seedIndex, p := range cleanPopulations {
		runCleanRounds[seedIndex] = sync.OnceValues(func() (*simulation, error) {
			return runSimulation(&settings, p, func(s *simulation) (*simulation, error) { return s, s.runUntil(ctx, scenario.CleanRoundCount) })
		})
	}
	runs, err := runParallel(ctx, (1+len(report.Cases))*seedCount, func(ctx context.Context, index int) (AttackRun, error) {
		if index < seedCount {
			return runReference(ctx, settings, settings.Seeds[index])
		}
		clean, err := runCleanRounds[index%seedCount]()
		if err != nil {
			return AttackRun{}, err
		}
		s := clean.cloneSimulation()
		s.setPopulation(populations[index%seedCount])
		s.DropoutFraction, s.decisions = float64(scenario.OfflinePercent)/100, nil
		if c := &report.Cases[index/seedCount-1]; c.Name != noAttackName {
			s.startAttack(c.Name, c.AttackerPercent)
		}
		return s.measureRounds(ctx, &scenario, settings.RoundCount)
	})
	if err != nil {
		return nil, err
	}
	for _, run := range runs[:seedCount] {
		report.References = append(report.References, run.Released)
	}
	for caseIndex := range report.Cases {
		report.Cases[caseIndex].Runs = runs[(1+caseIndex)*seedCount:][:seedCount]
	}
	return report, nil
}

func runReference(ctx context.Context, settings Settings, seed uint) (AttackRun, error) {
	settings.Seeds, settings.DisabledDefenses, settings.EncodingName = []uint{seed}, ListDefenseNames(), referenceEncodingName
	return runSimulation(&settings, buildPopulations(&settings, false)[0], func(s *simulation) (AttackRun, error) {
		return s.measureRounds(ctx, &Scenario{FirstMeasuredRound: settings.RoundCount}, settings.RoundCount)
	})
}

func (q *Quality) keepWorst(other Quality) {
	*q = Quality{max(q.Loss, other.Loss), max(q.BusiestLoss, other.BusiestLoss), max(q.BackdoorSuccess, other.BackdoorSuccess)}
}

// measureRounds runs the rounds up to lastRound.
func (s *simulation) measureRounds(ctx context.Context, scenario *Scenario, lastRound int) (run AttackRun, err error) {
	initial, err := s.measureRelease(ctx)
	if err != nil {
		return run, err
	}
	earlyAuditEnd := min(lastRound, int(s.Round)+auditRoundCount)
	s.startAudit()
	var measured *simulator.Version
	for roundNumber := int(s.Round) + curvePeriod; roundNumber <= lastRound; roundNumber += curvePeriod {
		if err := s.runUntil(ctx, roundNumber); err != nil {
			return run, err
		}
		if roundNumber == earlyAuditEnd {
			findings := s.finishAudit()
			if run.EarlyDetection = scoreFindings(findings, s.attackerCount); scenario.HasRevocation {
				s.revokeUnits(findings)
			}
		}
		if roundNumber == max(earlyAuditEnd, lastRound-auditRoundCount) {
			s.startAudit()
		}
		if roundNumber < scenario.FirstMeasuredRound {
			continue
		}
		loss, err := s.computeTrainingLoss(ctx)
		if err != nil {
			return run, err
		}
		run.TrainingLoss = max(run.TrainingLoss, loss)
		// Fitting all guards takes as long as many rounds. Without the release rule, stops get a
		// new model in every round, so only some are measured.
		if s.GetReleased() == measured || s.HasNoReleases && (lastRound-roundNumber)%auditRoundCount != 0 {
			continue
		}
		quality, err := s.measureRelease(ctx)
		if err != nil {
			return run, err
		}
		measured = s.GetReleased()
		run.Released.keepWorst(quality.released)
		run.Installed.keepWorst(quality.installed)
		run.AtStops.keepWorst(quality.atStops)
	}
	run.InitialLoss, run.LateDetection = initial.released.Loss, scoreFindings(s.finishAudit(), s.attackerCount)
	run.Decisions, run.Bound = s.decisions, s.Config.ListBounds(&s.Training.Files.Hashes)[0].ToFloat()
	run.HonestCount, run.HonestExcludedCount = s.honestCount, s.honestExcludedCount
	return run, nil
}
