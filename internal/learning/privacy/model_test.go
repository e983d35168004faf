package privacy

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

var seedCount = flag.Uint64("noise-seeds", 20, "number of sequences of the model-based test of the noise log")

// stopMinCounts are so far apart that a noisy count tells its stop.
var stopMinCounts = []float32{10, 500_000}

// deviceModel runs the units of two stops on one device, and remembers every noisy count that one has returned.
type deviceModel struct {
	t      *testing.T
	random *rand.Rand
	disk   *crashfs.FS
	units  []*testUnit
	// stopIndexes holds the stop whose readings each file has.
	stopIndexes map[*testFile]int
	// seenCounts is indexed by the stop and the hour as written.
	seenCounts  map[[2]int]float32
	hourIndex   int
	lastKeySeed byte
	history     []string
}

// The model is that an hour of a stop has one noisy count forever, and that no operation blocks a log.
func TestNoSequenceOfOperationsAndCrashesGivesAnHourASecondCount(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newDeviceModel(t, seed)
			operations := m.listOperations()
			for range 80 {
				operation, unitIndex := operations[m.random.IntN(len(operations))], m.random.IntN(len(m.units))
				m.history = append(m.history, fmt.Sprintf("%s(%d)", operation.name, unitIndex))
				operation.apply(m.units[unitIndex])
				if unitIndex = m.random.IntN(2 * len(m.units)); unitIndex < len(m.units) {
					m.history = append(m.history, fmt.Sprintf("train(%d)", unitIndex))
					m.trainUnit(m.units[unitIndex], m.getClock())
				}
			}
			m.requireProgress()
		})
	}
}

func newDeviceModel(t *testing.T, seed uint64) *deviceModel {
	m := &deviceModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: crashfs.New(), hourIndex: 250,
		stopIndexes: map[*testFile]int{}, seenCounts: map[[2]int]float32{},
	}
	for stopIndex, minCount := range stopMinCounts {
		unit := m.renewUnit(newUnit(newFile(m.hourIndex, minCount)))
		unit.fs, unit.sensorID, unit.file.modificationTime = m.disk, fmt.Sprint("stop ", stopIndex), m.getClock().Now
		m.units, m.stopIndexes[unit.file] = append(m.units, unit), stopIndex
		m.trainUnit(unit, m.getClock())
	}
	return m
}

func (m *deviceModel) renewUnit(unit *testUnit) *testUnit {
	m.lastKeySeed++
	return unit.addUnit(m.lastKeySeed)
}

// getClock returns a time at which the last row has ended in each time zone of the model.
func (m *deviceModel) getClock() trainer.Clock { return newClock(m.hourIndex + 6) }

func (m *deviceModel) advanceHours(hourCount int) {
	for file, stopIndex := range m.stopIndexes {
		file.setCounts(m.hourIndex, m.hourIndex+hourCount, stopMinCounts[stopIndex])
		file.modificationTime = file.modificationTime.Add(time.Duration(hourCount) * time.Hour)
	}
	m.hourIndex += hourCount
}

// editFiles edits every copy of the file of unit.
func (m *deviceModel) editFiles(unit *testUnit, edit func(*testFile)) {
	for file, stopIndex := range m.stopIndexes {
		if stopIndex == m.stopIndexes[unit.file] {
			edit(file)
		}
	}
}

func (m *deviceModel) recountHours(unit *testUnit, startIndex int) {
	m.editFiles(unit, func(file *testFile) {
		for index := range file.counts {
			if index >= startIndex {
				file.counts[index]++
			}
		}
	})
}

func (m *deviceModel) trainUnit(unit *testUnit, clock trainer.Clock) map[int]float32 {
	counts, err := unit.loadCounts(clock)
	if err != nil && !errors.Is(err, trainer.ErrNoData) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, ErrUnloggedHistory) {
		m.t.Fatalf("error is %v after %v", err, m.history)
	}
	stopIndex := m.stopIndexes[unit.file]
	for index, count := range counts {
		if seen, isSeen := m.seenCounts[[2]int{stopIndex, index}]; isSeen && seen != count {
			m.t.Fatalf("hour %d of stop %d has the noisy counts %v and %v after %v", index, stopIndex, seen, count, m.history)
		} else if math.Abs(math.Log(float64((1+count)/stopMinCounts[stopIndex]))) > 5 {
			m.t.Fatalf("hour %d of stop %d has the count %v of the other stop after %v", index, stopIndex, count, m.history)
		}
		m.seenCounts[[2]int{stopIndex, index}] = count
	}
	return counts
}

// trainUntilFailure fails every write and sync from a random one on, as a full disk or a kill does.
func (m *deviceModel) trainUntilFailure(unit *testUnit) {
	failing := *unit
	failing.fs = failWritesAfter(m.disk, m.random.IntN(80))
	m.advanceHours(1 + m.random.IntN(3))
	m.trainUnit(&failing, m.getClock())
}

func (m *deviceModel) cutPower() {
	m.disk = crashfs.Crash(m.disk)
	for _, unit := range m.units {
		unit.fs = m.disk
	}
}

