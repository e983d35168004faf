package unit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

const frozenElementCount = 200_000

// newFrozenOptions returns a network whose model has a frozen mask that 8 bits cannot hold.
func newFrozenOptions(version uint64, isVerbatim bool) (options mockstore.Options, mask []float32) {
	random, mask := rand.New(rand.NewPCG(1, 1)), make([]float32, frozenElementCount)
	for index := range mask {
		mask[index] = []float32{-10000, -random.Float32()}[min(index%48, 1)]
	}
	options = onlyUnitOptions
	options.Version, options.Model = version, mockstore.NewModel(300)
	options.Model.Tensors = append(options.Model.Tensors, tensor.Tensor{Name: "z.mask", DataType: protocol.DataTypeF32, Shape: []uint32{frozenElementCount}, Floats: mask})
	options.Schema = testutil.RequireValue(tensor.InferSchema(options.Model, tensor.SchemaOptions{FrozenPatterns: []string{"z.mask"}}))
	if !isVerbatim { // As releases before 0.3 inferred it.
		options.Schema.Tensors[1].IsVerbatim = false
	}
	if version == protocol.Version1 {
		options.ReleaseInterval = 0
	}
	return options, mask
}

// countExactTrainings returns the number of trainer calls whose model has mask.
func (u *testUnit) countExactTrainings(mask []float32) *atomic.Int32 {
	var count atomic.Int32
	u.trainer.change = func(_ uint64, result *trainer.Result) error {
		if slices.Equal(result.Model.FindTensor("z.mask").Floats, mask) {
			count.Add(1)
		}
		return nil
	}
	return &count
}

func TestFrozenTensorReachesTrainerAndStopExactlyAndOnce(t *testing.T) {
	for _, testCase := range []struct {
		version    uint64
		isVerbatim bool
		// bytesPerElement is what each later round downloads of the mask: version 1 has no patches.
		bytesPerElement uint64
	}{{protocol.Version3, true, 0}, {protocol.Version2, true, 0}, {protocol.Version2, false, 0}, {protocol.Version1, false, 1}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			options, mask := newFrozenOptions(testCase.version, testCase.isVerbatim)
			runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
				exactCount := u.countExactTrainings(mask)
				u.startDaemon()
				u.runUntil(0)
				u.stop()
				firstBytes := u.readStatus().Usage.Bytes
				u.network.FinishRounds(1)
				u.startDaemon()
				u.runUntil(7)
				u.stop()
				testutil.RequireEqual(t, "trainer calls with the exact mask", exactCount.Load(), 8)
				installed := testutil.RequireValue(tensor.Parse(testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+modelFileName))))
				testutil.RequireEqual(t, "installation of a trained model", u.readStatus().Model.Round >= 4, true)
				testutil.RequireEqual(t, "exactness of the installed mask", slices.Equal(installed.FindTensor("z.mask").Floats, mask), true)
				laterBytes := u.readStatus().Usage.Bytes - firstBytes
				if limit := (7*testCase.bytesPerElement + 1) * frozenElementCount; laterBytes > limit {
					t.Errorf("seven further rounds transferred %d bytes, expected at most %d", laterBytes, limit)
				}
			})
		})
	}
}

func TestModelThatAnEarlierReleaseInstalledGetsExactFrozenTensors(t *testing.T) {
	options, _ := newFrozenOptions(protocol.Version2, false)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		genesis := &u.network.Network.Genesis
		rounded := testutil.RequireValue(training.DecodeModel(options.Schema, u.network.GetContent(genesis.Model.Quantized))).Encode()
		u.config.FS = u.fs
		earlier := testutil.RequireValue(New(u.config))
		earlier.defaultTask.state.Model = InstalledModel{Source: genesis.Model.Quantized, FileHash: protocol.HashBytes(rounded), Config: protocol.HashValue(&genesis.Config)}
		testutil.RequireNoError(t, earlier.files.WriteFile(modelFileName, rounded))
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		earlier.defaultTask.saveState()
		testutil.RequireNoError(t, earlier.Run(ctx))
		u.requireModel(rounded)
		u.startDaemon()
		u.runUntil(0)
		u.requireModel(options.Model.Encode())
	})
}

