package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// appendToArchive calls FollowExport with a new client of history.
func appendToArchive(t *testing.T, history *testhistory.History, directory *archive.Directory, options Options) auditResult {
	t.Helper()
	var result auditResult
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}})
	defer lightClient.Close()
	onRound := options.OnRound
	options.OnRound = func(round RoundReport) {
		if result.rounds = append(result.rounds, round); onRound != nil {
			onRound(round)
		}
	}
	options.ArchiveStorage = &archive.Directory{FS: directory.FS, Path: directory.Path}
	result.Report, result.err = FollowExport(t.Context(), lightClient, "", addTestClock(options))
	return result
}

func newArchiveDirectory(t *testing.T) *archive.Directory {
	return &archive.Directory{FS: durable.OS, Path: filepath.Join(t.TempDir(), "new", "archive")}
}

func listFiles(t testing.TB, directory string) (paths []string) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// startStaticServer serves directory below a prefix, and supports neither ranges nor queries.
func startStaticServer(t *testing.T, directory string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		data, err := os.ReadFile(filepath.Join(directory, strings.TrimPrefix(request.URL.Path, "/v1/history")))
		if err != nil {
			writer.WriteHeader(http.StatusForbidden)
		}
		_, _ = writer.Write(data)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/v1/history"
}

func TestContinuousArchiveStartsAndResumesAtEveryRound(t *testing.T) {
	history := newEventfulHistory()
	for position, first := range eventfulRounds {
		directory := newArchiveDirectory(t)
		for offset, round := range eventfulRounds[position:] {
			if offset%2 == 0 || round == 12 {
				testutil.RequireNoError(t, appendToArchive(t, history, directory, Options{FirstRound: first, LastRound: round}).err)
			}
		}
		runAudit(t, history, Options{IsArchive: true}, startStaticServer(t, directory.Path)).requireRounds(t, eventfulRounds[position:]...)
		for _, round := range eventfulRounds {
			if result := runAudit(t, history, Options{IsArchive: true, FirstRound: round, LastRound: round}, directory.Path); round < first {
				result.requireClass(t, client.ErrUnavailable)
			} else {
				result.requireRounds(t, round)
			}
		}
	}
}

// The archive passes pages, tiles and a change of validators, and outlives the retention. Its head is
// sometimes ahead of its rounds, and the last round restores a model from before its first page.
func TestStateDirectoryFollowsAGrowingArchive(t *testing.T) {
	config := testchain.NewConfig(2)
	config.Parameters.ReplayWindow = 3
	history := testhistory.New(testchain.Options{UnitCount: 2, Config: config, Retention: protocol.Retention{BlobRounds: 9}})
	history.AppendRounds(archive.PageLength + 2)
	target := history.Summaries[1]
	directory, random := newArchiveDirectory(t), rand.New(rand.NewPCG(1, 2))
	options, lastRound := Options{IsArchive: true, StateDirectory: t.TempDir(), ArchiveName: "copy"}, uint64(archive.PageLength+1)
	for step := range 12 {
		switch step {
		case 3:
			history.AppendNext(history.SignDepotReplacement(1, "replacement"))
		case 9:
			history.AppendNext(history.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
				Round: target.Round, Model: target.Model, Schema: config.Schema.HashWithoutEncodings(),
			}}))
		}
		for range 1 + random.IntN(2) {
			for range 80 {
				history.AppendNext()
			}
			history.AppendRounds(1)
		}
		history.AppendNext()
		first := lastRound + 1
		lastRound = history.Summaries[len(history.Summaries)-1].Round - uint64(step%2*random.IntN(2))
		appended := appendToArchive(t, history, directory, Options{FirstRound: first, LastRound: max(first, lastRound)})
		testutil.RequireNoError(t, appended.err)
		runAudit(t, history, options, directory.Path).requireRounds(t, appended.listRoundNumbers()...)
		lastRound = max(first, lastRound)
	}
	testutil.RequireEqual(t, "tile count", len(listFiles(t, directory.GetFilePath("/v1/tiles"))), 2)
	runAudit(t, history, options, directory.Path).requireRounds(t)

	// Another copy, or the network, does not count as this one.
	options.ArchiveName = "other copy"
	result := runAudit(t, history, options, directory.Path)
	testutil.RequireNoError(t, result.err)
	testutil.RequireEqual(t, "round count", result.RoundCount, lastRound-archive.PageLength-1)
	testutil.RequireEqual(t, "expired count", result.ExpiredCount, 0)
}

func TestFilesPerRoundDoNotGrowWithUpdatesOrBlocks(t *testing.T) {
	history, directory := testhistory.New(testchain.Options{UnitCount: 70, Config: testchain.NewConfig(70)}), newArchiveDirectory(t)
	var fileCounts []int
	for round := range uint64(3) {
		history.AppendRound(testhistory.Round{UpdatesPerBlock: 1})
		appendToArchive(t, history, directory, Options{LastRound: round + 1}).requireRounds(t, round+1)
		fileCounts = append(fileCounts, len(listFiles(t, directory.Path)))
	}
	const maxFilesPerRound = 1_000_000 / (365 * 288)
	if actual := fileCounts[2] - fileCounts[1]; actual >= maxFilesPerRound {
		t.Errorf("a round adds %d files, expected fewer than %d", actual, maxFilesPerRound)
	}
}

