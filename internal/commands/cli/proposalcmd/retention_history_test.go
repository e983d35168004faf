package proposalcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// createProposal returns the file of `proposal create arguments`, which it writes to proposal.json.
func createProposal(t *testing.T, f *clitest.ReaderFixture, expectedText, arguments string) *governed.ProposalFile {
	t.Helper()
	testutil.RequireNoError(t, os.RemoveAll("proposal.json"))
	f.RunReader(t, cmdutil.ExitSuccess, expectedText, strings.Fields("proposal create "+arguments+" --output proposal.json")...)
	return testutil.RequireValue(readProposalFile("proposal.json", f.Network))
}

func commitPeriod(f *clitest.ReaderFixture, period time.Duration) {
	parameters := f.Chain.GetSnapshot().GetNextSettings().Config.Parameters
	parameters.RoundPeriod = protocol.NewMilliseconds(period)
	f.AppendNext(f.SignProposal(protocol.Action{ChangeParameters: &parameters}))
}

// serveLengthenedPeriod serves nine finished rounds of 10 s, and an open one of 5 minutes.
func serveLengthenedPeriod(t *testing.T, version uint64) *clitest.ReaderFixture {
	fixture := clitest.ServeVersion(t, version)
	fixture.AppendRounds(7)
	commitPeriod(fixture, 5*time.Minute)
	fixture.AppendRounds(1)
	return fixture
}

func TestRetentionDurationCoversEarlierShorterRounds(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for version := uint64(1); version <= protocol.LatestVersion; version++ {
			fixture := serveLengthenedPeriod(t, version)
			file := createProposal(t, fixture, "the commit deletes no updates", "retention --retain-blobs 20min --retain-models 20min")
			testutil.RequireEqual(t, "retention", *file.Proposal.Action.SetRetention, protocol.Retention{BlobRounds: 12, ModelRounds: 12})
			createProposal(t, fixture, "at least: retain blobs: 40s, retain models: forever", "retention --retain-blobs 4 --retain-models forever")
			for _, command := range []string{"show", "submit"} {
				result := clitest.RunCommand(t, "proposal", command, "proposal.json", "--genesis", fixture.GenesisPath, "--store", fixture.URL)
				if expected := "the commit deletes updates up to round 5, which ended at"; !strings.Contains(result.Stdout+result.Stderr, expected) {
					t.Errorf("result of %s is %+v, expected output with %q", command, result, expected)
				}
			}
		}
	})
}

func TestRetentionFileWithoutDurationsIsCheckedAgainstItsPeriod(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := serveLengthenedPeriod(t, protocol.LatestVersion)
		file := createProposal(t, fixture, "", "retention --retain-blobs 4 --retain-models 4")
		file.RetentionDurations, file.ExpiryTime, file.RoundPeriod = nil, 0, 300_000
		testutil.RequireNoError(t, cmdutil.ReplaceFile("proposal.json", cmdutil.FormatJSONFile(file)))
		fixture.RunReader(t, cmdutil.ExitFailure, "created for (retain blobs: 20min, retain models: 20min)", "proposal", "show", "proposal.json")
	})
}

