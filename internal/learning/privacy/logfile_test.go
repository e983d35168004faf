package privacy

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

var testEntries = []entry{{entryKey{firstHour, -360, kindStart}, true, 0}, {entryKey{firstHour + 1, 330, kindCount}, false, -0.5}, {entryKey{firstHour + 2, 0, kindSkip}, true, 0}}

func encodeRecordFile(version uint64, content []byte) []byte {
	content = append(binary.BigEndian.AppendUint64(nil, version), content...)
	hash := protocol.HashBytes(content)
	return append(hash[:], content...)
}

func TestLogFormatIsFrozen(t *testing.T) {
	data := appendRecords(encodeHeader(protocol.Hash{1}), testEntries[1:2])
	testutil.RequireEqual(t, "header", data[:headerSize], encodeRecordFile(5, append([]byte{1}, make([]byte, 31)...)))
	testutil.RequireEqual(t, "record", fmt.Sprintf("%x", data[headerSize:]), "00076999014a0000bf00000070ea7c56")
}

func TestDamagedByteCostsAtMostItsRecord(t *testing.T) {
	intact := appendRecords(encodeHeader(protocol.Hash{1}), testEntries)
	for offset := range intact {
		damaged, expected := slices.Clone(intact), testEntries
		if damaged[offset] ^= 0x10; offset >= headerSize {
			expected = slices.Delete(slices.Clone(testEntries), (offset-headerSize)/recordSize, (offset-headerSize)/recordSize+1)
		}
		file := testutil.RequireValue(parseLogFile("log", damaged))
		testutil.RequireEqual(t, fmt.Sprint("entries with damage at ", offset), file.entries, expected)
		testutil.RequireEqual(t, "name is known", file.name == protocol.Hash{1}, offset >= headerSize)
	}
}

func TestAppendOverwritesATornRecord(t *testing.T) {
	name, unit := protocol.Hash{1}, newUnit(nil)
	intact := appendRecords(encodeHeader(name), testEntries)
	for size := range len(intact) {
		unit.writeFile(t, "/log", intact[:size])
		testutil.RequireNoError(t, testutil.RequireValue(readLogFile(unit.fs, "/log")).addEntries(unit.fs, name, testEntries))
		testutil.RequireEqual(t, fmt.Sprint("file that was cut at ", size), unit.readFile("/log"), intact)
	}
}

func TestLogOfALaterReleaseIsRefusedAndKept(t *testing.T) {
	unit := newUnit(newFile(200, 10))
	later := appendRecords(encodeRecordFile(logVersion+1, make([]byte, hashSize)), testEntries)
	unit.writeFile(t, unit.getPath(backupFileName), later)
	if _, err := unit.loadCounts(newClock(200)); !strings.Contains(fmt.Sprint(err), "format version 6") {
		t.Errorf("error is %v, expected a refusal of version 6", err)
	}
	testutil.RequireEqual(t, "file", unit.readFile(unit.getPath(backupFileName)), later)
}

// The fuzzer cannot find a hash, so the input is also parsed as the content of each earlier format.
func FuzzParseLogFile(f *testing.F) {
	f.Add(appendRecords(encodeHeader(protocol.Hash{1}), testEntries))
	f.Add(readTestFile("testdata/release-0.4.0/first-zone/noisy-hours.bin")[hashSize+versionSize:][:200])
	f.Add(protocol.Encode(&recordVersion1{TimeZone: "Asia/Kolkata", FloorHour: 5, StartHour: firstHour, Counts: []uint32{1, 2}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, data := range [][]byte{content, encodeRecordFile(1, content), encodeRecordFile(4, content)} {
			file, err := parseLogFile("log", data)
			if err != nil {
				continue
			}
			encoded := appendRecords(encodeHeader(protocol.Hash{1}), file.entries)
			if decoded := testutil.RequireValue(parseLogFile("log", encoded)); !slices.Equal(decoded.entries, file.entries) {
				t.Fatalf("entries are %v after a round trip, expected %v", decoded.entries, file.entries)
			}
		}
	})
}
