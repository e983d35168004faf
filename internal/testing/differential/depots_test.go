//go:build external

package differential

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The archives start in the middle of the history, with a roster that may have vacant slots and a pending change.
func TestExternalAuditorsFollowChangesOfDepots(t *testing.T) {
	for seed := range *historyCount / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			history := testhistory.NewRandomDepotHistory(seed, 20)
			url, lastRound := history.StartServer(t, nil), history.Summaries[len(history.Summaries)-1].Round
			testutil.RequireEqual(t, "summary count",
				len(compareAuditors(t, history, url, url, audit.Options{})), len(history.Summaries))
			writeArchive, directory := audit.Export, t.TempDir()
			if seed%2 == 0 {
				writeArchive = audit.FollowExport
			}
			selection := audit.Options{FirstRound: lastRound / 2, LastRound: lastRound}
			testutil.RequireValue(writeArchive(t.Context(), openReader(t, history, url), directory, selection))
			archiveURL, _ := serveDirectory(t, directory)
			compareAuditors(t, history, archiveURL, archiveURL, audit.Options{IsArchive: true})
			if snapshot := history.Chain.GetSnapshot(); snapshot.Governance.DepotChangeRound < selection.FirstRound {
				t.Errorf("the last change follows round %d", snapshot.Governance.DepotChangeRound)
			}
		})
	}
}
