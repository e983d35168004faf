package proposalcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestProposalThatCommitsDuringItsSubmissionIsNotRefused(t *testing.T) {
	checkEarlyCommit(t, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(writer, request)
	})
}

func TestProposalThatCommitsWithoutAnAcceptanceIsNotUnavailable(t *testing.T) {
	checkEarlyCommit(t, mockstore.RefuseWith(protocol.CodeOverloaded))
}

// checkEarlyCommit commits a proposal when the first store receives it, before respond runs.
func checkEarlyCommit(t *testing.T, respond mockstore.Fault) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var entry protocol.Entry
		network.Modify(func(ledger *testchain.Ledger) {
			entry = ledger.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 10}})
		})
		commitOnce := sync.OnceFunc(func() { network.AppendEntries(entry) })
		for _, store := range network.Stores {
			store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				commitOnce()
				respond(writer, request, honest)
			}).RestrictTo(httpapi.PathProposals))
		}
		reader, err := client.Open(network.Network, client.Options{DialContext: network.DialContext})
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		if err := ledger.LoadState(t.Context()); err != nil {
			t.Fatal(err)
		}
		height, err := ledger.CommitProposal(t.Context(), &governed.ProposalFile{SignedProposal: *entry.Proposal}, nil)
		if expected := network.GetHead().Last.Header.Height; err != nil || height != expected {
			t.Fatalf("proposal committed at height %d with error %v, expected height %d", height, err, expected)
		}
	})
}

func TestProposalCommandsWithMistakes(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		t.Chdir(t.TempDir())
		fixture := clitest.NewReaderFixture(t)
		fixture.RunReader(t, cmdutil.ExitUsage, "changes no parameter", "proposal", "create", "parameters", "--output", "proposal.json")
		fixture.RunReader(t, cmdutil.ExitSuccess, "changes momentum", "proposal", "create", "parameters", "--momentum", "0.25", "--output", "proposal.json")
		clitest.RunCommand(t, "key", "generate", "unrelated.key")
		if actual := clitest.RunCommand(t, "proposal", "sign", "proposal.json", "--key", "unrelated.key", "--genesis", fixture.GenesisPath); actual.ExitCode != cmdutil.ExitSuccess {
			t.Fatalf("result is %+v, expected success", actual)
		}
		fixture.RunReader(t, cmdutil.ExitSuccess, "its signature is ignored", "proposal", "show", "proposal.json")
		fixture.RunReader(t, cmdutil.ExitFailure, "proposal has 0 signatures", "proposal", "submit", "proposal.json")
	})
}

func TestCommittedReplacementIsStagedAgain(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		fixture := clitest.ServeVersion(t, protocol.Version1)
		model := mockstore.NewModel(7).Encode()
		testutil.RequireNoError(t, os.WriteFile("model.safetensors", model, 0o600))
		file := createProposal(t, fixture, "", "replace-model model.safetensors --l2-bound 1")
		for _, key := range fixture.OperatorKeys[:testcommittee.Quorum] {
			file.AddSignature(fixture.Network.ID, key)
		}
		testutil.RequireNoError(t, cmdutil.ReplaceFile("proposal.json", cmdutil.FormatJSONFile(file)))
		height := fixture.AppendNext(protocol.Entry{Proposal: &file.SignedProposal}).Snapshot.Header.Height
		var stagedCount atomic.Int32
		arguments := strings.Fields("proposal submit proposal.json --model model.safetensors")
		honest := fixture.NewHandler(nil)
		for range testcommittee.DepotCount {
			arguments = append(arguments, "--store", clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodPut {
					honest.ServeHTTP(writer, request)
				} else if bytes.HasSuffix(testutil.RequireValue(io.ReadAll(request.Body)), model) {
					stagedCount.Add(1)
				}
			})))
		}
		fixture.RunReader(t, cmdutil.ExitSuccess, fmt.Sprint("committed at height ", height), arguments...)
		testutil.RequireEqual(t, "stores that received the model", stagedCount.Load(), testcommittee.DepotCount)
	})
}

func TestRollbackThroughTooFewNamedStoresNamesTheRemedy(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		var mirrors []string
		for _, store := range network.Stores[:testcommittee.WeakQuorum] {
			mirrors = append(mirrors, store.GetURL())
		}
		reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext, Mirrors: mirrors}))
		defer reader.Close()
		ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
		testutil.RequireNoError(t, ledger.LoadState(t.Context()))
		action := protocol.Action{RollBackModel: testutil.RequireValue(ledger.FindRollbackTarget(t.Context(), 0))}
		var entry protocol.Entry
		network.Modify(func(ledger *testchain.Ledger) { entry = ledger.SignProposal(action) })
		_, err := ledger.CommitProposal(t.Context(), &governed.ProposalFile{SignedProposal: *entry.Proposal}, nil)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "name stores of 5 depots") {
			t.Errorf("error is %v, expected an unavailability that names the remedy", err)
		}
	})
}

func TestFailedSubmissionStatesWhetherTheProposalCanCommit(t *testing.T) {
	for path, isSubmitted := range map[string]bool{"/v1/models/": false, httpapi.PathProposals: true} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			reader := testutil.RequireValue(client.Open(network.Network, client.Options{DialContext: network.DialContext}))
			defer reader.Close()
			ledger := &governed.Ledger{Network: network.Network, Client: reader.SelectTask(protocol.DefaultTask)}
			testutil.RequireNoError(t, ledger.LoadState(t.Context()))
			action := protocol.Action{RollBackModel: testutil.RequireValue(ledger.FindRollbackTarget(t.Context(), 0))}
			if isSubmitted {
				action = protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}
			}
			var entry protocol.Entry
			network.Modify(func(ledger *testchain.Ledger) { entry = ledger.SignProposal(action) })
			for _, store := range network.Stores {
				store.SetFault(mockstore.RefuseWith(protocol.CodeOverloaded).RestrictTo(path))
			}
			_, err := ledger.CommitProposal(t.Context(), &governed.ProposalFile{SignedProposal: *entry.Proposal}, nil)
			if text := fmt.Sprint(err); !errors.Is(err, client.ErrUnavailable) ||
				strings.Contains(text, "not submitted") == isSubmitted || strings.Contains(text, "may still commit") != isSubmitted {
				t.Errorf("error with %s refused is %v, expected an unavailability that states one outcome", path, err)
			}
		})
	}
}