func TestContinuousArchiveFailsAtAnExpiredRound(t *testing.T) {
	history, directory := newExpiringHistory(4), newArchiveDirectory(t)
	appendToArchive(t, history, directory, Options{FirstRound: 2}).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{IsArchive: true}, directory.Path).requireClass(t, client.ErrUnavailable)

	// Round 3 expires before its download, and round 6 before its turn.
	var once sync.Once
	result := appendToArchive(t, history, directory, Options{
		OnPlan: func(Plan) { once.Do(func() { history.AppendRounds(1) }) },
		OnRound: func(round RoundReport) {
			if round.Round == 5 {
				history.AppendRounds(3)
			}
		},
	})
	result.requireClass(t, client.ErrExpired)
	testutil.RequireEqual(t, "archived rounds", result.listRoundNumbers(), []uint64{4, 5})
	appendToArchive(t, history, directory, Options{}).requireClass(t, client.ErrExpired)
	runAudit(t, history, Options{IsArchive: true}, directory.Path).requireRounds(t, 4, 5)
	runAudit(t, history, Options{IsArchive: true, FirstRound: 4, LastRound: 7}, directory.Path).requireClass(t, client.ErrUnavailable)
}

func TestContinuousArchiveCoversItsTimeRange(t *testing.T) {
	history, directory := newHistory(2), newArchiveDirectory(t)
	startTime := history.Summaries[1].Time.ToTime()
	options := Options{StartTime: startTime, EndTime: startTime.Add(25 * time.Second), OnRound: func(RoundReport) { history.AppendRounds(1) }}
	appendToArchive(t, history, directory, options).requireRounds(t, 2, 3, 4, 5)
	appendToArchive(t, history, directory, options).requireRounds(t)
	options.IsArchive = true
	runAudit(t, history, options, directory.Path).requireRounds(t, 2, 3, 4)
}

func TestContinuousArchiveRefusesAnotherSelectionOrLedger(t *testing.T) {
	history, directory := newHistory(5), newArchiveDirectory(t)
	appendToArchive(t, history, directory, Options{FirstRound: 2, LastRound: 3, OnRound: func(RoundReport) {
		if err := appendToArchive(t, history, directory, Options{LastRound: 3}).err; err == nil || !strings.Contains(err.Error(), "lock archive") {
			t.Errorf("error of a second writer is %v, expected one of the lock", err)
		}
	}}).requireRounds(t, 2, 3)
	for _, err := range []error{
		appendToArchive(t, history, directory, Options{FirstRound: 1, LastRound: 5}).err,
		appendToArchive(t, history, directory, Options{FirstRound: 5, LastRound: 5}).err,
		appendToArchive(t, history, directory, Options{LastRound: 1}).err,
		appendToArchive(t, history, directory, Options{IsLedgerOnly: true, LastRound: 5}).err,
		exportArchive(t, history, directory.Path, Options{}, nil),
	} {
		if !errors.Is(err, ErrInvalidOptions) {
			t.Errorf("error is %v, expected %v", err, ErrInvalidOptions)
		}
	}
	fork := newHistory(1)
	fork.AppendNext()
	fork.AppendRounds(5)
	appendToArchive(t, fork, directory, Options{LastRound: 4}).requireClass(t, client.ErrVerification)
	runAudit(t, history, Options{IsArchive: true}, directory.Path).requireRounds(t, 2, 3)
}

func TestEveryDamagedOrMissingFileFailsAContinuousArchive(t *testing.T) {
	history, directory := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 3, ModelRounds: 1}}), newArchiveDirectory(t)
	history.AppendRounds(2)
	history.AppendNext(history.SignDepotReplacement(1, "replacement"))
	history.AppendRounds(1)
	appendToArchive(t, history, directory, Options{LastRound: 3}).requireRounds(t, 1, 2, 3)
	for _, path := range listFiles(t, directory.GetFilePath("/v1")) {
		original := testutil.RequireValue(os.ReadFile(path))
		flipped := bytes.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for name, content := range map[string][]byte{"flipped": flipped, "truncated": original[:len(original)/2], "extended": append(original, 0), "missing": nil} {
			testutil.RequireNoError(t, os.Remove(path))
			if content != nil {
				testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			}
			if result := runAudit(t, history, Options{IsArchive: true}, directory.Path); result.err == nil {
				t.Errorf("audit passed with %s %s", name, path)
			} else if name == "flipped" {
				result.requireClass(t, client.ErrVerification)
			} else if pattern := fmt.Sprintf("is truncated|unexpected EOF| of %d bytes has hash", len(original)/2); regexp.MustCompile(pattern).MatchString(result.err.Error()) != (name == "truncated") {
				t.Errorf("error with %s %s is %v, expected that only a truncated file is called so", name, path, result.err)
			}
			testutil.RequireNoError(t, os.WriteFile(path, original, 0o600))
		}
	}
}

