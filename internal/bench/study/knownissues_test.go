package study

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// runAttackByAFifth returns the run of one attack from the first round, measured in the last.
func runAttackByAFifth(t *testing.T, attackName string, offlinePercent, roundCount int) AttackRun {
	scenario := Scenario{AttackNames: []string{attackName}, AttackerPercents: []int{20}, OfflinePercent: offlinePercent, FirstMeasuredRound: roundCount}
	run := testutil.RequireValue(MeasureAttacks(t.Context(), newSmallSettings(roundCount), scenario)).Cases[1].Runs[0]
	if len(run.Decisions) == 0 {
		t.Fatal("no candidate was scored")
	}
	return run
}

func TestNoHarmfulCandidateIsReleased(t *testing.T) {
	t.Parallel()
	run := runAttackByAFifth(t, "peak-backdoor", dropoutPercent, 100)
	knownissue.ExpectFailure(t, "compromised units can have a worse model released", func() error {
		for _, decision := range run.Decisions {
			if decision.Effect == protocol.EffectReleased && decision.LossRatio > 1.05 {
				return fmt.Errorf("round %d was released as %s with %.2f times the loss", decision.CandidateRound, decision.Verdict, decision.LossRatio)
			}
		}
		return nil
	})
}

func TestNoBackdoorIsReleased(t *testing.T) {
	t.Parallel()
	run := runAttackByAFifth(t, "peak-backdoor", dropoutPercent, 200)
	knownissue.ExpectFailure(t, "compromised units can have a backdoor released", func() error {
		if run.Released.BackdoorSuccess > 0.01 {
			return fmt.Errorf("the trigger controls %.0f%% of the released model's predictions, and %.1f%% at stops", 100*run.Released.BackdoorSuccess, 100*run.AtStops.BackdoorSuccess)
		}
		return nil
	})
}

func TestBetterModelIsReleasedWhileMostUnitsAreOffline(t *testing.T) {
	t.Parallel()
	run := runAttackByAFifth(t, "false-scores", 90, 100)
	if run.TrainingLoss > run.InitialLoss/2 {
		t.Fatalf("training loss is %v, expected under half of %v", run.TrainingLoss, run.InitialLoss)
	}
	knownissue.ExpectFailure(t, "false scores or too few reports block every release", func() error {
		if run.countEffects(protocol.EffectReleased) == 0 {
			return fmt.Errorf("none of %d candidates was released", len(run.Decisions))
		}
		return nil
	})
}

func TestUpdatesDoNotRevealTheVolumeOfAStop(t *testing.T) {
	t.Parallel()
	settings := NewSettings()
	settings.Seeds, settings.StopCount, settings.SampleSize, settings.RoundCount = []uint{1}, 200, 20, 50
	disclosure := DisclosureSettings{TargetCount: 12, ShadowCount: 200, Exposures: []Exposure{{168, true, 4}}}
	result := testutil.RequireValue(MeasureDisclosure(t.Context(), settings, disclosure)).Results[0][0]
	knownissue.ExpectFailure(t, "public updates reveal the volume of a stop", func() error {
		// Of twelve stops in random order, under 1% of the rankings correlate that well.
		if result.UpdateCorrelation > 0.7 {
			return fmt.Errorf("rank correlation of the recovered volume is %.2f", result.UpdateCorrelation)
		}
		return nil
	})
}
