package proposalcmd

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveFleet serves 100 units, of which the default task samples 20 and needs 2. Round 3 is open.
func serveFleet(t *testing.T) *clitest.ReaderFixture {
	t.Chdir(t.TempDir())
	history := testhistory.New(testchain.Options{UnitCount: 100, Config: testchain.NewConfig(20)})
	history.AppendRounds(2)
	testutil.RequireNoError(t, os.WriteFile("model.safetensors", mockstore.NewModel(7).Encode(), 0o600))
	return clitest.ServeHistory(t, history)
}

// commitCreatedProposal appends the proposal that the command creates from arguments.
func commitCreatedProposal(t *testing.T, f *clitest.ReaderFixture, expectedText, arguments string) *protocol.Proposal {
	t.Helper()
	file := createProposal(t, f, expectedText, arguments)
	for _, key := range f.OperatorKeys[:testcommittee.Quorum] {
		file.AddSignature(f.Network.ID, key)
	}
	if file.Proposal.Action.GetInstalledModel() != nil {
		file.Attestations = &protocol.MultiSignature{Signers: testchain.FirstQuorum}
	}
	entry := protocol.Entry{Proposal: &file.SignedProposal}
	f.RenewSignatures(&entry)
	f.AppendNext(entry)
	return &file.Proposal
}

func TestExperimentFromItsProposalsToItsRemoval(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		run := func(exitCode int, expectedText, arguments string) clitest.CommandResult {
			t.Helper()
			return f.RunReader(t, exitCode, expectedText, strings.Fields(arguments)...)
		}
		first := commitCreatedProposal(t, f, "start the task on 25% of the units", "add-task a --from-task default --fraction 0.25 --round 2")
		testutil.RequireEqual(t, "sample_size", first.Action.AddTask.Config.Parameters.SampleSize, 5)
		testutil.RequireEqual(t, "initial model", first.Action.AddTask.Model, f.ListTaskSummaries(protocol.DefaultTask)[1].Model)
		commitCreatedProposal(t, f, "momentum 0.5", "add-task b --from-task default --fraction 0.5 --momentum 0.5")
		run(cmdutil.ExitUsage, "train", "proposal create add-task c --from-task default --train * --output c.json")
		run(cmdutil.ExitUnavailable, "task a starts when the next round opens", "proposal create pause-task a --output paused.json")
		f.AppendRounds(3)

		run(cmdutil.ExitSuccess, "50% of the units", "status")
		run(cmdutil.ExitSuccess, "LOSS b", "status --task a --compare b")
		summaries := f.ListTaskSummaries("a")
		run(cmdutil.ExitSuccess, summaries[len(summaries)-1].Model.Model.String(), "model get --task a --training --output a.safetensors")
		run(cmdutil.ExitSuccess, first.Action.AddTask.Model.Model.String(), "model get --task a --round 0 --output a.safetensors")

		change := commitCreatedProposal(t, f, "changes momentum from 0.5 to 0.25", "parameters --task b --momentum 0.25")
		testutil.RequireEqual(t, "task of the change", change.Task, "b")
		rollback := commitCreatedProposal(t, f, `for the task "a"`, fmt.Sprint("rollback --task a ", summaries[1].Round))
		testutil.RequireEqual(t, "restored model", rollback.Action.RollBackModel.Model, summaries[1].Model)
		commitCreatedProposal(t, f, `the task is "paused"`, "pause-task default")
		commitCreatedProposal(t, f, `the task is "removed"`, "remove-task b")
		f.AppendRounds(3)
		if output := run(cmdutil.ExitSuccess, "paused", "status").Stdout; strings.Contains(output, "50% of the units") {
			t.Errorf("status lists a removed task:\n%s", output)
		}
		run(cmdutil.ExitSuccess, "task b: set the status to removed", "proposal list")
		run(cmdutil.ExitSuccess, "round 8: idle (", "status")
		run(cmdutil.ExitSuccess, "round 8: idle (", "audit --round 8")
		if output := run(cmdutil.ExitSuccess, "task b was removed after round 6", "status --task b").Stdout; strings.Contains(output, "7 idle") ||
			strings.Contains(output, "round 7: idle") {
			t.Errorf("status shows a current round of a removed task:\n%s", output)
		}
		run(cmdutil.ExitUsage, "removed after round 6", "model get --task b --round 7 --output b.safetensors")
		run(cmdutil.ExitUsage, "removed after round 6", "audit --task b --round 7")
		run(cmdutil.ExitSuccess, "wrote the model", "model get --task b --training --output b.safetensors")
		commitCreatedProposal(t, f, `the task is "active"`, "resume-task default")
	})
}