func TestNoSequenceOfProposalsDeletesContentBelowItsDuration(t *testing.T) {
	for seed := range uint64(24) {
		version := protocol.Version2 + seed%2
		if seed >= 12 {
			version = protocol.Version4
		}
		clitest.RunInVirtualTime(t, func(t *testing.T) {
			t.Chdir(t.TempDir())
			random := rand.New(rand.NewPCG(seed, 0))
			fixture := clitest.ServeHistory(t, testhistory.New(testchain.Options{Version: version}))
			var duration protocol.Milliseconds
			deadlines := map[uint64]protocol.Timestamp{}
			expiredCount := 0
			for stepIndex := range 120 {
				switch choice := random.IntN(12); {
				case choice == 0 || stepIndex == 20:
					duration = protocol.Milliseconds(1000 * (20 + random.IntN(200)))
					file := createProposal(t, fixture, "", fmt.Sprintf("retention --retain-blobs %ds --retain-models forever", duration/1000))
					fixture.AppendNext(fixture.SignProposal(file.Proposal.Action))
				case choice == 1:
					commitPeriod(fixture, []time.Duration{10, 25, 120}[random.IntN(3)]*time.Second)
				case choice == 2 && version >= protocol.Version4:
					summary := fixture.AppendRound(testhistory.Round{UpdateCount: 1, IsAbandoned: true})
					deadlines[summary.Round] = summary.Time
				default:
					round := fixture.Chain.GetSnapshot().State.Round
					deadlines[round.Number] = round.Deadline
					fixture.AppendRound(testhistory.Round{UpdateCount: 1 + min(1, random.IntN(4))})
				}
				snapshot := fixture.Chain.GetSnapshot()
				for _, summary := range fixture.Summaries {
					deadline, isRetained := deadlines[summary.Round]
					if isRetained && (summary.Round < snapshot.State.BlobsRetainedFrom || summary.Outcome == protocol.OutcomeVoid && summary.Round < snapshot.State.VoidBlobsRetainedFrom) {
						if age := protocol.Milliseconds(snapshot.Header.Time - deadline); age < duration {
							t.Fatalf("seed %d, step %d: round %d expired after %d ms, expected at least %d", seed, stepIndex, summary.Round, age, duration)
						}
						delete(deadlines, summary.Round)
						expiredCount++
					}
				}
			}
			if expiredCount == 0 {
				t.Errorf("seed %d: no round expired", seed)
			}
		})
	}
}

func TestRetentionCountsAShorterPeriodThatFullStoresDoNotServe(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + time.Hour)
		for depotIndex, store := range network.Stores {
			status := httpapi.Status{NetworkID: network.Network.ID, Unstored: &httpapi.UnstoredLedger{Sequence: 1, RoundPeriod: 2000}}
			if depotIndex < testcommittee.MaxFaultyDepots {
				status.Unstored.RoundPeriod = []protocol.Milliseconds{1, 300_000}[depotIndex]
			}
			store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
				testutil.RequireNoError(t, json.NewEncoder(writer).Encode(status))
			}).RestrictTo(httpapi.PathStatus))
		}
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		testutil.RequireEqual(t, "rounds of two minutes", testutil.RequireValue(ledger.CountRetentionRounds(t.Context(), governed.ContentBlobs, 120_000)), 60)
	})
}

// abandonmentCase commits a retention of two minutes, and then abandons rounds.
type abandonmentCase struct {
	// periods holds those of the last finished rounds, of the current one and of the next.
	periods []time.Duration
	// updateCount is below min_updates for a void round. savedIndex is that of the observed summary.
	updateCount, abandonedCount, savedIndex int
}

func (c abandonmentCase) checkExpiry(t *testing.T, version uint64) error {
	fixture := clitest.ServeVersion(t, version)
	for index, period := range c.periods {
		if commitPeriod(fixture, period); index < len(c.periods)-1 {
			fixture.AppendRound(testhistory.Round{UpdateCount: c.updateCount})
		}
	}
	saved := fixture.Summaries[c.savedIndex]
	fixture.AppendNext(fixture.SignProposal(createProposal(t, fixture, "", "retention --retain-blobs 2min --retain-models forever").Proposal.Action))
	for index := 0; !fixture.Chain.GetSnapshot().State.HasExpiredBlobs(&saved); index++ {
		fixture.AppendRound(testhistory.Round{UpdateCount: c.updateCount, IsAbandoned: index < c.abandonedCount})
	}
	if age := fixture.Chain.GetSnapshot().Header.Time - saved.Time; age < 120_000 {
		return fmt.Errorf("round %d expired after %d ms in version %d, expected at least 120000", saved.Round, age, version)
	}
	return nil
}

func TestAbandonmentDoesNotShortenARetention(t *testing.T) {
	longRound := abandonmentCase{periods: []time.Duration{10 * time.Second, 10 * time.Second, 10 * time.Second, time.Hour, time.Minute}, abandonedCount: 1}
	voidRounds := abandonmentCase{periods: []time.Duration{time.Minute, time.Minute}, updateCount: 1, abandonedCount: 3, savedIndex: 1}
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		testutil.RequireNoError(t, errors.Join(
			longRound.checkExpiry(t, protocol.Version3), longRound.checkExpiry(t, protocol.Version4), voidRounds.checkExpiry(t, protocol.Version4)))
		knownissue.ExpectFailure(t, "in protocol version 3, abandoned rounds shorten the retention of void rounds", func() error {
			return voidRounds.checkExpiry(t, protocol.Version3)
		})
	})
}
