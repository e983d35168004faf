//go:build external

package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// baseTrainerScript returns only the adapter, and fails unless a frozen base has the hash in its name.
const baseTrainerScript = `set -e
get_field() { sed -n "s/.*\"$1\":\"\([^\"]*\)\".*/\1/p" "$FEDLEDGER_REQUEST"; }
base=$(get_field frozen_base_path)
test -z "$base" || test "$(basename "$base")" = "frozen-base-$(sha256sum <"$base" | cut -c1-64).safetensors"
cp ../trained.safetensors "$(get_field trained_model_path)"
echo '{"loss": 1}' >"$(get_field result_path)"`

func newRandomModel(name string, length uint32, seed uint64) *tensor.Model {
	model := tensor.NewModel(&protocol.Schema{Tensors: []protocol.TensorSpec{
		{Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{length}},
	}})
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range model.Tensors[0].Floats {
		model.Tensors[0].Floats[index] = random.Float32()
	}
	return model
}

// frozenBaseTest is a network with one unit that trains the tensor "lora".
type frozenBaseTest struct{ *operatedNetwork }

func startFrozenBaseTest(t *testing.T) frozenBaseTest {
	f := frozenBaseTest{startOperatedNetwork(t, networkOptions{
		unitCount: 1, sampleSize: 1, minUpdates: 1, period: 2 * time.Second, l2Bound: 1,
		model: newRandomModel("lora", 100, 1),
	})}
	f.writeFile("trained.safetensors", newRandomModel("lora", 100, 2).Encode())
	stop := f.writeUnitFiles(0)
	editConfig(t, config.NewUnit(), stop+".toml", stop+".toml", func(settings *config.Unit) {
		settings.TrainerCommand, settings.MonthlyLimitMB = []string{"sh", "-c", baseTrainerScript}, 40
	})
	f.startDaemon("unit", stop)
	f.waitForLog(stop, `msg="update saved"`)
	return f
}

func (f frozenBaseTest) writeFile(path string, content []byte) {
	testutil.RequireNoError(f.t, os.WriteFile(path, content, 0o600))
}

// writeCheckpoint writes a sharded checkpoint whose base has elementCount elements, and returns the path of its index.
func (f frozenBaseTest) writeCheckpoint(name string, elementCount uint32, seed uint64) string {
	f.writeFile(name+"-1-of-2.safetensors", newRandomModel("base", elementCount, seed).Encode())
	f.writeFile(name+"-2-of-2.safetensors", newRandomModel("lora", 100, 1).Encode())
	f.writeFile(name+".index.json", fmt.Appendf(nil,
		`{"weight_map": {"base": "%[1]s-1-of-2.safetensors", "lora": "%[1]s-2-of-2.safetensors"}}`, name))
	return name + ".index.json"
}

// replaceModel installs a base of two pieces, and returns its hash and a round that has trained on it.
func (f frozenBaseTest) replaceModel(name string, seed uint64) (base protocol.Hash, trainedRound uint64) {
	path := f.writeCheckpoint(name, protocol.FrozenPieceSize/4+100, seed)
	copies := f.signProposal("replace-model "+path+" --train lora --l2-bound 1 --delay 0s", f.operatorKeys...)
	f.requireFailure(1, "does not belong to the frozen base", "proposal submit --model %s %s",
		f.writeCheckpoint("other", 5, seed), copies)
	f.runCommand("proposal submit --wait --model %s %s", path, copies)
	return f.syncView().GetRound().BaseModel.FrozenBase, f.trainRound()
}

// trainRound returns the first round from now on with an update, which waits for the unit's download of a base.
func (f frozenBaseTest) trainRound() (round uint64) {
	testutil.WaitUntil(f.t, "an aggregated round", func() bool {
		round = f.finishRound()
		return testutil.RequireValue(f.client.GetSummary(f.ctx, round)).Outcome == protocol.OutcomeAggregated
	})
	return round
}

// waitForCopies waits until count stores have the intact file with hash, and returns the paths of their files.
func (f frozenBaseTest) waitForCopies(hash protocol.Hash, count int) (paths []string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprint(count, " copies of ", hash), func() bool {
		paths = testutil.RequireValue(filepath.Glob("depot-*/*/models/" + hash.String()))
		for _, path := range paths {
			if content, _ := os.ReadFile(path); protocol.HashBytes(content) != hash {
				return false
			}
		}
		return len(paths) == count
	})
	return paths
}

// requireCheckpoint requires that "model get" with arguments gives the tensors of the base with seed, and the adapter.
func (f frozenBaseTest) requireCheckpoint(arguments string, seed uint64) {
	f.t.Helper()
	f.runCommand("model get --output complete.safetensors %s", arguments)
	model := testutil.RequireValue(modelfile.Read("complete.safetensors"))
	expected := newRandomModel("base", protocol.FrozenPieceSize/4+100, seed)
	if len(model.Tensors) != 2 ||
		!bytes.Equal((&tensor.Model{Tensors: model.Tensors[:1]}).Encode(), expected.Encode()) {
		f.t.Fatalf("checkpoint has %d tensors, or another base", len(model.Tensors))
	}
}