func TestTaskWithItsOwnModelAndUnits(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, list := serveFleet(t), "key\n"
		for _, key := range f.UnitKeys[:10] {
			list += key.GetPublicKey().String() + "\n"
		}
		testutil.RequireNoError(t, os.WriteFile("units.csv", []byte(list), 0o600))
		action := createProposal(t, f, "on 10 listed units",
			"add-task own --model model.safetensors --l2-bound 1 --units units.csv --sample-size 10 --round-interval 3").Proposal.Action.AddTask
		parameters := action.Config.Parameters
		testutil.RequireEqual(t, "min_updates", parameters.MinUpdates, 1)
		testutil.RequireEqual(t, "round_interval", parameters.RoundInterval, 3)
		testutil.RequireEqual(t, "round_period", parameters.RoundPeriod, f.Network.Genesis.Config.Parameters.RoundPeriod)
		f.RunReader(t, cmdutil.ExitUsage, "--model is required", "proposal", "submit", "proposal.json")
	})
}

func TestTaskCommandsWithMistakes(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		testutil.RequireNoError(t, os.WriteFile("empty.csv", []byte("key\n"), 0o600))
		for _, test := range []struct {
			arguments, expected string
			exitCode            int
		}{
			{"add-task A --from-task default", "lower-case letters", cmdutil.ExitUsage},
			{"add-task a", "from-task", cmdutil.ExitUsage},
			{"add-task a --from-task other", `no task "other"`, cmdutil.ExitUsage},
			{"add-task a --from-task default --fraction 0", "--fraction is 0", cmdutil.ExitUsage},
			{"add-task a --from-task default --fraction NaN", "--fraction is NaN", cmdutil.ExitUsage},
			{"add-task a --from-task default --units empty.csv", "empty.csv", cmdutil.ExitUsage},
			{"add-task a --from-task default --round-period 1m", "all tasks share", cmdutil.ExitUsage},
			{"add-task a --model model.safetensors", "--l2-bound needs", cmdutil.ExitUsage},
			{"add-task default --from-task default", "is in use", cmdutil.ExitFailure},
			{"add-task a --from-task default --sample-size 81", "lower a sample_size first", cmdutil.ExitFailure},
			{"add-task a --from-task default --fraction 0.1 --sample-size 30", "eligible units", cmdutil.ExitFailure},
			{"remove-task default", "not removed", cmdutil.ExitFailure},
			{"parameters --task other --momentum 0.5", `no task "other"`, cmdutil.ExitUsage},
			{"upgrade 5 --task default", "unknown flag", cmdutil.ExitUsage},
		} {
			f.RunReader(t, test.exitCode, test.expected, strings.Fields("proposal create "+test.arguments+" --output proposal.json")...)
		}
		for _, arguments := range []string{"status --task other", "status --compare other", "model get --task other --output file"} {
			f.RunReader(t, cmdutil.ExitUsage, "other", strings.Fields(arguments)...)
		}
	})
}

func TestEditedModelOfASourceTaskIsRefused(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		other := f.Summaries[0].Model
		for _, edit := range []func(*protocol.ModelHashes){
			func(model *protocol.ModelHashes) { model.HasSecondMoments = true },
			func(model *protocol.ModelHashes) { model.Quantized = other.Quantized },
			func(model *protocol.ModelHashes) { model.Optimizer = other.Optimizer },
		} {
			file := createProposal(t, f, "start the task", "add-task a --from-task default --round 2")
			testutil.RequireNoError(t, os.WriteFile("edited.json", cmdutil.FormatJSONFile(file), 0o600))
			f.RunReader(t, cmdutil.ExitSuccess, "start the task", "proposal", "show", "edited.json")
			edit(&file.Proposal.Action.AddTask.Model)
			testutil.RequireNoError(t, os.WriteFile("edited.json", cmdutil.FormatJSONFile(file), 0o600))
			f.RunReader(t, cmdutil.ExitFailure, "no retained model of task default", "proposal", "show", "edited.json")
		}
	})
}

