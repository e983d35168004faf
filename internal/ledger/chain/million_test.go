//go:build external

package chain_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalRevokedUnitsCountTowardMaxUnitCountOnlyBeforeVersion3(t *testing.T) {
	ledger := openLargeLedger(protocol.Version2, protocol.MaxUnitCount)
	ledger.AppendNext(signRevocation(ledger, ledger.UnitKeys[0].GetPublicKey()))
	requireEntryCode(t, ledger, signEnrollment(ledger, 0), protocol.CodeInvalidValue)
	upgradeToLatestVersion(ledger)
	ledger.AppendNext(signEnrollment(ledger, 0))
	requireEntryCode(t, ledger, signEnrollment(ledger, 1), protocol.CodeInvalidValue)
	ledger.AppendCutoff()
	units := restoreChain(ledger).GetSnapshot().Units
	testutil.RequireEqual(t, "active and revoked units", []int{len(units.Active), len(units.Revoked)}, []int{protocol.MaxUnitCount, 1})
}
