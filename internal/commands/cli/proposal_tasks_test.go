package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// serveFleet serves 100 units, of which the default task samples 20 and needs 2. Round 3 is open.
func serveFleet(t *testing.T) *readerFixture {
	t.Chdir(t.TempDir())
	history := testhistory.New(testchain.Options{UnitCount: 100, Config: testchain.NewConfig(20)})
	history.AppendRounds(2)
	testutil.RequireNoError(t, os.WriteFile("model.safetensors", mockstore.NewModel(7).Encode(), 0o600))
	return serveHistory(t, history)
}

// commitCreatedProposal appends the proposal that the command creates from arguments.
func (f *readerFixture) commitCreatedProposal(t *testing.T, expectedText, arguments string) *protocol.Proposal {
	t.Helper()
	file := f.createProposal(t, expectedText, arguments)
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
	runInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		run := func(exitCode int, expectedText, arguments string) commandResult {
			t.Helper()
			return f.runReader(t, exitCode, expectedText, strings.Fields(arguments)...)
		}
		first := f.commitCreatedProposal(t, "start the task on 25% of the units", "add-task a --from-task default --fraction 0.25 --round 2")
		testutil.RequireEqual(t, "sample_size", first.Action.AddTask.Config.Parameters.SampleSize, 5)
		testutil.RequireEqual(t, "initial model", first.Action.AddTask.Model, f.ListTaskSummaries(protocol.DefaultTask)[1].Model)
		f.commitCreatedProposal(t, "momentum 0.5", "add-task b --from-task default --fraction 0.5 --momentum 0.5")
		run(exitUsage, "train", "proposal create add-task c --from-task default --train * --output c.json")
		run(exitUnavailable, "task a starts when the next round opens", "proposal create pause-task a --output paused.json")
		f.AppendRounds(3)

		run(exitSuccess, "50% of the units", "status")
		run(exitSuccess, "LOSS b", "status --task a --compare b")
		summaries := f.ListTaskSummaries("a")
		run(exitSuccess, summaries[len(summaries)-1].Model.Model.String(), "model get --task a --training --output a.safetensors")
		run(exitSuccess, first.Action.AddTask.Model.Model.String(), "model get --task a --round 0 --output a.safetensors")

		change := f.commitCreatedProposal(t, "changes momentum from 0.5 to 0.25", "parameters --task b --momentum 0.25")
		testutil.RequireEqual(t, "task of the change", change.Task, "b")
		rollback := f.commitCreatedProposal(t, `for the task "a"`, fmt.Sprint("rollback --task a ", summaries[1].Round))
		testutil.RequireEqual(t, "restored model", rollback.Action.RollBackModel.Model, summaries[1].Model)
		f.commitCreatedProposal(t, `the task is "paused"`, "pause-task default")
		f.commitCreatedProposal(t, `the task is "removed"`, "remove-task b")
		f.AppendRounds(3)
		if output := run(exitSuccess, "paused", "status").stdout; strings.Contains(output, "50% of the units") {
			t.Errorf("status lists a removed task:\n%s", output)
		}
		run(exitSuccess, "task b: set the status to removed", "proposal list")
		run(exitSuccess, "wrote the model", "model get --task b --training --output b.safetensors")
		f.commitCreatedProposal(t, `the task is "active"`, "resume-task default")
	})
}

func TestTaskWithItsOwnModelAndUnits(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, list := serveFleet(t), "key\n"
		for _, key := range f.UnitKeys[:10] {
			list += key.GetPublicKey().String() + "\n"
		}
		testutil.RequireNoError(t, os.WriteFile("units.csv", []byte(list), 0o600))
		action := f.createProposal(t, "on 10 listed units",
			"add-task own --model model.safetensors --l2-bound 1 --units units.csv --sample-size 10 --round-interval 3").Proposal.Action.AddTask
		parameters := action.Config.Parameters
		testutil.RequireEqual(t, "min_updates", parameters.MinUpdates, 1)
		testutil.RequireEqual(t, "round_interval", parameters.RoundInterval, 3)
		testutil.RequireEqual(t, "round_period", parameters.RoundPeriod, f.Network.Genesis.Config.Parameters.RoundPeriod)
		f.runReader(t, exitUsage, "--model is required", "proposal", "submit", "proposal.json")
	})
}

func TestTaskCommandsWithMistakes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		testutil.RequireNoError(t, os.WriteFile("empty.csv", []byte("key\n"), 0o600))
		for _, test := range []struct {
			arguments, expected string
			exitCode            int
		}{
			{"add-task A --from-task default", "lower-case letters", exitUsage},
			{"add-task a", "from-task", exitUsage},
			{"add-task a --from-task other", `no task "other"`, exitUsage},
			{"add-task a --from-task default --fraction 0", "--fraction is 0", exitUsage},
			{"add-task a --from-task default --fraction NaN", "--fraction is NaN", exitUsage},
			{"add-task a --from-task default --units empty.csv", "empty.csv", exitUsage},
			{"add-task a --from-task default --round-period 1m", "all tasks share", exitUsage},
			{"add-task a --model model.safetensors", "--l2-bound needs", exitUsage},
			{"add-task default --from-task default", "is in use", exitFailure},
			{"add-task a --from-task default --sample-size 81", "lower a sample_size first", exitFailure},
			{"add-task a --from-task default --fraction 0.1 --sample-size 30", "eligible units", exitFailure},
			{"remove-task default", "not removed", exitFailure},
			{"parameters --task other --momentum 0.5", `no task "other"`, exitUsage},
			{"upgrade 5 --task default", "unknown flag", exitUsage},
		} {
			f.runReader(t, test.exitCode, test.expected, strings.Fields("proposal create "+test.arguments+" --output proposal.json")...)
		}
		for _, arguments := range []string{"status --task other", "status --compare other", "model get --task other --output file"} {
			f.runReader(t, exitUsage, "other", strings.Fields(arguments)...)
		}
	})
}

func TestEditedModelOfASourceTaskIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		other := f.Summaries[0].Model
		for _, edit := range []func(*protocol.ModelHashes){
			func(model *protocol.ModelHashes) { model.HasSecondMoments = true },
			func(model *protocol.ModelHashes) { model.Quantized = other.Quantized },
			func(model *protocol.ModelHashes) { model.Optimizer = other.Optimizer },
		} {
			file := f.createProposal(t, "start the task", "add-task a --from-task default --round 2")
			testutil.RequireNoError(t, os.WriteFile("edited.json", formatJSONFile(file), 0o600))
			f.runReader(t, exitSuccess, "start the task", "proposal", "show", "edited.json")
			edit(&file.Proposal.Action.AddTask.Model)
			testutil.RequireNoError(t, os.WriteFile("edited.json", formatJSONFile(file), 0o600))
			f.runReader(t, exitFailure, "no retained model of task default", "proposal", "show", "edited.json")
		}
	})
}

func TestTaskCannotStartFromAnExpiredModel(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := serveFleet(t)
		f.AppendNext(f.SignProposal(protocol.Action{SetRetention: &protocol.Retention{BlobRounds: 1, ModelRounds: 1}}))
		f.runReader(t, exitExpired, "model of round 1 has expired",
			strings.Fields("proposal create add-task a --from-task default --round 1 --output proposal.json")...)
		f.commitCreatedProposal(t, "start the task", "add-task b --from-task default --round 2")
		f.commitCreatedProposal(t, "start the task", "add-task c --from-task default --round 0") // It is released.
	})
}
