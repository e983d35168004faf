package audit

import (
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSyncDetectsForgeryBeforeItsCheckpointAndAuditAfterIt(t *testing.T) {
	directory := t.TempDir()
	syncWith := func(history *testhistory.History) auditResult {
		lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}, StateDirectory: directory})
		defer lightClient.Close()
		_, err := lightClient.Sync(t.Context())
		return auditResult{err: err}
	}
	forgeSignature := func(height uint64) *testhistory.History {
		history := newHistory(3)
		history.ForgeBlock(height, func(block *protocol.Block) { block.Entries[0].Update.Envelope.Signature[0] ^= 1 })
		return history
	}
	testutil.RequireNoError(t, syncWith(newHistory(1)).err)
	syncWith(forgeSignature(3)).requireClass(t, client.ErrVerification)

	later := forgeSignature(7)
	testutil.RequireNoError(t, syncWith(later).err)
	runAudit(t, later, Options{IsLedgerOnly: true}, later.StartServer(t, nil)).requireFailure(t, location{2, 7}, "envelope signature")
}
