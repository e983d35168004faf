package privacy

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// firstHour is 2025-06-02 00:00 UTC. Tests count hours from it.
const firstHour = 485_784

func getTime(hourIndex int) time.Time {
	return time.Unix(int64(firstHour+hourIndex)*series.SecondsPerHour, 0)
}

func newClock(hourIndex int) trainer.Clock { return trainer.Clock{Now: getTime(hourIndex)} }

// testFile stands for a sensor file with one row per hour.
type testFile struct {
	// counts is indexed by the hour as written, from firstHour.
	counts           map[int]float32
	modificationTime time.Time
	stop             string
	settleDelay      time.Duration
}

// newFile returns hourCount hours with counts from minCount to minCount + 16. It counts as just written at each read.
func newFile(hourCount int, minCount float32) *testFile {
	file := &testFile{counts: map[int]float32{}, modificationTime: time.Now().Add(time.Hour)}
	file.setCounts(0, hourCount, minCount)
	return file
}

func (f *testFile) setCounts(startIndex, endIndex int, minCount float32) {
	for index := startIndex; index < endIndex; index++ {
		f.counts[index] = minCount + float32(index*index%17)
	}
}

func (f *testFile) deleteHours(startIndex, endIndex int) {
	maps.DeleteFunc(f.counts, func(index int, _ float32) bool { return index >= startIndex && index < endIndex })
}

func (f *testFile) copyFile() *testFile {
	copied := *f
	copied.counts = maps.Clone(f.counts)
	return &copied
}

// testUnit holds the settings of a unit. Each load restarts it.
type testUnit struct {
	fs                                   vfs.FS
	file                                 *testFile
	sensorID, directory, deviceDirectory string
	keySeed                              byte
	isLate, isCheck                      bool
	// The file has local times at offsetHours from UTC.
	offsetHours int
}

func newUnit(file *testFile) *testUnit {
	return &testUnit{fs: crashfs.New(), file: file, sensorID: "stop.csv", directory: "/unit", deviceDirectory: "/noise", keySeed: 1}
}

// addUnit returns a unit with its own key and directory on the device of u.
func (u *testUnit) addUnit(keySeed byte) *testUnit {
	other := *u
	other.keySeed, other.directory = keySeed, "/unit-"+protocol.HashValue(keySeed).String()
	return &other
}

func (u *testUnit) readHours(clock trainer.Clock) (*Readings, error) {
	exact := &series.Series{Zone: series.Zone{}.AppendOffset(0, int32(u.offsetHours*series.SecondsPerHour))}
	if indexes := slices.Sorted(maps.Keys(u.file.counts)); len(indexes) > 0 {
		exact.StartHour = int64(firstHour + indexes[0] - u.offsetHours)
		for index := indexes[0]; index <= indexes[len(indexes)-1]; index++ {
			if count, exists := u.file.counts[index]; getTime(index - u.offsetHours - 1).After(clock.Now) {
				break
			} else if exists {
				exact.Counts = append(exact.Counts, count)
			} else {
				exact.Counts = append(exact.Counts, series.Gap)
			}
		}
	}
	return &Readings{
		Series: exact, ModificationTime: u.file.modificationTime, SettleDelay: u.file.settleDelay,
		HasLocalTimes: true, HasOneRowPerHour: true, CountColumn: "boardings", Stop: u.file.stop, Report: time.Duration(0),
	}, nil
}

func (u *testUnit) newSource() *LogSource {
	_ = vfs.MakeDirectory(u.fs, u.directory) // A failure recurs at the first write.
	return &LogSource{
		Read: u.readHours, SensorID: u.sensorID, FS: u.fs, Directory: u.directory, DeviceDirectory: u.deviceDirectory,
		LoadKey:            func() (*protocol.PrivateKey, error) { return protocol.NewPrivateKey([32]byte{u.keySeed}), nil },
		MayUseEarlierHours: func(trainer.Clock) bool { return !u.isLate },
		IsReadOnly:         u.isCheck, UsesOnlyLog: u.isCheck, Logger: slog.New(slog.DiscardHandler),
	}
}

// loadCounts returns the noisy counts by the hour as written.
func (u *testUnit) loadCounts(clock trainer.Clock) (map[int]float32, error) {
	noisy, err := u.newSource().LoadTrainingSeries(clock)
	if err != nil {
		return nil, err
	}
	counts := map[int]float32{}
	for index, count := range noisy.Counts {
		if !series.IsGap(count) {
			counts[int(noisy.GetLocalHour(index)-firstHour)] = count
		}
	}
	return counts, nil
}

func (u *testUnit) requireCounts(t *testing.T, hourIndex int) map[int]float32 {
	t.Helper()
	counts, err := u.loadCounts(newClock(hourIndex))
	testutil.RequireNoError(t, err)
	return counts
}

func (u *testUnit) requireWithheldHistory(t *testing.T, hourIndex int) {
	t.Helper()
	if _, err := u.loadCounts(newClock(hourIndex)); !errors.Is(err, ErrWithheldHistory) || !errors.Is(err, trainer.ErrNoData) {
		t.Fatalf("error is %v, expected ErrWithheldHistory and ErrNoData", err)
	}
}

func (u *testUnit) getPath(fileName string) string { return u.fs.PathJoin(u.directory, fileName) }

func (u *testUnit) getDevicePath(fileName string) string {
	name := protocol.HashValue([][]byte{[]byte(u.sensorID), []byte("boardings"), []byte(u.file.stop)})
	return u.fs.PathJoin(u.deviceDirectory, name.String(), fileName)
}

func (u *testUnit) readFile(path string) []byte {
	return testutil.RequireValue(vfs.ReadFile(u.fs, path))
}

func (u *testUnit) writeFile(t testing.TB, path string, data []byte) {
	testutil.RequireNoError(t, errors.Join(vfs.MakeDirectory(u.fs, u.fs.PathDir(path)), vfs.WriteFileAtomic(u.fs, path, data)))
}

// requireRange requires a count for exactly the hours from startIndex to before endIndex.
func requireRange(t *testing.T, counts map[int]float32, startIndex, endIndex int) {
	t.Helper()
	indexes := slices.Sorted(maps.Keys(counts))
	testutil.RequireEqual(t, "first hour, end and number of hours",
		[]int{indexes[0], indexes[len(indexes)-1] + 1, len(indexes)}, []int{startIndex, endIndex, endIndex - startIndex})
}

// requireSubset requires that counts has each count of expected.
func requireSubset(t *testing.T, counts, expected map[int]float32) {
	t.Helper()
	for index, count := range expected {
		if actual, exists := counts[index]; !exists || actual != count {
			t.Fatalf("hour %d has the noisy count %v (exists: %t), expected %v", index, actual, exists, count)
		}
	}
}
