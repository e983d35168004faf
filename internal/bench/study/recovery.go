package study

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

const (
	// recoveryAttackerPercent is a share of the units against which the bound alone does not hold.
	recoveryAttackerPercent = 20
	// attackRoundCount is the number of rounds until operators respond: a little over a day.
	attackRoundCount = 300
)

// RecoveryRun is the result of one attack with one seed. Losses are those of the training
// model, relative to its loss before the attack.
type RecoveryRun struct {
	// Attacked is the loss after attackRoundCount rounds of the attack, and Detection scores the
	// suspect report at that time.
	Attacked  float64
	Detection Detection
	// These are the losses auditRoundCount rounds after each response. Attackers that were not
	// revoked continue.
	RolledBack, Revoked, RevokedAndRolledBack float64
}

// RecoveryReport is the result of MeasureRecovery.
type RecoveryReport struct {
	AttackNames []string
	// Runs is indexed by attack and then by seed.
	Runs [][]RecoveryRun
}

// MeasureRecovery trains for settings.RoundCount rounds, starts each of the named attacks, and
// compares the responses that operators have: a rollback, a revocation of all suspects, and both.
func MeasureRecovery(ctx context.Context, settings Settings, attackNames []string) (*RecoveryReport, error) {
	defer settings.openPool()()
	if err := settings.validate(); err != nil {
		return nil, err
	}
	if err := checkNames("attack", attackNames, ListAttackNames()); err != nil {
		return nil, err
	}
	populations := buildPopulations(&settings, false)
	runs, err := runParallel(ctx, len(attackNames)*len(populations), func(ctx context.Context, index int) (RecoveryRun, error) {
		return runSimulation(&settings, populations[index%len(populations)], func(s *simulation) (RecoveryRun, error) {
			return runRecovery(ctx, s, attackNames[index/len(populations)], settings.RoundCount)
		})
	})
	return &RecoveryReport{AttackNames: attackNames, Runs: slices.Collect(slices.Chunk(runs, len(populations)))}, err
}

func runRecovery(ctx context.Context, s *simulation, attackName string, cleanRoundCount int) (run RecoveryRun, err error) {
	if err := s.runUntil(ctx, cleanRoundCount); err != nil {
		return run, err
	}
	clean := s.cloneSimulation()
	computeRatio := func(s *simulation) (float64, error) {
		cleanLoss, cleanErr := clean.computeTrainingLoss(ctx)
		loss, err := s.computeTrainingLoss(ctx)
		return loss / cleanLoss, errors.Join(cleanErr, err)
	}
	s.startAttack(attackName, recoveryAttackerPercent)
	findings, err := s.auditUntil(ctx, cleanRoundCount+attackRoundCount)
	if err != nil {
		return run, err
	}
	run.Detection = scoreFindings(findings, s.attackerCount)
	if run.Attacked, err = computeRatio(s); err != nil {
		return run, err
	}
	for _, response := range []struct {
		hasRevocation, hasRollback bool
		result                     *float64
	}{{false, true, &run.RolledBack}, {true, false, &run.Revoked}, {true, true, &run.RevokedAndRolledBack}} {
		branch := s.cloneSimulation()
		if response.hasRevocation {
			branch.revokeUnits(findings)
		}
		if response.hasRollback {
			branch.Training, branch.Releases = clean.Training, clean.Releases
		}
		if err := branch.runUntil(ctx, cleanRoundCount+attackRoundCount+auditRoundCount); err != nil {
			return run, err
		}
		if *response.result, err = computeRatio(branch); err != nil {
			return run, err
		}
	}
	return run, nil
}

// FormatMarkdown returns the report as a table.
func (r *RecoveryReport) FormatMarkdown() string {
	table := newTable("Attack", "Attacked", "Precision", "Recall", "False positives", "Rollback", "Revocation", "Both")
	for index, runs := range r.Runs {
		table.addRow(slices.Concat(
			[]string{r.AttackNames[index], formatRange("%.2f", runs, func(run RecoveryRun) float64 { return run.Attacked })},
			formatDetections(runs, func(run RecoveryRun) Detection { return run.Detection }),
			[]string{
				formatRange("%.2f", runs, func(run RecoveryRun) float64 { return run.RolledBack }),
				formatRange("%.2f", runs, func(run RecoveryRun) float64 { return run.Revoked }),
				formatRange("%.2f", runs, func(run RecoveryRun) float64 { return run.RevokedAndRolledBack }),
			})...)
	}
	return fmt.Sprintf("Held-out loss relative to that before an attack by %d%% of the units:\n\n%s", recoveryAttackerPercent, table)
}
