package proposalcmd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestProposalThatCannotWorkIsNotCreated(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for version := uint64(1); version <= protocol.LatestVersion; version++ {
			fixture := clitest.ServeVersion(t, version)
			for path, content := range map[string]string{
				"identity.csv":         "key,name\n" + protocol.PublicKey{1}.String() + ",a\n",
				"nonpoint.csv":         "key,name\n" + protocol.PublicKey{2}.String() + ",a\n",
				"crowding.safetensors": string(crowding.NewInitialModel(1).Encode()),
			} {
				testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
			}
			for action, expected := range map[string]string{
				"enroll identity.csv":                          "anyone can sign for it",
				"enroll nonpoint.csv":                          "is not an Ed25519 public key",
				"parameters --sample-size 99 --min-updates 99": "min_updates is 99, but the network has",
				`parameters --trainer-config {"a":1,}`:         "trainer_config starts as JSON, but is malformed",
				`replace-model crowding.safetensors --l2-bound 1 --trainer-config {"learningrate":0.1}`: `unknown field "learningrate"`,
				"upgrade 6": "install fedledger 0.6 or later",
			} {
				fixture.RunReader(t, cmdutil.ExitFailure, expected, strings.Fields("proposal create --output refused.json "+action)...)
			}
			if _, err := os.Stat("refused.json"); err == nil {
				t.Error("a refused proposal was written")
			}
			fixture.RunReader(t, cmdutil.ExitSuccess, "replace the model", strings.Fields("proposal create replace-model crowding.safetensors --l2-bound 1 --output valid.json")...)
		}
	})
}

func TestProposalThatWouldUndoAnEarlierOneIsRefused(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for first, second := range map[string]string{
			"parameters --min-updates 7":                  "parameters --momentum 0.5",
			"endpoints depot-0 --set-store a=a.invalid:1": "endpoints depot-0 --set-store b=b.invalid:1",
		} {
			fixture := clitest.ServeVersion(t, protocol.Version1)
			fixture.RunReader(t, cmdutil.ExitSuccess, "", strings.Fields("proposal create "+first+" --output first.json")...)
			fixture.RunReader(t, cmdutil.ExitSuccess, "", strings.Fields("proposal create "+second+" --sequence 2 --output second.json")...)
			file := testutil.RequireValue(readProposalFile("first.json", fixture.Network))
			fixture.AppendNext(fixture.SignProposal(file.Proposal.Action))
			fixture.RunReader(t, cmdutil.ExitFailure, "would undo a change", "proposal", "show", "second.json")
		}
	})
}

func TestRetentionDurationIsRefusedAfterThePeriodChanges(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version2)
		for _, arguments := range []string{
			"parameters --round-period 1s --output period.json",
			"retention --retain-blobs 7d --retain-models forever --sequence 2 --output duration.json",
			"retention --retain-blobs 100 --retain-models forever --sequence 2 --output count.json",
		} {
			fixture.RunReader(t, cmdutil.ExitSuccess, "", strings.Fields("proposal create "+arguments)...)
		}
		fixture.AppendNext(fixture.SignProposal(testutil.RequireValue(readProposalFile("period.json", fixture.Network)).Proposal.Action))
		fixture.RunReader(t, cmdutil.ExitFailure, "the round period is now 1s", "proposal", "show", "duration.json")
		fixture.RunReader(t, cmdutil.ExitFailure, "created for (retain blobs: 16.6min, retain models: forever), but shorter rounds reduce that to (retain blobs: 1.6min", "proposal", "show", "count.json")
	})
}

func createProposalBeforeLongerPeriod(t *testing.T, version uint64) (*clitest.ReaderFixture, *governed.ProposalFile) {
	fixture := clitest.ServeVersion(t, version)
	file := createProposal(t, fixture, "", "endpoints depot-0 --validator-address new.invalid:1 --expires-after 1m")
	commitPeriod(fixture, time.Hour)
	fixture.AppendRounds(2)
	return fixture, file
}

