package history

import (
	"bytes"
	"go/build"
	"os"
	"strings"
	"testing"
	"time"
)

func writeTestFile(t testing.TB) []byte {
	recorder := requireValue(CreateRecorder(t.TempDir(), "test"))
	for range 3 {
		recorder.Append(Event{Kind: KindHead, Client: "reader", ReturnedAt: time.Unix(1, 2), Body: []byte("repeated body")})
	}
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return requireValue(os.ReadFile(recorder.file.Name()))
}

func parseRecord(data []byte) (*Record, error) {
	record := &Record{Bodies: map[digest][]byte{}}
	return record, record.readEvents(bytes.NewReader(data))
}

func TestFileHoldsEachBodyOnceAndSurvivesTruncation(t *testing.T) {
	data := writeTestFile(t)
	if count := bytes.Count(data, []byte("repeated body")); count != 1 {
		t.Errorf("the file holds the body %d times, expected once", count)
	}
	record, err := parseRecord(data[:len(data)-1])
	if err != nil || len(record.Events) != 2 {
		t.Fatalf("a file with an incomplete third event gave %d events and error %v", len(record.Events), err)
	}
	if last := record.Events[1]; string(record.Bodies[last.Hash]) != "repeated body" || !last.InvokedAt.Equal(time.Unix(1, 2)) {
		t.Errorf("the second event is %+v", last)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	if _, err := parseRecord(encode(formatVersion + 1)); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Errorf("error is %v, expected one that names the version", err)
	}
}

func TestCheckerImportsNoProductPackage(t *testing.T) {
	for _, path := range requireValue(build.ImportDir(".", 0)).Imports {
		if strings.Contains(path, "fedledger") {
			t.Errorf("the checker imports %s, and would share its bugs", path)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(writeTestFile(f))
	f.Add(append(encode(formatVersion), encode(Event{Kind: KindGenesis, Body: []byte(`{"network_id":"00"}`)})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := parseRecord(data); err == nil && len(Check(record).Violations) == 0 {
			t.Error("a record without a signed chain has no violation")
		}
	})
}
