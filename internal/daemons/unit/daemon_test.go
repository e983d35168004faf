package unit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// countingTrainer returns another model on each call, after change has modified it.
type countingTrainer struct {
	callCount atomic.Int32
	change    func(round uint64, result *trainer.Result) error
}

func (c *countingTrainer) Train(_ context.Context, request *trainer.Request) (*trainer.Result, error) {
	result := &trainer.Result{Model: request.Model.Clone(), Loss: 1}
	result.Model.Tensors[0].Floats[c.callCount.Add(1)] += 0.125
	if c.change == nil {
		return result, nil
	}
	return result, c.change(request.Round, result)
}

// testUnit is a daemon on a filesystem that can lose power.
type testUnit struct {
	*testing.T
	network *mockstore.Network
	fs      *crashfs.FS
	trainer countingTrainer
	config  Config
	stop    func()
	// isFull, unless nil, selects the files that the daemon cannot write.
	isFull func(path string) bool

	mutex sync.Mutex
	log   bytes.Buffer
	// wrapFS, unless nil, wraps the filesystem of each daemon.
	wrapFS func(vfs.FS) vfs.FS
}

// runInVirtualTime runs test, in parallel with the others, with a stopped unit of a new network.
func runInVirtualTime(t *testing.T, options mockstore.Options, test func(*testing.T, *testUnit)) {
	t.Parallel()
	mockstore.RunInVirtualTime(t, options, func(t *testing.T, network *mockstore.Network) { test(t, attachUnit(t, network)) })
}

func attachUnit(t *testing.T, network *mockstore.Network) *testUnit {
	u := &testUnit{T: t, network: network, fs: crashfs.New()}
	u.config = Config{
		DialContext: network.DialContext,
		Network:     u.network.Network, Directory: "/unit", Key: testchain.DeriveKey("unit", 0),
		TaskConfig: TaskConfig{Trainer: &u.trainer},
		Logger:     slog.New(slog.NewTextHandler(u, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	return u
}

func (u *testUnit) Write(data []byte) (int, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.log.Write(data)
}

func (u *testUnit) getLog() string {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.log.String()
}

func (u *testUnit) startDaemon() {
	u.config.FS = u.fs
	if u.isFull != nil {
		u.config.FS = fullFS{u.fs, u.isFull}
	}
	if u.wrapFS != nil {
		u.config.FS = u.wrapFS(u.config.FS)
	}
	daemon, err := New(u.config)
	testutil.RequireNoError(u, err)
	ctx, cancel := context.WithCancel(u.Context())
	result := make(chan error, 1)
	go func() { result <- daemon.Run(ctx) }()
	u.stop = sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(u, <-result)
	})
	u.Cleanup(u.stop)
}

// cutPower stops the daemon and keeps only what it had synced at this moment.
func (u *testUnit) cutPower() {
	u.fs = crashfs.Crash(u.fs)
	u.stop()
}

func (u *testUnit) waitUntil(description string, isSatisfied func() bool) {
	u.Helper()
	for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.Fatalf("timeout waiting for %s; log:\n%s", description, u.getLog())
		}
	}
}

func (u *testUnit) waitForLog(text string) {
	u.Helper()
	u.waitUntil(text, func() bool { return strings.Contains(u.getLog(), text) })
}

func (u *testUnit) readStatus() *Status {
	status, err := ReadStatus(u.fs, u.config.Directory)
	testutil.RequireNoError(u, err)
	return status
}

func (u *testUnit) requireTrainingCount(expected int32) {
	u.Helper()
	if actual := u.trainer.callCount.Load(); actual != expected {
		u.Fatalf("trainer ran %d times, expected %d; log:\n%s", actual, expected, u.getLog())
	}
}

func (u *testUnit) requireModel(expected []byte) {
	u.Helper()
	actual, err := vfs.ReadFile(u.fs, "/unit/"+modelFileName)
	if testutil.RequireNoError(u, err); !bytes.Equal(actual, expected) {
		u.Fatalf("installed model has hash %s, expected %s", protocol.HashBytes(actual), protocol.HashBytes(expected))
	}
}

func (u *testUnit) setFaults(fault mockstore.Fault) {
	for _, store := range u.network.Stores {
		store.SetFault(fault)
	}
}

func TestRoundsSaveReceiptsAndInstallTheModel(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{Version: protocol.Version1}, func(t *testing.T, u *testUnit) {
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		u.network.FinishRounds(1)
		u.waitForLog(`"update saved" round=2`)
		u.cutPower()

		data, err := vfs.ReadFile(u.fs, u.readStatus().LastReceiptPath)
		var receipt protocol.Receipt
		testutil.RequireNoError(u, errors.Join(err, json.Unmarshal(data, &receipt)))
		testutil.RequireNoError(u, client.VerifyReceipt(u.network.Network, &receipt))
		quantized := u.network.GetContent(u.network.GetHead().Last.State.Round.BaseModel.Quantized)
		expected, err := aggregate.DecodeQuantized(&u.network.Network.Genesis.Config.Schema, quantized)
		testutil.RequireNoError(u, err)
		u.requireModel(expected.Encode())

		u.startDaemon()
		u.waitUntil("the model after round 1 to be recorded", func() bool { return u.readStatus().Model.Round == 1 })
		u.requireTrainingCount(2)
	})
}

