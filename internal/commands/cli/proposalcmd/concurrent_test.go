package proposalcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// createRotation writes rotation.json, which replaces the store key of depot 0 and what edit changes.
func createRotation(t *testing.T, f *clitest.ReaderFixture, edit func(*protocol.Depot)) protocol.Action {
	depot := f.Chain.GetSnapshot().Roster[0]
	depot.StoreKey = testchain.DeriveKey("rotated store", 0).GetPublicKey()
	edit(&depot)
	testutil.RequireNoError(t, os.WriteFile("depot.json", cmdutil.FormatJSONFile(setupcmd.DepotDescriptor{Version: setupcmd.DescriptorVersion, Depot: depot}), 0o600))
	file := createProposal(t, f, "", "replace-depot depot-0 depot.json")
	testutil.RequireNoError(t, os.Rename("proposal.json", "rotation.json"))
	return file.Proposal.Action
}

const addedStoreArguments = "endpoints depot-0 --set-store added=added.invalid:1"

func TestDepotReplacementDoesNotUndoAnEndpointsChange(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit     func(*protocol.Depot)
		exitCode int
		text     string
	}{
		"same operator": {func(*protocol.Depot) {}, cmdutil.ExitFailure, "would undo a change"},
		"same change": {func(depot *protocol.Depot) {
			depot.Endpoints.Stores = []protocol.Store{depot.Endpoints.Stores[0], {Name: "added", Address: "added.invalid:1"}}
		}, cmdutil.ExitSuccess, ""},
		"outgoing operator": {func(depot *protocol.Depot) {
			depot.OperatorKey = testchain.DeriveKey("new operator", 0).GetPublicKey()
		}, cmdutil.ExitSuccess, "removes store added at added.invalid:1"},
	} {
		t.Run(name, func(t *testing.T) {
			clitest.RunInVirtualTime(t, func(t *testing.T) {
				fixture := clitest.ServeVersion(t, protocol.LatestVersion)
				createRotation(t, fixture, testCase.edit)
				fixture.AppendNext(fixture.SignProposal(createProposal(t, fixture, "", addedStoreArguments).Proposal.Action))
				for range 2 {
					fixture.RunReader(t, testCase.exitCode, testCase.text, "proposal", "show", "rotation.json")
					fixture.AppendRounds(1)
				}
			})
		})
	}
}

func TestEndpointsChangeThatAReplacementWouldDropIsRefused(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		for version := uint64(1); version <= protocol.LatestVersion; version++ {
			const expectedText = "a committed replace-depot overwrites the endpoints of depot 0 when round 2 ends"
			fixture := clitest.ServeVersion(t, version)
			rotation := createRotation(t, fixture, func(*protocol.Depot) {})
			createProposal(t, fixture, "", addedStoreArguments)
			fixture.AppendNext(fixture.SignProposal(rotation))
			fixture.RunReader(t, cmdutil.ExitFailure, expectedText, "proposal", "show", "proposal.json")
			fixture.RunReader(t, cmdutil.ExitFailure, expectedText, strings.Fields("proposal create --output refused.json "+addedStoreArguments)...)
			createProposal(t, fixture, "expires after round 2,", addedStoreArguments+" --expires-after 0s")
			createProposal(t, fixture, "", "endpoints depot-1 --set-store added=added.invalid:1")
		}
	})
}

func TestEnrollmentNamesAUnitThatWasRevokedSinceItsCreation(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.LatestVersion)
		key := fixture.UnitKeys[0].GetPublicKey()
		testutil.RequireNoError(t, os.WriteFile("units.csv", []byte("key,name\n"+key.String()+",a\n"), 0o600))
		createProposal(t, fixture, "is already enrolled", "enroll units.csv --sequence 2")
		fixture.AppendNext(fixture.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{key}}}))
		fixture.RunReader(t, cmdutil.ExitSuccess, "this restores it", "proposal", "show", "proposal.json")
		fixture.RunReader(t, cmdutil.ExitFailure, "this restores it", "proposal", "submit", "proposal.json")
	})
}

func TestPreparedEndpointsChangeDoesNotUndoOneThatFullStoresDoNotServe(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		first, second := ledger.GetLatestEndpoints(0), ledger.GetLatestEndpoints(0)
		first.Stores = []protocol.Store{first.Stores[0], {Name: "first", Address: "first.invalid:1"}}
		second.Stores = []protocol.Store{second.Stores[0], {Name: "second", Address: "second.invalid:1"}}
		file := &governed.ProposalFile{}
		file.Proposal = protocol.Proposal{Version: protocol.LatestVersion, Sequence: 2, ExpiryRound: 100, Action: protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: second}}}
		file.Overwrites = ledger.HashOverwrittenValue(&file.Proposal)
		network.Modify(func(ledger *testchain.Ledger) { file.AddSignature(network.Network.ID, ledger.OperatorKeys[0]) })
		for expected, unstored := range map[string]*httpapi.UnstoredDepot{"submit it again after that one": nil, "would undo a change": {Sequence: 1, Endpoints: first}} {
			ledger.Unstored.Depots[0] = unstored
			if _, err := ledger.CommitProposal(t.Context(), file, nil); err == nil ||
				!strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected one with %q", err, expected)
			}
		}
	})
}