func TestDamagedFrozenTensorsAreDownloadedAgain(t *testing.T) {
	options, mask := newFrozenOptions(protocol.Version2, false)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		exactCount := u.countExactTrainings(mask)
		u.startDaemon()
		u.runUntil(0)
		names := testutil.RequireValue(u.fs.List("/unit"))
		path := "/unit/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "frozen-") })]
		damaged := testutil.RequireValue(vfs.ReadFile(u.fs, path))
		damaged[len(damaged)/2]++
		testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, path, damaged))
		u.runUntil(2)
		u.waitForLog("does not match its checksum")
		testutil.RequireEqual(t, "trainer calls with the exact mask", exactCount.Load(), 3)
	})
}

func TestRollbackRestoresFrozenValuesThatTheCopyDoesNotResolve(t *testing.T) {
	options, mask := newFrozenOptions(protocol.Version2, false)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		exactCount := u.countExactTrainings(mask)
		u.startDaemon()
		u.runUntil(1)
		target, replacement := u.network.GetHead().Last.State.Round.BaseModel, options.Model.Clone()
		replacement.FindTensor("z.mask").Floats[1] += 1e-4
		u.network.ReplaceModelWithSchema(replacement, options.Schema, "")
		u.runRounds(1)
		testutil.RequireEqual(t, "trainer calls with the first mask before the rollback", exactCount.Load(), 2)
		u.network.RollBackModel(1, target)
		u.runRounds(1)
		testutil.RequireEqual(t, "trainer calls with the first mask after the rollback", exactCount.Load(), 4)
	})
}

func TestMissedReturnToAForcedReleaseRestoresItsFrozenValues(t *testing.T) {
	options, mask := newFrozenOptions(protocol.Version2, false)
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		scoring, trainedValue := u.installScoringTrainer(0), atomic.Value{}
		scoring.change = func(_ uint64, result *trainer.Result) error {
			trainedValue.Store(result.Model.FindTensor("z.mask").Floats[1])
			return nil
		}
		u.startDaemon()
		u.runUntil(1)
		target, replacement := u.network.GetHead().Last.State.Round.BaseModel, options.Model.Clone()
		replacement.FindTensor("z.mask").Floats[1] += 1e-4
		u.network.ReplaceModelWithSchema(replacement, options.Schema, "")
		u.runRounds(1)
		state := u.network.GetHead().Last.State
		forced := protocol.RoundModel{Round: state.Round.Number - 1, Model: state.Round.BaseModel, Config: state.Config}
		u.commitAction(protocol.Action{ForceRelease: &forced})
		u.runRounds(1)
		u.network.RollBackModel(1, target)
		u.commitAction(protocol.Action{ForceRelease: &forced})
		u.runRounds(1)
		testutil.RequireEqual(t, "frozen value after the rollback", trainedValue.Load(), any(mask[1]))

		// The same unit, from this state of its disk, misses a return and the release that clears it.
		offlineFS := crashfs.Crash(u.fs)
		for scoring.slope.Store(1000); u.network.GetHead().Last.State.Release.ReturnedRound == 0; {
			u.runRounds(1)
		}
		for scoring.slope.Store(-10); u.network.GetHead().Last.State.Release.ReturnedRound != 0; {
			u.runRounds(1)
		}
		u.stop()
		u.network.FinishRounds(1)
		u.fs = offlineFS
		u.startDaemon()
		u.runRounds(0)
		testutil.RequireEqual(t, "frozen value after the return", trainedValue.Load(), any(replacement.FindTensor("z.mask").Floats[1]))
	})
}
