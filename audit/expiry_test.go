package audit

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestPeriodicAuditFailsOnceForRoundsThatExpiredUnchecked(t *testing.T) {
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 2}})
	history.AppendRounds(4)
	url, options := history.StartServer(t, nil), Options{StateDirectory: t.TempDir()}

	// Rounds 1 and 2 expired before the first audit, which is interrupted.
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blocks/"))).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, options, url).requireRounds(t, 1, 2, 3, 4)

	// Neither an interrupted audit nor a ledger-only one hides the loss of rounds 5 to 7.
	history.AppendRounds(5)
	runAudit(t, history, options, history.StartServer(t, testhistory.OmitPaths("/v1/blobs/9/"))).requireClass(t, client.ErrUnavailable)
	runAudit(t, history, Options{StateDirectory: options.StateDirectory, IsLedgerOnly: true}, url).requireRounds(t, 9)
	result := runAudit(t, history, options, url)
	if result.requireClass(t, client.ErrExpired); !strings.Contains(result.err.Error(), "3 rounds") {
		t.Errorf("error is %v, expected it to name 3 rounds", result.err)
	}

	history.AppendRounds(1)
	runAudit(t, history, options, url).requireRounds(t, 10)
}
