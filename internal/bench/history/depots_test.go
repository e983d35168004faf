package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRandomChangesOfDepotsPass(t *testing.T) {
	for seed := range uint64(3) {
		ledger := testhistory.NewRandomDepotHistory(seed, 12)
		if ledger.Chain.GetSnapshot().Governance.DepotChangeRound == 0 {
			t.Errorf("seed %d changes no depot", seed)
		}
		if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 {
			t.Errorf("violations of seed %d: %q", seed, violations)
		}
	}
}

func TestChangeOfDepotsWithoutAuthorityIsDetected(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount})
	ledger.AppendRounds(1)
	ledger.AppendDepotChange(ledger.SignDepotAddition("added"))
	supportHeight := ledger.Chain.GetSnapshot().Header.Height
	ledger.AppendRounds(2)
	honestRun := recordRun(t, ledger, nil, time.Minute)
	for _, defect := range []struct {
		fragment   string
		height     uint64
		start, end int
	}{
		{"which no proposal permits", supportHeight - 1, 0, 0},
		{"without the support", supportHeight, 0, 7}, // The joining validator is the last.
		{"without the support", supportHeight, 3, 8},
	} {
		run := honestRun.clone()
		run.editBlock(defect.height, func(v *committedBlock) { v.Block.Entries = v.Block.Entries[defect.start:defect.end] })
		requireViolation(t, run, RuleAuthority, defect.fragment)
	}
}

func TestChangeOfDepotsWithTheSupportOfAnEarlierRoundIsDetected(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount})
	ledger.AppendRounds(1)
	ledger.AppendNext(ledger.SignDepotRemoval("depot-6"))
	var supports []protocol.Entry
	for depotIndex := range 5 {
		supports = append(supports, ledger.SignDepotChangeSupport(depotIndex))
	}
	ledger.AppendNext(supports[:4]...)
	ledger.AppendRounds(1)
	supportHeight := ledger.AppendNext(supports...).Block.Header.Height
	ledger.AppendRounds(2)
	run := recordRun(t, ledger, nil, time.Minute)
	run.editBlock(supportHeight, func(v *committedBlock) { v.Block.Entries = v.Block.Entries[4:] })
	requireViolation(t, run, RuleAuthority, "without the support")
}