func TestPreparedRetentionIsNotSubmittedFromAViewWithoutItsPredecessor(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		var entry protocol.Entry
		network.Modify(func(ledger *testchain.Ledger) {
			entry = ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{}})
		})
		network.AppendEntries(entry)
		network.Modify(func(ledger *testchain.Ledger) {
			entry = ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 5}})
		})
		file := &governed.ProposalFile{SignedProposal: *entry.Proposal}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := ledger.CommitProposal(ctx, file, nil)
		testutil.RequireEqual(t, "error code", protocol.GetErrorCode(err), protocol.CodeProposalOutOfOrder)
		ledger.Unstored.Sequence = 1
		testutil.RequireNoError(t, ledger.CheckPredecessor(&file.Proposal))
	})
}

func TestEndpointsChangeFollowsAReplacementThatFullStoresDoNotServe(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		moved := ledger.GetLatestEndpoints(0)
		moved.ValidatorAddress = "moved.invalid:1"
		file := &governed.ProposalFile{}
		file.Proposal = protocol.Proposal{ExpiryRound: 100, Action: protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: moved}}}
		ledger.Unstored.Round, ledger.Unstored.Depots[0] = 5, &httpapi.UnstoredDepot{Endpoints: moved}
		testutil.RequireEqual(t, "endpoints", ledger.GetLatestEndpoints(0), moved)
		testutil.RequireNoError(t, ledger.CheckConcurrentChanges(file))
		ledger.Unstored.Depots[0].HasPendingReplacement = true
		if err := ledger.CheckConcurrentChanges(file); err == nil || !strings.Contains(err.Error(), "when round 5 ends") {
			t.Errorf("error is %v, expected one about the pending replacement", err)
		}
	})
}

// Both were submitted during a stall, so neither command has seen the other proposal.
func TestOnlyOneOfTwoWaitingChangesOfEndpointsCommits(t *testing.T) {
	for _, version := range []uint64{protocol.Version3, protocol.LatestVersion} {
		for name, testCase := range map[string]struct {
			isRotationFirst bool
			roundCount      int
			expected        protocol.ErrorCode
		}{
			"endpoints first":          {false, 0, protocol.CodeInvalidValue},
			"rotation first":           {true, 0, protocol.CodeProposalOutOfOrder},
			"rotation a round earlier": {true, 1, protocol.CodeInvalidValue},
		} {
			t.Run(fmt.Sprint(name, " in version ", version), func(t *testing.T) {
				clitest.RunInVirtualTime(t, func(t *testing.T) {
					fixture := clitest.ServeVersion(t, version)
					createRotation(t, fixture, func(depot *protocol.Depot) { depot.Endpoints.ValidatorAddress = "moved.invalid:1" })
					first := &createProposal(t, fixture, "", addedStoreArguments).SignedProposal
					second := &testutil.RequireValue(readProposalFile("rotation.json", fixture.Network)).SignedProposal
					first.AddSignature(fixture.Network.ID, fixture.OperatorKeys[0])
					for _, key := range fixture.OperatorKeys[:testcommittee.Quorum] {
						second.AddSignature(fixture.Network.ID, key)
					}
					if testCase.isRotationFirst {
						first, second = second, first
					}
					now := fixture.Chain.GetSnapshot().Header.Time + 1
					testutil.RequireNoError(t, fixture.Chain.CheckEntry(&protocol.Entry{Proposal: second}, now))
					fixture.AppendNext(protocol.Entry{Proposal: first})
					fixture.AppendRounds(testCase.roundCount)
					err := fixture.Chain.CheckEntry(&protocol.Entry{Proposal: second}, fixture.Chain.GetSnapshot().Header.Time+1)
					if version >= protocol.Version4 || err != nil {
						testchain.RequireCode(t, err, testCase.expected)
					}
					if version < protocol.Version4 {
						knownissue.ExpectFailure(t, "before version 4, a replace-depot and an endpoints change that wait together undo each other", func() error {
							if err == nil {
								return errors.New("the ledger accepts both proposals")
							}
							return nil
						})
					}
				})
			})
		}
	}
}

