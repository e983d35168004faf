package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func runWithBuiltInModel(t *testing.T, test func(*testing.T, *mockstore.Network)) {
	t.Chdir(t.TempDir())
	options := mockstore.Options{Model: crowding.NewInitialModel(1), ReleaseInterval: 4}
	mockstore.RunInVirtualTime(t, options, func(t *testing.T, network *mockstore.Network) {
		setDialContext(t, network.DialContext)
		testutil.RequireNoError(t, replaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		test(t, network)
	})
}

func TestStatusNamesVerdictsAndMissingEvaluators(t *testing.T) {
	runWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		finishRounds := func(count int) {
			for range count {
				network.FinishRoundWithModel(crowding.NewInitialModel(2))
			}
		}
		network.Modify(func(ledger *testchain.Ledger) { ledger.AppendNext(ledger.SignEvaluators(ledger.ListEvaluators(5))) })
		finishRounds(4)
		network.Modify(func(ledger *testchain.Ledger) {
			ledger.AppendNext(append(ledger.SignEvaluations(true, 0, 3), ledger.SignEvaluations(false, 1)...)...)
		})
		const verdicts = "approved by depot-0, depot-3; rejected by depot-1; no verdict from depot-2, depot-4\n"
		requireOutput(t, exitSuccess, "a release needs 3 approvals of 5\nthe candidate so far: "+verdicts, "status")
		finishRounds(2)
		requireOutput(t, exitSuccess, "warning: the last candidate had too few approvals: "+verdicts, "status")
		network.ReplaceDepot(t, 4, "successor", true)
		finishRounds(1)
		requireOutput(t, exitSuccess, "warning: fewer than 5 depots have an evaluator", "status")
	})
}

func TestProposalsBindEvaluatorsToTheirDepots(t *testing.T) {
	runWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		var evaluators evaluatorsValue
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
			requireOutput(t, exitSuccess, evaluators.String(),
				fmt.Sprintf("proposal create %s --evaluators %s --output %d.json", action, &unbound, index))
		}
		requireOutput(t, exitFailure, "number of evaluators is 4, expected 5 to 7",
			fmt.Sprintf("proposal create parameters --evaluators %s --output few.json", new(unbound[:4])))
		network.Modify(func(ledger *testchain.Ledger) {
			parameters := ledger.GetView().Config.Parameters
			parameters.Evaluators, parameters.SampleSize = evaluators, 4
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		})
		network.ReplaceDepot(t, 5, "successor", true)
		network.FinishRounds(1)
		requireOutput(t, exitSuccess, new(evaluators[:5]).String()+"\n",
			"proposal create add-task derived --from-task default --sample-size 2 --output task.json")
	})
}

func TestFollowReportsEachAggregatedRoundThroughAnOutage(t *testing.T) {
	runWithBuiltInModel(t, func(t *testing.T, network *mockstore.Network) {
		testutil.RequireNoError(t, os.WriteFile("stop.csv", series.GenerateSeries(1, 0).FormatCSV(), 0o600))
		network.FinishRoundWithModel(crowding.NewInitialModel(2))
		network.FinishRoundWithModel(crowding.NewInitialModel(3))
		ctx, cancel := context.WithCancel(t.Context())
		var stdout, stderr lockedBuilder
		exitCode := make(chan int)
		go func() {
			exitCode <- Run(ctx, strings.Fields("evaluate stop.csv --no-guard --follow --round 1 --json"), &stdout, &stderr)
		}()
		for _, fault := range []mockstore.Fault{mockstore.RefuseWith(protocol.CodeInternal), nil} {
			time.Sleep(time.Minute)
			for _, store := range network.Stores {
				store.SetFault(fault)
			}
			network.FinishRounds(1) // It is void.
			network.FinishRoundWithModel(crowding.NewInitialModel(4))
			time.Sleep(time.Hour)
		}
		cancel()
		testutil.RequireEqual(t, "exit code", <-exitCode, exitSuccess)
		var rounds []string
		for line := range strings.Lines(stdout.String()) {
			var output map[string]json.RawMessage
			testutil.RequireNoError(t, json.Unmarshal([]byte(line), &output))
			rounds = append(rounds, string(output["round"]))
			requireOutput(t, exitSuccess, string(output["result"]), "evaluate stop.csv --no-guard --json --round "+string(output["round"]))
		}
		testutil.RequireEqual(t, "rounds", strings.Join(rounds, " "), "1 2 4 6")
	})
}

func FuzzEvaluatorsFlag(f *testing.F) {
	key := testchain.DeriveEvaluatorKey(0).GetPublicKey().String()
	for _, text := range []string{"", "a=" + key, "North, East=" + key + ", b=c=" + key, "a=" + key[1:], key} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var first, second evaluatorsValue
		if first.Set(text) == nil {
			testutil.RequireNoError(t, second.Set(first.String()))
			testutil.RequireEqual(t, "the list after formatting", protocol.HashValue(second), protocol.HashValue(first))
			testutil.RequireEqual(t, "the list is empty", len(first) == 0, text == "")
		}
	})
}