func TestExternalFrozenBaseIsStagedRepairedArchivedAndRetained(t *testing.T) {
	f := startFrozenBaseTest(t)
	largePath := f.writeCheckpoint("large", 10_000_100, 0)
	testutil.WaitUntil(t, "a warning about the limit in the unit's report", func() bool {
		defer os.Remove("large.json")
		output := f.runCommand("proposal create replace-model %s --train lora --l2-bound 1 --output large.json",
			largePath)
		return strings.Contains(output, "1 of 1 recently seen units have a monthly limit below")
	})
	f.killDepots(6)
	firstBase, firstRound := f.replaceModel("first", 3)
	f.startDepots(6)
	paths := f.waitForCopies(firstBase, len(allDepots))

	testutil.RequireNoError(t, os.Remove(paths[0]))
	for _, path := range paths[1:3] {
		f.writeFile(path, make([]byte, testutil.RequireValue(os.Stat(path)).Size()))
	}
	f.requireCheckpoint(fmt.Sprint("--round ", firstRound), 3)
	for _, store := range f.client.GetStatuses(f.ctx) { // A request finds the damage before scrubbing does.
		_ = exec.CommandContext(f.ctx, executable, "model", "get", "--training", "--output", "single", "--store",
			store.URL).Run()
	}
	f.waitForCopies(firstBase, len(allDepots))
	f.applyProposal(fmt.Sprint("rollback ", firstRound))
	testutil.RequireEqual(t, "base after a rollback", f.syncView().GetRound().BaseModel.FrozenBase, firstBase)
	f.trainRound()

	secondBase, secondRound := f.replaceModel("second", 4)
	f.requireFailure(1, "replace the model instead", "proposal create rollback %d --output refused.json", firstRound)
	f.requireCheckpoint(fmt.Sprint("--round ", firstRound), 3)
	f.requireCheckpoint("--training", 4)
	f.runCommand("model get --round %d --without-base --output adapter.safetensors", secondRound)
	testutil.RequireEqual(t, "hash of the file without the base",
		protocol.HashBytes(testutil.RequireValue(os.ReadFile("adapter.safetensors"))),
		testutil.RequireValue(f.client.GetSummary(f.ctx, secondRound)).Model.Model)
	f.checkArchive(firstRound, firstBase)

	f.applyProposal(fmt.Sprint("force-release ", secondRound))
	f.applyProposal("retention --retain-blobs 5 --retain-models 5")
	f.waitForCopies(firstBase, 0)
	f.waitForCopies(secondBase, len(allDepots))
	testutil.RequireEqual(t, "downloads of the unit", len(f.searchLogs("frozen base downloaded")), 2)
	testutil.RequireEqual(t, "failures of the trainer", strings.Join(f.searchLogs("trainer_failed"), "\n"), "")
}

func TestExternalTaskKeepsAFrozenBaseThatHasExpiredForAnother(t *testing.T) {
	f := startFrozenBaseTest(t)
	sharedBase, sharedRound := f.replaceModel("first", 3)
	f.applyProposal("pause-task default") // The only unit can be sampled for one task.
	f.applyProposal(fmt.Sprint("add-task other --from-task default --round ", sharedRound))
	f.applyProposal("retention --task other --retain-blobs 5 --retain-models 5")
	f.applyProposal("pause-task other")
	f.applyProposal("resume-task default")
	_, lastRound := f.replaceModel("second", 4)
	f.applyProposal(fmt.Sprint("force-release ", lastRound))
	f.applyProposal("retention --retain-blobs 5 --retain-models 5")
	testutil.WaitUntil(t, "the expiry of all models of the default task with the shared base", func() bool {
		return f.trainRound() > lastRound && f.syncView().GetState().ModelsRetainedFrom > lastRound
	})
	f.waitForCopies(testutil.RequireValue(f.client.GetSummary(f.ctx, lastRound-1)).Model.Model, 0)
	paths := f.waitForCopies(sharedBase, len(allDepots))
	testutil.RequireNoError(t, os.Remove(paths[0]))
	f.requireCheckpoint("--task other --training", 3)
	f.waitForCopies(sharedBase, len(allDepots))
}

func TestExternalCacheFetchesEachPieceOfAFrozenBaseOnce(t *testing.T) {
	site := readRepositoryFile(t, "deploy/nginx.conf")
	f := startFrozenBaseTest(t)
	baseHash, round := f.replaceModel("first", 3)
	reader := f.openClient(client.Options{Mirrors: []string{"http://" + f.startCache(site)}})
	view := testutil.RequireValue(reader.Sync(f.ctx)).View
	base := testutil.RequireValue(reader.GetConfig(f.ctx, view.GetState().Config)).Schema.FrozenBase
	for _, pieceIndex := range []int{1, 0, 1, 0} {
		testutil.RequireValue(reader.SelectTask(protocol.DefaultTask).GetFrozenPiece(f.ctx, base, round, pieceIndex,
			&client.PartialDownload{}))
	}
	testutil.WaitUntil(t, "nginx logs two misses and two hits", func() bool {
		log := runProgram(t, "cat", "access.log")
		return strings.Count(log, baseHash.String()) == 4 && strings.Count(log, baseHash.String()+" -") == 2
	})
}

// checkArchive requires that an archive holds base, which belongs to round, and that its audit needs the intact file.
func (f frozenBaseTest) checkArchive(round uint64, base protocol.Hash) {
	f.runCommand("archive --output archive")
	f.runCommand("audit --archive archive")
	f.requireCheckpoint(fmt.Sprint("--store archive --round ", round), 3)
	path := "archive/v1/models/" + base.String()
	content := testutil.RequireValue(os.ReadFile(path))
	content[len(content)-1] ^= 1
	f.writeFile(path, content)
	f.requireFailure(1, "piece 1 does not belong to the frozen base", "audit --archive archive")
}