// A replacement that keeps the endpoints only postpones the proposal, which any depot may still hold.
func TestSubmitReportsThatAReplacementHasInvalidatedItsWaitingProposal(t *testing.T) {
	for _, hasMoved := range []bool{true, false} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
			defer reader.Close()
			ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
			testutil.RequireNoError(t, ledger.LoadState(t.Context()))
			endpoints, file, depot := ledger.GetLatestEndpoints(0), &governed.ProposalFile{}, ledger.View.Roster[0]
			endpoints.ValidatorAddress = "changed.invalid:1"
			if hasMoved {
				depot.Endpoints.ValidatorAddress = "moved.invalid:1"
			}
			file.Proposal = protocol.Proposal{Version: protocol.LatestVersion, Sequence: 1, ExpiryRound: 100, Action: protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}}
			file.Proposal.BaseEndpoints = ledger.HashOverwrittenValue(&file.Proposal)
			network.Modify(func(ledger *testchain.Ledger) { file.AddSignature(network.Network.ID, ledger.OperatorKeys[0]) })
			for seconds, modify := range map[time.Duration]func(*testchain.Ledger){
				5: func(ledger *testchain.Ledger) {
					ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}}))
				},
				10: func(ledger *testchain.Ledger) { ledger.AppendCutoff() },
				15: func(ledger *testchain.Ledger) { ledger.AppendNext(protocol.Entry{Proposal: &file.SignedProposal}) },
			} {
				if seconds < 15 || !hasMoved {
					time.AfterFunc(seconds*time.Second, func() { network.Modify(modify) })
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := ledger.CommitProposal(ctx, file, nil)
			if !hasMoved {
				testutil.RequireNoError(t, err)
			} else if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "would undo a change") || strings.Contains(err.Error(), "may still commit") {
				t.Errorf("error is %v, expected the refusal of the stores", err)
			}
		})
	}
}

func TestSubmitEndsOnceItsWaitingProposalCannotCommit(t *testing.T) {
	hold := protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}
	endpoints := protocol.Endpoints{ValidatorAddress: "moved.invalid:1", Stores: []protocol.Store{{Name: "moved", Address: "moved.invalid:2"}}}
	appendCutoff := func(ledger *testchain.Ledger) { ledger.AppendCutoff() }
	for name, testCase := range map[string]struct {
		proposal protocol.Proposal
		modify   func(*testchain.Ledger)
		expected string
	}{
		"abandon":      {protocol.Proposal{ExpiryRound: 100, Action: protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}}}, appendCutoff, "round 1 ended before"},
		"expiry round": {protocol.Proposal{ExpiryRound: 1, Action: hold}, appendCutoff, "expired before it could commit"},
		"expiry time":  {protocol.Proposal{ExpiryRound: 100, Action: hold, ProposalExtension: protocol.ProposalExtension{ExpiryTime: 1}}, appendCutoff, "expired before it could commit"},
		"same signers": {protocol.Proposal{ExpiryRound: 100, Action: hold}, func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{}}))
		}, "sequence number 1 is already used"},
		"retired key": {protocol.Proposal{ExpiryRound: 100, Action: protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: endpoints}}}, func(ledger *testchain.Ledger) {
			depot := ledger.Chain.GetSnapshot().Roster[0]
			depot.OperatorKey = testchain.DeriveKey("new operator", 0).GetPublicKey()
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{Depot: depot}}))
			ledger.AppendCutoff()
		}, "a replace-depot retired key"},
		"other signer": {protocol.Proposal{ExpiryRound: 100, Action: hold}, func(ledger *testchain.Ledger) {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{Endpoints: ledger.Chain.GetSnapshot().Roster[0].Endpoints}}))
		}, "may still commit"},
	} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
			defer reader.Close()
			ledger, file := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}, &governed.ProposalFile{}
			testutil.RequireNoError(t, ledger.LoadState(t.Context()))
			file.Proposal = testCase.proposal
			if file.Proposal.Version, file.Proposal.Sequence = protocol.LatestVersion, 1; file.Proposal.ExpiryTime != 0 {
				file.Proposal.ExpiryTime = ledger.View.GetRound().Deadline - 1
			}
			network.Modify(func(ledger *testchain.Ledger) {
				_, threshold, _ := governance.GetAuthority(&ledger.Network.Genesis.Depots, &file.Proposal.Action)
				for _, key := range ledger.OperatorKeys[:threshold] {
					file.AddSignature(network.Network.ID, key)
				}
			})
			time.AfterFunc(5*time.Second, func() { network.Modify(testCase.modify) })
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := ledger.CommitProposal(ctx, file, nil); err == nil ||
				!strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("%s: error is %v, expected one with %q", name, err, testCase.expected)
			}
		})
	}
}