func TestPowerLossDuringUploadResendsTheSameUpdate(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		var uploadPath atomic.Pointer[string]
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			uploadPath.Store(&request.URL.Path)
			mockstore.NeverRespond()(writer, request, honest)
		}).RestrictTo("/v1/uploads/"))
		u.startDaemon()
		u.waitUntil("an upload", func() bool { return uploadPath.Load() != nil })
		u.cutPower()

		u.setFaults(nil)
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		u.requireTrainingCount(1)
		blobHash, err := protocol.ParseHash(filepath.Base(*uploadPath.Load()))
		if testutil.RequireNoError(u, err); u.network.GetContent(blobHash) == nil {
			t.Fatalf("blob %s of the first attempt was not committed", blobHash)
		}
	})
}

func TestReceiptIsFetchedAfterAnOutageOfSeveralRounds(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.setFaults(mockstore.NeverRespond().RestrictTo("/v1/receipts/"))
		u.startDaemon()
		u.waitUntil("the commit", func() bool { return u.network.GetHead().Last.Header.UpdateCount == 1 })
		u.cutPower()
		u.network.FinishRounds(5)
		u.setFaults(nil)
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		u.waitForLog(`"update saved" round=6`)
	})
}

func TestTrainerFailureCostsOneRound(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.trainer.change = func(round uint64, result *trainer.Result) error {
			if round == 2 {
				result.Model.Tensors[0].Floats[0] = float32(math.NaN())
			}
			return map[uint64]error{1: errors.New("exit status 139"), 3: trainer.ErrNoData}[round]
		}
		u.startDaemon()
		for _, expected := range []string{
			`round=1 outcome=trainer_failed cause="trainer failed: exit status 139"`, "round=2 outcome=trainer_failed",
			"round=3 outcome=skipped", `"update saved" round=4`,
		} {
			u.waitForLog(expected)
			u.network.FinishRounds(1)
		}
	})
}

func TestBriefOutageOfAllDepotsDoesNotCostTheRound(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		var requestCount atomic.Int32
		u.setFaults(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) <= 3*testcommittee.DepotCount {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		u.startDaemon()
		u.waitForLog(`msg="update saved"`)
		if log := u.getLog(); !strings.Contains(log, `"update saved" round=1`) {
			t.Errorf("the update of round 1 was not saved; log:\n%s", log)
		}
	})
}

func TestRoundThatCannotBeFinishedIsSkipped(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.network.Modify(func(ledger *testchain.Ledger) { ledger.Append(ledger.Chain.GetSnapshot().State.Round.Deadline - 9000) })
		u.startDaemon()
		u.waitForLog("round=1 outcome=skipped")
		u.requireTrainingCount(0)
		u.network.FinishRounds(1)
		u.waitForLog(`"update saved" round=2`)
	})
}

// notEnrolledOptions fixes the network ID, and with it the seeds. Under other seeds, a key that is not enrolled
// can fall outside a sample, and its unit then rightly sleeps through rounds that these tests end at once.
var notEnrolledOptions = mockstore.Options{Version: protocol.Version4}

func TestUnitThatIsNotEnrolledTrainsOnce(t *testing.T) {
	runInVirtualTime(t, notEnrolledOptions, func(t *testing.T, u *testUnit) {
		// A unit learns from the stores that it is not enrolled, so its score must be in the sample.
		u.config.Key = u.network.OperatorKeys[0]
		u.startDaemon()
		for refusalCount := 0; refusalCount < 3; u.network.FinishRounds(1) {
			if u.network.GetHead().Last.State.Round.IsSampled(u.config.Key.GetPublicKey()) {
				refusalCount++
				u.waitUntil("a refusal", func() bool { return strings.Count(u.getLog(), "outcome=refused") == refusalCount })
			}
		}
		u.requireTrainingCount(1)
	})
}

func TestMonthlyLimitSurvivesPowerLossAndResetsByBlockTime(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(100_000)}, func(t *testing.T, u *testUnit) {
		u.config.MonthlyByteLimit = 400_000
		u.startDaemon()
		u.waitForLog(`"update saved" round=1`)
		u.cutPower()
		u.network.FinishRounds(1)
		u.startDaemon()
		u.waitForLog(`round=2 outcome=skipped cause="monthly byte limit`)
		if usedBytes := u.readStatus().Usage.Bytes; usedBytes < 200_000 || usedBytes > u.config.MonthlyByteLimit {
			t.Fatalf("usage is %d bytes, expected one round within the limit", usedBytes)
		}
		u.network.Modify(func(ledger *testchain.Ledger) {
			ledger.Append(testchain.StartTime.Add(protocol.NewMilliseconds(32*24*time.Hour + time.Minute)))
		})
		u.waitUntil("an update in the next month", func() bool { return strings.Count(u.getLog(), `msg="update saved"`) == 2 })
	})
}

