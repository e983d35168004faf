package unitcmd

import (
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestEnrollmentPublishesOnlyPublicNames(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, isPrivate := range []bool{true, false} {
			t.Chdir(t.TempDir())
			config, unit := testchain.NewConfig(8), protocol.Unit{Key: protocol.GeneratePrivateKey().GetPublicKey(), Name: "Main Street"}
			config.Parameters.HasPrivateStopNames = isPrivate
			history := testhistory.New(testchain.Options{Config: config})
			history.AppendRounds(1)
			f := clitest.ServeHistory(t, history)
			testutil.RequireNoError(t, cmdutil.ReplaceFile("units.csv", []byte("key,name\n"+unit.Key.String()+","+unit.Name)))
			f.RunReader(t, cmdutil.ExitSuccess, "", "proposal", "create", "enroll", "units.csv", "--output", "enroll.json")
			proposal, err := os.ReadFile("enroll.json")
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "proposal has the name", strings.Contains(string(proposal), unit.Name), !isPrivate)
			err = governed.CheckStopNames(&protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{unit}}}, &config.Parameters)
			testutil.RequireEqual(t, "a proposal with the name is refused", err != nil, isPrivate)

			enrolledKey := history.Network.Genesis.Units[0].Key.String()
			testutil.RequireNoError(t, cmdutil.ReplaceFile("units.csv", []byte("key,name\n"+enrolledKey+",Harbor")))
			f.RunReader(t, cmdutil.ExitSuccess, enrolledKey+"  false    Harbor", "unit", "find", "harb", "--names", "units.csv")
		}
	})
}

func TestStopIsFoundByItsPrivateNameAfterASwap(t *testing.T) {
	oldKey, newKey, otherKey := protocol.PublicKey{1}, protocol.PublicKey{2}, protocol.PublicKey{3}
	registry := &protocol.UnitRegistry{
		Active:  []protocol.Unit{{Key: otherKey, Name: governed.FormatPseudonym(otherKey)}},
		Revoked: []protocol.Unit{{Key: oldKey, Name: governed.FormatPseudonym(oldKey)}},
	}
	state := &governance.State{Next: governance.Settings{Units: registry}, Record: &protocol.Governance{}}
	state.Record.WaitingUnits = []protocol.WaitingUnit{{Unit: protocol.Unit{Key: newKey, Name: governed.FormatPseudonym(oldKey)}}}
	names := netconfig.StopNames{governed.FormatPseudonym(oldKey): "Estación Central"}
	if found := findUnits(state, names, "ESTACION"); len(found) != 2 || found[0].Key != newKey || !found[1].IsRevoked {
		t.Errorf("the name finds %+v, expected the new and the revoked unit", found)
	}
	if found := findUnits(state, names, "020000"); len(found) != 1 || found[0].Name != "Estación Central" {
		t.Errorf("the key finds %+v, expected its stop", found)
	}
}