// damageCopy changes one copy of the log of unit. Every unit then repairs its copies, so that damage does not add up.
func (m *deviceModel) damageCopy(unit *testUnit, damage func([]byte) []byte) {
	m.trainAllUnits()
	paths := []string{unit.getPath(logFileName), unit.getPath(backupFileName), unit.getDevicePath(logFileName), unit.getDevicePath(copyFileName)}
	path := paths[m.random.IntN(len(paths))]
	if data, err := vfs.ReadFile(m.disk, path); err == nil && len(data) > 0 {
		unit.writeFile(m.t, path, damage(data))
	}
	m.trainAllUnits()
}

func (m *deviceModel) trainAllUnits() {
	for _, unitIndex := range m.random.Perm(len(m.units)) {
		m.trainUnit(m.units[unitIndex], m.getClock())
	}
}

// moveFile gives the file of unit a new path, for all units that read it. No recount precedes or follows that before
// a read, because nothing identifies a file that has both another path and other counts.
func (m *deviceModel) moveFile(unit *testUnit) {
	m.trainUnit(unit, m.getClock())
	defer m.trainUnit(unit, m.getClock())
	previousID, sensorID := unit.sensorID, fmt.Sprint("moved ", len(m.history))
	for _, other := range m.units {
		if other.sensorID == previousID {
			other.sensorID = sensorID
		}
	}
}

type modelOperation struct {
	name  string
	apply func(*testUnit)
}

func (m *deviceModel) listOperations() []modelOperation {
	random := m.random
	advance := modelOperation{"advance", func(*testUnit) { m.advanceHours(1 + random.IntN(12)) }}
	return []modelOperation{
		advance, advance, advance,
		{"late rows", func(unit *testUnit) { m.recountHours(unit, m.hourIndex-1-random.IntN(8)) }},
		{"recount", func(unit *testUnit) { m.recountHours(unit, 0) }},
		{"delete", func(unit *testUnit) {
			startIndex := random.IntN(m.hourIndex)
			unit.file.deleteHours(startIndex, startIndex+1+random.IntN(5))
		}},
		{"rotate", func(unit *testUnit) { unit.file.deleteHours(0, m.hourIndex-240) }},
		{"move", m.moveFile},
		{"time zone", func(unit *testUnit) { unit.offsetHours = []int{0, -6, 2}[random.IntN(3)] }},
		{"join", func(unit *testUnit) {
			if len(m.units) < 5 {
				m.trainUnit(unit, m.getClock())
				joined := m.renewUnit(unit)
				if joined.isLate = random.IntN(2) == 0; random.IntN(2) == 0 {
					joined.file, joined.sensorID = unit.file.copyFile(), fmt.Sprint("copy ", len(m.history))
					m.stopIndexes[joined.file] = m.stopIndexes[unit.file]
				}
				m.units = append(m.units, joined)
				m.trainUnit(joined, m.getClock())
			}
		}},
		{"swap unit", func(unit *testUnit) {
			data, err := vfs.ReadFile(m.disk, unit.getPath(logFileName))
			if *unit = *m.renewUnit(unit); err == nil && random.IntN(2) == 0 {
				unit.writeFile(m.t, unit.getPath(logFileName), data)
			} else {
				unit.isLate = true
			}
		}},
		{"power loss", func(*testUnit) { m.cutPower() }},
		{"full disk", m.trainUntilFailure},
		{"kill and read", func(unit *testUnit) {
			m.trainUntilFailure(unit)
			checker := *unit
			checker.isCheck = true
			m.trainUnit(&checker, m.getClock())
			m.cutPower()
			m.recountHours(unit, m.hourIndex-3)
		}},
		{"power loss in a write", func(unit *testUnit) {
			m.trainUntilFailure(unit)
			m.cutPower()
		}},
		{"torn append", func(unit *testUnit) {
			m.damageCopy(unit, func(data []byte) []byte {
				return append(data, slices.Repeat([]byte{byte(random.IntN(2))}, 1+random.IntN(40))...)
			})
		}},
		{"truncation", func(unit *testUnit) {
			m.damageCopy(unit, func(data []byte) []byte { return data[:random.IntN(len(data))] })
		}},
		{"bit flip", func(unit *testUnit) {
			m.damageCopy(unit, func(data []byte) []byte {
				data[[]int{random.IntN(len(data)), random.IntN(headerSize) % len(data), len(data) - 1}[random.IntN(3)]] ^= 1
				return data
			})
		}},
		{"wrong ledger time", func(unit *testUnit) {
			m.trainUnit(unit, newClock(m.hourIndex+[]int{-3, -30, 30, 9000}[random.IntN(4)]))
		}},
		{"wrong own clock", func(unit *testUnit) {
			m.trainUnit(unit, trainer.Clock{Now: getTime(m.hourIndex + random.IntN(100) - 50), IsUnverified: true})
		}},
	}
}

// requireProgress requires that each unit trains on the latest hour after nine days without a fault.
func (m *deviceModel) requireProgress() {
	m.trainAllUnits()
	m.advanceHours(MinTrainingHours + 48)
	m.trainAllUnits()
	for unitIndex, unit := range m.units {
		_, exists := m.trainUnit(unit, m.getClock())[m.hourIndex-10]
		testutil.RequireEqual(m.t, fmt.Sprintf("unit %d has a recent hour after %v", unitIndex, m.history), exists, true)
	}
}
