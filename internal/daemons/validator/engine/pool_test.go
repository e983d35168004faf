package engine

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The certificate of an overdue task outlasts the opening block. With a retired key, it would invalidate the block of
// every leader that holds it.
func TestPendingModelCertificateEndsWithItsStoreKeys(t *testing.T) {
	for depotIndex, expectedCount := range map[int]int{0: 0, 5: 1} { // Depots 0 to 2 sign the certificate.
		e := newTestEngine(t, SigningRecord{})
		openingTime := e.ledger.AppendAwaitedRound()
		rotation, _ := e.ledger.SignStoreKeyRotation(depotIndex)
		e.ledger.AppendNext(rotation)
		e.deliverBlocks()
		e.Submit(e.now, 0, []protocol.Entry{e.ledger.CertifyModel(testchain.DeriveModel(2))})
		testutil.RequireEqual(t, "pending entries before the opening", e.pool.getEntryCount(), 1)

		e.ledger.Append(openingTime)
		e.deliverBlocks()
		testutil.RequireEqual(t, "overdue tasks", e.snapshot.State.Tasks.Overdue, []uint16{0})
		block := e.application.BuildBlock(openingTime+1, 6)
		testutil.RequireValue(e.ledger.Chain.Verify(block, chain.VerifyEntrySignatures))
		testutil.RequireEqual(t, "proposed entries", len(block.Entries), expectedCount)
		e.Submit(e.now, 0, []protocol.Entry{e.ledger.CertifyModel(testchain.DeriveModel(2))})
		testutil.RequireEqual(t, "pending entries with the new keys", e.pool.getEntryCount(), 1)
	}
}