// The last segment of the model is almost full, and each depot corrupts it.
func TestHostileDepotsCannotExceedTheMonthlyLimitByMoreThanOneSegment(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.LatestVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			requireLimitedUsage(t, mockstore.Options{Model: mockstore.NewModel(96_000), Version: version}, 200_000, protocol.SegmentSize+20_000)
		})
	}
}

func requireLimitedUsage(t *testing.T, options mockstore.Options, byteLimit, maxExcessBytes uint64) {
	runInVirtualTime(t, options, func(t *testing.T, u *testUnit) {
		u.config.MonthlyByteLimit = byteLimit
		u.setFaults(mockstore.CorruptBody().RestrictTo("/v1/models/"))
		u.startDaemon()
		u.waitForLog("monthly byte limit reached")
		if usedBytes := u.readStatus().Usage.Bytes; usedBytes > byteLimit+maxExcessBytes {
			t.Fatalf("usage is %d bytes, expected at most %d more than the limit of %d", usedBytes, maxExcessBytes, byteLimit)
		}
	})
}

func TestModelFollowsRefreshIntervalOrPin(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{Version: protocol.Version1}, func(t *testing.T, u *testUnit) {
		u.config.SkipModelAfterTraining, u.config.IsModelExact, u.config.ModelRefreshInterval = true, true, 2*mockstore.RoundPeriod
		getBaseModel := func() []byte { return u.network.GetContent(u.network.GetHead().Last.State.Round.BaseModel.Model) }
		var baseModels [][]byte
		u.startDaemon()
		for _, expectedIndex := range []int{0, 0, 2} {
			baseModels = append(baseModels, getBaseModel())
			u.runUntil(uint64(len(baseModels) - 1))
			u.requireModel(baseModels[expectedIndex])
			u.network.FinishRounds(1)
		}
		for pinnedRound := range uint64(2) {
			u.stop()
			u.config.PinnedRound = &pinnedRound
			u.startDaemon()
			u.waitUntil("the pinned model", func() bool { model := u.readStatus().Model; return model.IsPinned && model.Round == pinnedRound })
			u.requireModel(baseModels[pinnedRound])
		}
	})
}

func TestKeyIsGeneratedOnFirstBoot(t *testing.T) {
	config := Config{Network: testchain.NewFixture(testchain.Options{}).Network, Directory: t.TempDir(),
		TaskConfig: TaskConfig{Trainer: &countingTrainer{}}}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	keys := map[protocol.PublicKey]bool{}
	for range 2 {
		daemon, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		keys[daemon.GetPublicKey()] = daemon.Run(ctx) == nil
	}
	information, err := os.Stat(filepath.Join(config.Directory, KeyFileName))
	if err != nil || information.Mode().Perm() != 0o600 || len(keys) != 1 {
		t.Fatalf("two boots have %d keys in file %v (error %v), expected one with mode 0600", len(keys), information, err)
	}
}

func TestOldestReceiptsAreDeleted(t *testing.T) {
	files := &directory{fs: crashfs.New(), path: "/unit"}
	err := vfs.MakeDirectory(files.fs, files.GetPath(receiptDirectoryName))
	for round := range uint64(maxSavedReceipts + 2) {
		var receipt protocol.Receipt
		receipt.Certificate.Envelope.Envelope.Round = round
		err = errors.Join(err, files.writeReceipt(&receipt))
	}
	if rounds, _ := files.listReceiptRounds(); err != nil || len(rounds) != maxSavedReceipts || rounds[0] != 2 {
		t.Fatalf("%d receipts remain (error %v), expected the latest %d", len(rounds), err, maxSavedReceipts)
	}
}

func FuzzPendingUpdate(f *testing.F) {
	files := &directory{fs: crashfs.New(), path: "/"}
	expected := client.NewUpdate(protocol.Hash{}, testchain.DeriveKey("unit", 0), &protocol.Round{Number: 1}, []byte("blob"), 1)
	writeErr := files.writePendingUpdate(expected)
	data, err := files.ReadFile(pendingFileName)
	if err = errors.Join(writeErr, err); err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual, err := parsePendingUpdate(protocol.Hash{}, data); err == nil {
			if blob, _ := io.ReadAll(io.NewSectionReader(actual.Blob, 0, actual.Size)); actual.Envelope != expected.Envelope || string(blob) != "blob" {
				t.Fatalf("accepted envelope %+v with blob %q", actual.Envelope, blob)
			}
		}
	})
}