func TestProposalExpiresInTimeAfterALongerPeriod(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture, _ := createProposalBeforeLongerPeriod(t, protocol.Version3)
		time.Sleep(time.Minute)
		fixture.RunReader(t, cmdutil.ExitSuccess, "", "proposal", "show", "proposal.json")
		time.Sleep(11 * time.Second)
		fixture.RunReader(t, cmdutil.ExitFailure, "proposal expired at", "proposal", "show", "proposal.json")
	})
}

func TestShowRefusesAProposalAtItsSignedExpiryWithoutANewBlock(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version4)
		time.Sleep(time.Until(fixture.Chain.GetSnapshot().Header.Time.ToTime()))
		createProposal(t, fixture, "", "hold-release --expires-after 1m")
		time.Sleep(61 * time.Second)
		fixture.RunReader(t, cmdutil.ExitFailure, "proposal expired at", "proposal", "show", "proposal.json")
	})
}

func checkLedgerRefusesAfterALongerPeriod(t *testing.T, version uint64) error {
	fixture, file := createProposalBeforeLongerPeriod(t, version)
	file.AddSignature(fixture.Network.ID, fixture.OperatorKeys[0])
	snapshot := fixture.Chain.GetSnapshot()
	err := snapshot.CheckProposal(&file.SignedProposal, snapshot.Header.Time)
	if err == nil {
		return fmt.Errorf("a proposal with a lifetime of one minute is valid after an hour, in round %d", snapshot.State.Round.Number)
	}
	testutil.RequireEqual(t, "error code", protocol.GetErrorCode(err), protocol.CodeProposalExpired)
	return nil
}

func TestLedgerRefusesAnExpiredProposalAfterALongerPeriod(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		testutil.RequireNoError(t, checkLedgerRefusesAfterALongerPeriod(t, protocol.Version4))
		knownissue.ExpectFailure(t, "protocol version 3 counts the lifetime of a proposal in rounds", func() error {
			return checkLedgerRefusesAfterALongerPeriod(t, protocol.Version3)
		})
	})
}

func TestProposalKeepsItsLifetimeAfterAShorterPeriod(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version4)
		commitPeriod(fixture, time.Hour)
		fixture.AppendRounds(1)
		file := createProposal(t, fixture, "expires at ledger time", "endpoints depot-0 --validator-address new.invalid:1 --expires-after 2h")
		file.AddSignature(fixture.Network.ID, fixture.OperatorKeys[0])
		commitPeriod(fixture, 10*time.Second)
		fixture.AppendRounds(10)
		fixture.RunReader(t, cmdutil.ExitSuccess, "", "proposal", "show", "proposal.json")
		fixture.AppendNext(protocol.Entry{Proposal: &file.SignedProposal})
	})
}

func TestProposalLifetimeStartsAtTheClockOrTheLastBlock(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version4)
		const offset, lifetime = 5000, 60_000
		fixture.AppendNext(fixture.SignProposal(protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: offset}}))
		blockTime := fixture.Chain.GetSnapshot().Header.Time
		createExpiryTime := func() protocol.Timestamp {
			return createProposal(t, fixture, "", "hold-release --expires-after 1m").Proposal.ExpiryTime
		}
		testutil.RequireEqual(t, "expiry with the last block ahead of the clock", createExpiryTime(), blockTime+lifetime)
		time.Sleep(time.Until(blockTime.ToTime().Add(time.Hour)))
		if actual, expected := createExpiryTime(), blockTime+3_600_000+offset+lifetime; actual < expected || actual > expected+lifetime/2 {
			t.Errorf("expiry time in an outage is %d, expected %d", actual, expected)
		}
	})
}