func TestTaskCannotStartFromAnExpiredModel(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		f.AppendNext(f.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		f.RunReader(t, cmdutil.ExitExpired, "model of round 1 has expired",
			strings.Fields("proposal create add-task a --from-task default --round 1 --output proposal.json")...)
		commitCreatedProposal(t, f, "start the task", "add-task b --from-task default --round 2")
		commitCreatedProposal(t, f, "start the task", "add-task c --from-task default --round 0") // It is released.
	})
}

func TestProposalsBindEvaluatorsToTheirDepots(t *testing.T) {
	clitest.RunWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		var evaluators netconfig.EvaluatorsValue
		network.Modify(func(ledger *testchain.Ledger) { evaluators = ledger.ListEvaluators(6) })
		testutil.RequireNoError(t, os.WriteFile("model.safetensors", crowding.NewInitialModel(2).Encode(), 0o600))
		unbound := slices.Clone(evaluators)
		for index := range unbound {
			unbound[index].OperatorKey = protocol.PublicKey{}
		}
		if unbound.String() == evaluators.String() {
			t.Error("the description of evaluators lacks their operator keys")
		}
		for index, action := range []string{"parameters", "replace-model model.safetensors --l2-bound 0.04"} {
			clitest.RequireOutput(t, cmdutil.ExitSuccess, evaluators.String(),
				fmt.Sprintf("proposal create %s --evaluators %s --output %d.json", action, &unbound, index))
		}
		clitest.RequireOutput(t, cmdutil.ExitFailure, "number of evaluators is 4, expected 5 to 7",
			fmt.Sprintf("proposal create parameters --evaluators %s --output few.json", new(unbound[:4])))
		network.Modify(func(ledger *testchain.Ledger) {
			parameters := ledger.GetView().Config.Parameters
			parameters.Evaluators, parameters.SampleSize = evaluators, 4
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		})
		network.ReplaceDepot(t, 5, "successor", true)
		network.FinishRounds(1)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, new(evaluators[:5]).String()+"\n",
			"proposal create add-task derived --from-task default --sample-size 2 --output task.json")
	})
}

func TestReadinessOfAListedTaskCountsOnlyItsUnits(t *testing.T) {
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f, list := serveFleet(t), "key\n"
		for _, key := range f.UnitKeys[:10] {
			list += key.GetPublicKey().String() + "\n"
		}
		testutil.RequireNoError(t, os.WriteFile("units.csv", []byte(list), 0o600))
		honest, listed := f.NewHandler(nil), httpapi.Fleet{}
		f.URL = clitest.Memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasSuffix(request.URL.Path, "/own/fleet") {
				honest.ServeHTTP(writer, request)
				return
			}
			fleet := httpapi.Fleet{SeenCount: 100, ReadyCount: 50}
			if keys, err := protocol.Decode[[]protocol.PublicKey](testutil.RequireValue(io.ReadAll(request.Body))); err == nil &&
				len(*keys) == 10 {
				fleet = listed
			}
			fleet.Task = "own"
			testutil.RequireNoError(t, json.NewEncoder(writer).Encode(fleet))
		}))
		for expected, fleet := range map[string]httpapi.Fleet{
			"9 of 9 recently seen units are ready (100%); 0 have no trainer for the task, and 1 were not": {SeenCount: 9, ReadyCount: 9},
			"about 2 ready units, but min_updates is 5":                                                   {SeenCount: 10, ReadyCount: 2},
			"the readiness of the fleet is unknown: the depots have not seen any of the 10":               {},
		} {
			listed = fleet
			createProposal(t, f, expected, "add-task own --model model.safetensors --l2-bound 1 --units units.csv --sample-size 10 --min-updates 5")
		}
	})
}
