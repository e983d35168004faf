package unit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// lazyTrainer passes models to a scoringTrainer through files, as a trainer command does.
type lazyTrainer struct {
	*scoringTrainer
	test *testing.T
}

func (lazyTrainer) AcceptLazyModels() {}

func (l lazyTrainer) loadRequest(request *trainer.Request) *trainer.Request {
	if !request.Model.IsLazy() {
		l.test.Errorf("the unit loaded the model of round %d", request.Round)
	}
	loaded, file := *request, &bytes.Buffer{}
	writeErr := request.Model.WriteFile(file)
	model, parseErr := tensor.Parse(file.Bytes())
	testutil.RequireNoError(l.test, errors.Join(writeErr, parseErr))
	loaded.Model = model
	return &loaded
}

func (l lazyTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	result, err := l.scoringTrainer.Train(ctx, l.loadRequest(request))
	if err == nil {
		result.Model, err = tensor.OpenTrained(bytes.NewReader(result.Model.Encode()), request.Model)
	}
	return result, err
}

func (l lazyTrainer) Evaluate(ctx context.Context, request *trainer.Request) (float64, error) {
	return l.scoringTrainer.Evaluate(ctx, l.loadRequest(request))
}

func TestUnitWithATrainerCommandTrainsScoresAndInstallsWithoutLoadingAModel(t *testing.T) {
	for _, isExact := range []bool{false, true} {
		t.Run(fmt.Sprint("exact=", isExact), func(t *testing.T) {
			runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
				u.config.Trainer, u.config.IsModelExact = lazyTrainer{u.installScoringTrainer(-10), t}, isExact
				u.startDaemon()
				if state := u.runUntil(7); isExact {
					testutil.RequireEqual(t, "released round", state.Released.Round, 4)
					u.requireModel(u.network.GetContent(state.Released.Model.Model))
				} else {
					u.requireRelease(state, 4, protocol.VerdictNoWorse)
				}
			})
		})
	}
}

// decayingDisk flips a bit of the last element of the pinned model in ReadAt, but not in Read, which hashes it.
type decayingDisk struct{ vfs.FS }

type decayingFile struct{ vfs.File }

func (d decayingDisk) Open(path string, options ...pebblevfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, pinnedModelFileName) {
		file = decayingFile{file}
	}
	return file, err
}

func (f decayingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if size >= 4 && offset+int64(size) == testutil.RequireValue(f.Stat()).Size() {
		buffer[size-4] ^= 1
	}
	return size, err
}

func TestPinnedModelThatChangesAfterItsVerificationIsNotInstalled(t *testing.T) {
	runInVirtualTime(t, onlyUnitOptions, func(t *testing.T, u *testUnit) {
		u.config.Trainer, u.config.PinnedRound = lazyTrainer{u.installScoringTrainer(-10), t}, new(uint64(0))
		u.startDaemon()
		u.runRounds(2)
		expected := u.readModel()
		u.stop()
		testutil.RequireNoError(t, u.fs.Remove("/unit/"+modelFileName))
		u.wrapFS = func(inner vfs.FS) vfs.FS { return decayingDisk{inner} }
		u.startDaemon()
		u.runRounds(2)
		time.Sleep(2 * modelCheckInterval)
		if actual, err := vfs.ReadFile(u.fs, "/unit/"+modelFileName); err == nil && !bytes.Equal(actual, expected) {
			t.Fatal("the unit installed a model that differs from the pinned one")
		}
		u.stop()
		u.wrapFS = nil
		u.startDaemon()
		u.runRounds(2)
		u.requireModel(expected)
	})
}
