package votelog

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const logPath = "/votes"

var (
	logKey        = protocol.PublicKey{1}
	discardLogger = slog.New(slog.DiscardHandler)
)

func buildContent(height uint64, records ...string) *Content {
	content := &Content{SigningRecord: engine.SigningRecord{IsComplete: true, AbstainThrough: height - 1}}
	for _, record := range records {
		content.Records = append(content.Records, []byte(record))
	}
	return content
}

func openLog(t testing.TB, fs vfs.FS, key protocol.PublicKey) *Log {
	t.Helper()
	opened, err := Open(fs, logPath, key, discardLogger)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, opened.Close()) })
	return opened
}

func requireContent(t *testing.T, actual *Log, expected *Content) {
	t.Helper()
	if !bytes.Equal(protocol.Encode(new(actual.GetContent())), protocol.Encode(expected)) {
		t.Fatalf("content is %+v, expected %+v", actual.GetContent(), *expected)
	}
}

// buildFile returns the bytes of a log after changes.
func buildFile(t testing.TB, changes ...*Content) []byte {
	fs := crashfs.New()
	opened := openLog(t, fs, logKey)
	for _, change := range changes {
		testutil.RequireNoError(t, opened.AppendChange(change))
	}
	return testutil.RequireValue(vfs.ReadFile(fs, logPath))
}

func newFSWithFile(t *testing.T, data []byte) *crashfs.FS {
	fs := crashfs.New()
	testutil.RequireNoError(t, vfs.WriteFileAtomic(fs, logPath, data))
	return fs
}

func TestRecordsOfTheLastHeightSurvivePowerLoss(t *testing.T) {
	fs := crashfs.New()
	opened := openLog(t, fs, logKey)
	requireContent(t, opened, &Content{})
	for _, step := range []struct{ change, expected *Content }{
		{buildContent(1, "a"), buildContent(1, "a")},
		{buildContent(1, "b", "c"), buildContent(1, "a", "b", "c")},
		{buildContent(2), buildContent(2)},
		{buildContent(5, "d"), buildContent(5, "d")},
	} {
		testutil.RequireNoError(t, opened.AppendChange(step.change))
		requireContent(t, openLog(t, crashfs.Crash(fs), logKey), step.expected)
	}
	requireContent(t, openLog(t, fs, protocol.PublicKey{2}), &Content{})
	requireContent(t, openLog(t, fs, logKey), buildContent(5, "d"))
}

func TestEveryFlippedBitAndTruncationLosesTheLog(t *testing.T) {
	data := buildFile(t, buildContent(1, "a"), buildContent(2, "b"), buildContent(2, "c"))
	for offset := range data {
		requireContent(t, openLog(t, newFSWithFile(t, data[:offset]), logKey), &Content{})
		for bitIndex := range 8 {
			damaged := slices.Clone(data)
			damaged[offset] ^= 1 << bitIndex
			requireContent(t, openLog(t, newFSWithFile(t, damaged), logKey), &Content{})
		}
	}
}

func TestInterruptedAppendLosesNoEarlierRecord(t *testing.T) {
	data, frame := buildFile(t, buildContent(1, "a")), encodeFrame(protocol.Encode(buildContent(2, "b")))
	for size := range len(frame) {
		for _, padding := range []int{0, len(frame) - size} {
			fs := newFSWithFile(t, slices.Concat(data, frame[:size], make([]byte, padding)))
			testutil.RequireNoError(t, openLog(t, fs, logKey).AppendChange(buildContent(1, "c")))
			requireContent(t, openLog(t, crashfs.Crash(fs), logKey), buildContent(1, "a", "c"))
		}
	}
}

func TestOpenSyncsTheAppendOfAKilledProcess(t *testing.T) {
	data := buildFile(t, buildContent(1, "a"))
	fs := newFSWithFile(t, data)
	file := testutil.RequireValue(fs.OpenReadWrite(logPath, vfs.Category))
	testutil.RequireValue(file.WriteAt(encodeFrame(protocol.Encode(buildContent(1, "b"))), int64(len(data))))
	testutil.RequireNoError(t, file.Close())
	requireContent(t, openLog(t, fs, logKey), buildContent(1, "a", "b"))
	requireContent(t, openLog(t, crashfs.Crash(fs), logKey), buildContent(1, "a", "b"))
}

func TestFileSizeIsBounded(t *testing.T) {
	record := string(make([]byte, compactionSize/4))
	var changes []*Content
	for height := uint64(1); height <= 18; height++ {
		changes = append(changes, buildContent(height, record))
	}
	data := buildFile(t, changes...)
	if len(data) > 2*compactionSize {
		t.Fatalf("file has %d bytes, expected at most %d", len(data), 2*compactionSize)
	}
	requireContent(t, openLog(t, newFSWithFile(t, data), logKey), changes[len(changes)-1])
}

func TestUnknownVersionIsRefusedAndKept(t *testing.T) {
	data := header{Version: formatVersion + 1, Key: logKey}.encodeFrame()
	fs := newFSWithFile(t, data)
	_, err := Open(fs, logPath, logKey, discardLogger)
	testchain.RequireCode(t, err, protocol.CodeUnsupportedVersion)
	if actual := testutil.RequireValue(vfs.ReadFile(fs, logPath)); !bytes.Equal(actual, data) {
		t.Fatalf("file is %x, expected %x", actual, data)
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(buildFile(f, buildContent(1, "a"), buildContent(2, "b")), protocol.Encode(buildContent(2, "c")))
	f.Fuzz(func(t *testing.T, data, lastPayload []byte) {
		if _, content, err := parseFile(slices.Concat(data, encodeFrame(lastPayload))); err != nil && content.SigningRecord.IsComplete {
			t.Fatalf("file with error %v has a complete signing record", err)
		}
	})
}

func TestDamageToTheLastAppendIsDetectedAfterAPowerLoss(t *testing.T) {
	fs := crashfs.New()
	opened := openLog(t, fs, logKey)
	for _, record := range []string{"a", "b"} {
		testutil.RequireNoError(t, opened.AppendChange(buildContent(1, record)))
	}
	data := testutil.RequireValue(vfs.ReadFile(crashfs.Crash(fs), logPath))
	data[len(data)-1] ^= 1
	requireContent(t, openLog(t, newFSWithFile(t, data), logKey), &Content{})
}

func TestWriteConfirmsOnlyTheChangesOfEarlierCalls(t *testing.T) {
	fs := crashfs.New()
	opened := openLog(t, fs, logKey)
	testutil.RequireNoError(t, opened.AppendChange(buildContent(1, "a")))
	testutil.RequireNoError(t, opened.Write(engine.VoteChange(*buildContent(1, "b")), engine.VoteChange(*buildContent(1, "c"))))
	confirmedSize := len(testutil.RequireValue(vfs.ReadFile(fs, logPath)))
	testutil.RequireNoError(t, opened.Write(engine.VoteChange(*buildContent(1, "d"))))
	data := testutil.RequireValue(vfs.ReadFile(crashfs.Crash(fs), logPath))
	requireContent(t, openLog(t, newFSWithFile(t, data), logKey), buildContent(1, "a", "b", "c", "d"))
	requireContent(t, openLog(t, newFSWithFile(t, data[:len(data)-1]), logKey), buildContent(1, "a", "b", "c"))
	requireContent(t, openLog(t, newFSWithFile(t, data[:confirmedSize-1]), logKey), &Content{})
}
