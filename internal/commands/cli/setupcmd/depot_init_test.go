package setupcmd

import (
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSimultaneousDepotInitializationsLeaveTheVoteLogOfTheSuccessfulOne(t *testing.T) {
	for range 10 {
		flags := depotInitFlags{
			name: "depot", host: "depot.invalid", directory: t.TempDir(), port: 7700, monitoringPort: 9700,
			operatorKey: testchain.DeriveKey("operator", 0).GetPublicKey().String(),
		}
		created := make(chan *protocol.Depot, 4)
		var commands sync.WaitGroup
		for range cap(created) {
			commands.Go(func() {
				if depot, err := initializeDepot(&flags); err == nil {
					created <- depot
				}
			})
		}
		commands.Wait()
		testutil.RequireEqual(t, "successful commands", len(created), 1)
		path := filepath.Join(flags.directory, config.NewValidator().DataDirectory, "votes")
		votes := testutil.RequireValue(votelog.Open(vfs.Default, path, (<-created).ValidatorKey, slog.New(slog.DiscardHandler)))
		testutil.RequireEqual(t, "signing record is complete", votes.GetContent().SigningRecord.IsComplete, true)
		testutil.RequireNoError(t, votes.Close())
	}
}