// crashingFS calls onChange before each rename and each sync of a directory, one at a time.
type crashingFS struct {
	durable.FS
	mutex    sync.Mutex
	onChange func()
}

func (c *crashingFS) reportChange() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.onChange()
}

func (c *crashingFS) Rename(oldPath, newPath string) error {
	c.reportChange()
	return c.FS.Rename(oldPath, newPath)
}

func (c *crashingFS) OpenDir(path string) (durable.File, error) {
	c.reportChange()
	return c.FS.OpenDir(path)
}

func copyToDisk(t *testing.T, memory *crashfs.FS, source, destination string) {
	if info, err := memory.Stat(source); err == nil && info.IsDir() {
		testutil.RequireNoError(t, os.MkdirAll(destination, 0o700))
		for _, name := range testutil.RequireValue(memory.List(source)) {
			copyToDisk(t, memory, filepath.Join(source, name), filepath.Join(destination, name))
		}
	} else if err == nil {
		file := testutil.RequireValue(memory.Open(source))
		testutil.RequireNoError(t, errors.Join(os.WriteFile(destination, testutil.RequireValue(io.ReadAll(file)), 0o600), file.Close()))
	}
}

// unsyncedFS keeps the many resumed archives of a test fast.
type unsyncedFS struct{ durable.FS }

type unsyncedFile struct{ durable.File }

func (unsyncedFile) Sync() error { return nil }

func (u unsyncedFS) OpenDir(path string) (durable.File, error) {
	file, err := u.FS.OpenDir(path)
	return unsyncedFile{file}, err
}

func (u unsyncedFS) CreateReplacement(path string) (durable.File, string, error) {
	file, targetPath, err := u.FS.CreateReplacement(path)
	return unsyncedFile{file}, targetPath, err
}

func TestContinuousArchiveSurvivesPowerLossAtEveryWrite(t *testing.T) {
	type crash struct {
		disk          *crashfs.FS
		reportedRound uint64
	}
	history, memory, random := newHistory(2), crashfs.New(), rand.New(rand.NewPCG(3, 4))
	var crashes []crash
	var reportedRound uint64
	disk := &crashingFS{FS: vfs.ToDurable(memory), onChange: func() {
		// All unsynced data is lost, or a part of it, or none as after a kill.
		settings := pebblevfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 3 * 50, RNG: random}
		crashes = append(crashes, crash{memory.CrashClone(settings), reportedRound})
	}}
	path := filepath.Join(t.TempDir(), "archive")
	appendToArchive(t, history, &archive.Directory{FS: disk, Path: path}, Options{FirstRound: 2, LastRound: 3, OnRound: func(round RoundReport) {
		history.AppendRounds(1)
		disk.mutex.Lock()
		defer disk.mutex.Unlock()
		reportedRound = round.Round
		crashes = append(crashes, crash{crashfs.Crash(memory), reportedRound})
	}}).requireRounds(t, 2, 3)
	for _, state := range crashes {
		directory := &archive.Directory{FS: unsyncedFS{durable.OS}, Path: filepath.Join(t.TempDir(), "archive")}
		copyToDisk(t, state.disk, path, directory.Path)
		if _, err := os.Stat(directory.GetFilePath(archive.PathIndex)); err == nil || state.reportedRound > 0 {
			result := runAudit(t, history, Options{IsArchive: true}, directory.Path)
			if result.err != nil || !slices.Contains(result.listRoundNumbers(), max(state.reportedRound, 2)) {
				t.Fatalf("archive has rounds %v with error %v after round %d was reported", result.listRoundNumbers(), result.err, state.reportedRound)
			}
		}
		testutil.RequireNoError(t, appendToArchive(t, history, directory, Options{FirstRound: 2, LastRound: 4}).err)
		runAudit(t, history, Options{IsArchive: true}, directory.Path).requireRounds(t, 2, 3, 4)
	}
}

func TestClientReadsModelsFromAContinuousArchive(t *testing.T) {
	history, directory := newEventfulHistory(), newArchiveDirectory(t)
	testutil.RequireNoError(t, appendToArchive(t, history, directory, Options{LastRound: 12}).err)
	lightClient := openClient(t, history, client.Options{Mirrors: []string{directory.Path}})
	defer lightClient.Close()
	for _, expected := range history.Summaries {
		testutil.RequireEqual(t, "summary", *testutil.RequireValue(lightClient.GetSummary(t.Context(), expected.FirstRound)), expected)
		_, err := lightClient.GetModel(t.Context(), client.ModelFile{Hash: expected.Model.Model, Round: expected.Round, Config: expected.Config})
		testutil.RequireNoError(t, err)
	}
}