func TestProposalIsCheckedAgainstThePendingChangesOfUnits(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for version := uint64(1); version <= protocol.LatestVersion; version++ {
			fixture := clitest.ServeVersion(t, version)
			testutil.RequireNoError(t, os.WriteFile("units.csv", []byte("key,name\n"+testchain.DeriveKey("new unit", 0).GetPublicKey().String()+",a\n"), 0o600))
			fixture.AppendNext(fixture.SignProposal(createProposal(t, fixture, "", "enroll units.csv").Proposal.Action))
			fixture.AppendNext(fixture.SignProposal(createProposal(t, fixture, "revoke 1 unit", "revoke units.csv").Proposal.Action))
		}
	})
}

// No store reports a time, so the command cannot tell a stall from a clock that is ahead.
func TestLifetimeDoesNotStartLongAfterTheLastBlock(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.LatestVersion)
		lastBlockTime := fixture.Chain.GetSnapshot().Header.Time
		time.Sleep(time.Until(lastBlockTime.ToTime()) + 20*time.Hour)
		expiryTime := createProposal(t, fixture, "", "hold-release --expires-after 5s").Proposal.ExpiryTime
		knownissue.ExpectFailure(t, "clocks that are all ahead in a stall extend a lifetime by up to its length or a day", func() error {
			if lifetime := expiryTime.ToTime().Sub(lastBlockTime.ToTime()); lifetime > time.Minute {
				return fmt.Errorf("a proposal with a lifetime of 5 s expires %s after the last block", lifetime)
			}
			return nil
		})
		time.Sleep(460 * time.Hour)
		fixture.RunReader(t, cmdutil.ExitFailure, "pass --expires-after 482h", strings.Fields("proposal create hold-release --output refused.json")...)
		createProposal(t, fixture, "", "hold-release --expires-after 482h")
		createProposal(t, fixture, "", "hold-release --expires-after 0s")
	})
}

func TestRoundsThatFullStoresDoNotServeCountTowardTheStartOfALifetime(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		const interval = 100 * time.Hour
		proposal := &protocol.Proposal{}
		proposal.ExpiryTime = ledger.View.Head.Last.Header.Time.Add(protocol.NewMilliseconds(interval + time.Hour))
		if ledger.CheckLifetimeStart(proposal, time.Hour) == nil {
			t.Errorf("a lifetime that starts %s after the last block is accepted", interval)
		}
		ledger.Unstored.Round = ledger.View.GetRound().Number + uint64(interval/ledger.State.Next.Config.Parameters.RoundPeriod.ToDuration())
		testutil.RequireNoError(t, ledger.CheckLifetimeStart(proposal, time.Hour))
	})
}

func TestClockThatIsAheadOfTheDepotsDoesNotExtendALifetime(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		time.Sleep(time.Until(testchain.StartTime.ToTime()) + 1000*time.Hour)
		const ignoredStep = 86_400_000
		depotTime := testchain.StartTime + 3_600_000
		status := httpapi.Status{NetworkID: network.Network.ID, Time: depotTime + ignoredStep, IgnoredClockStep: ignoredStep}
		for _, store := range network.Stores {
			store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
				testutil.RequireNoError(t, json.NewEncoder(writer).Encode(status))
			}).RestrictTo(httpapi.PathStatus))
		}
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		proposal := protocol.Proposal{Version: protocol.Version4}
		ledger.SetExpiry(&proposal, time.Minute)
		testutil.RequireEqual(t, "expiry time", proposal.ExpiryTime, depotTime+60_000)
		file := &governed.ProposalFile{ExpiryTime: ledger.GetExpiryTime(&proposal, time.Minute)}
		testutil.RequireEqual(t, "expiry time in the file", file.ExpiryTime, depotTime+60_000)
		file.Proposal = proposal
		file.Proposal.Sequence, file.Proposal.Action = 1, protocol.Action{HoldRelease: &protocol.HoldRelease{}}
		testutil.RequireNoError(t, ledger.CheckProposal(t.Context(), file))
	})
}
