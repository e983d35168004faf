package scenario

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// eventFileVersion is the format version of an event file.
const eventFileVersion = 1

const (
	eventFileSuffix = ".jsonl"
	observerName    = "observer"
)

// Event is one line of an event file. Exactly one field is set.
type Event struct {
	// Version is the first line of every process that writes to the file.
	Version uint64 `json:"version,omitzero"`
	// Network, Round and Audit come from the observer, in this order for each round.
	Network *protocol.Network `json:"network,omitzero"`
	Round   *RoundEvent       `json:"round,omitzero"`
	Audit   *AuditEvent       `json:"audit,omitzero"`
	// Unit and Storm come from a load process.
	Unit  *fleet.Event `json:"unit,omitzero"`
	Storm *StormEvent  `json:"storm,omitzero"`
	Usage *UsageEvent  `json:"usage,omitzero"`
	// Sample comes from a node, a machine or a load process, and Link from the observer.
	Sample *SampleEvent `json:"sample,omitzero"`
	Link   *LinkEvent   `json:"link,omitzero"`
	// Fault and PairBlobCount, the blobs read while one pair of depots was stopped, come from a
	// timeline. Activations comes from the compromised units.
	Fault         *FaultEvent                   `json:"fault,omitzero"`
	PairBlobCount int                           `json:"pair_blob_count,omitzero"`
	Activations   map[byzantine.Behavior]uint64 `json:"activations,omitempty"`
	Replicas      *ReplicasEvent                `json:"replicas,omitzero"`
	// ReaderBytes is what the public readers of a load process received.
	ReaderBytes int64 `json:"reader_bytes,omitzero"`
	// Violation describes a failure that a process detected itself.
	Violation string `json:"violation,omitzero"`
}

// RoundEvent records a finished round.
type RoundEvent struct {
	Ordinal int
	// FinishedRound is that of the task "default".
	devnet.FinishedRound
	OtherTasks []devnet.FinishedRound `json:",omitempty"`
	// OffsetDuringRound is how far time offsets moved the ledger's time between the opening and the cutoff.
	// It is set only for a round with too few updates.
	OffsetDuringRound protocol.Milliseconds
}

// AuditEvent records that the auditor verified a round with all its content.
type AuditEvent struct {
	Round     uint64
	Duration  Seconds
	BlobBytes uint64
}

// ReplicasEvent records that a timeline read all Count retained replicas from the disk of Store.
type ReplicasEvent struct {
	Store string
	Count int
}

// StormEvent records the start of a shard's catch-up.
type StormEvent struct {
	// MissedSummaryCount is the number of summaries that each unit lacks.
	MissedSummaryCount uint64
}

// eventLog appends to an event file. It is safe for concurrent use.
type eventLog struct {
	mutex sync.Mutex
	file  *os.File
	// writer keeps its first error, which close returns.
	writer *bufio.Writer
}

// openEventLog opens the event file of processName. A restarted process appends to it.
func openEventLog(directory, processName string) (*eventLog, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, strings.ReplaceAll(processName, "/", "-")+eventFileSuffix)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	log := &eventLog{file: file, writer: bufio.NewWriter(file)}
	log.record(Event{Version: eventFileVersion})
	return log, nil
}

func (l *eventLog) record(event Event) {
	line, err := json.Marshal(event)
	if err != nil {
		l.recordViolation("event cannot be encoded: %v", err)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The file receives only whole lines, so killing the process leaves it valid.
	if len(line) >= l.writer.Available() || event.Unit == nil {
		_ = l.writer.Flush()
	}
	_, _ = l.writer.Write(append(line, '\n'))
	if event.Unit == nil {
		_ = l.writer.Flush()
	}
}

func (l *eventLog) recordViolation(format string, arguments ...any) {
	l.record(Event{Violation: fmt.Sprintf(format, arguments...)})
}

func (l *eventLog) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.writer.Flush(), l.file.Close())
}

// readEvents calls onEvent for each event of reader.
func readEvents(reader io.Reader, onEvent func(*Event) error) error {
	decoder := json.NewDecoder(reader)
	for isFirst := true; ; isFirst = false {
		var event Event
		err := decoder.Decode(&event)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err == nil && (isFirst || event.Version != 0):
			err = protocol.CheckVersion("event file", event.Version, eventFileVersion)
		case err == nil:
			err = onEvent(&event)
		}
		if err != nil {
			return err
		}
	}
}

func readEventFile(path string, onEvent func(*Event) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readEvents(file, onEvent); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
