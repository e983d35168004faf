package history

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"
)

// FileExtension ends the name of every file of a record.
const FileExtension = ".history"

const formatVersion = 1

// Kind is the type of an event. Bodies are in the encodings of docs/protocol.md.
type Kind string

// Events of the test harness.
const (
	KindGenesis Kind = "genesis" // Body is the genesis file.
	// KindOutage: throughout the interval, the validator of Depot was certainly stopped, paused, or
	// outside the largest side of a partition.
	KindOutage Kind = "outage"
	// KindFault: during the interval, the validator of Depot may have failed in any way, and its
	// clock was ahead by at most ClockOffset.
	KindFault Kind = "fault"
)

// Events of a client, which keeps its name across restarts.
const (
	KindOffer    Kind = "offer"    // The client began to submit the Envelope in Body.
	KindReceipt  Kind = "receipt"  // The submission returned the Receipt in Body.
	KindClosing  Kind = "closing"  // The submission of the Envelope in Body returned "round closed".
	KindHead     Kind = "head"     // The client accepted the Head in Body.
	KindDownload Kind = "download" // The client accepted a file with Hash as part of the base model or candidate of Round.
)

// Events of the prober. Client names an honest store of Depot. Without a Failure, Hash is that of
// the response.
const (
	KindStoreHead    Kind = "store_head"    // The store's Head.
	KindStoreBlock   Kind = "store_block"   // One CommittedBlock.
	KindStoreObject  Kind = "store_object"  // The ledger object with the hash Key.
	KindStoreSummary Kind = "store_summary" // The Summary that covers Round.
	KindStoreBlob    Kind = "store_blob"    // The blob of Round and the unit Key.
	KindStoreModel   Kind = "store_model"   // The model file with the hash Key, which Round produced.
	// KindStoreLedger ends the final probe of a store. It has a Failure unless the store served its
	// whole ledger, up to the largest head of any honest store at the invocation.
	KindStoreLedger Kind = "store_ledger"
	// KindUnprobed: the final probe did not ask Depot for a retained file, after an interruption or a timeout of Depot.
	KindUnprobed Kind = "unprobed"
	// KindInterruption: the run was cancelled before the end of the final probe.
	KindInterruption Kind = "interruption"
)

// Event is one operation, with the times of its invocation and return.
type Event struct {
	Kind        Kind          `cbor:"1,keyasint"`
	InvokedAt   time.Time     `cbor:"2,keyasint"`
	ReturnedAt  time.Time     `cbor:"3,keyasint"`
	Client      string        `cbor:"4,keyasint,omitzero"`
	Depot       int           `cbor:"5,keyasint,omitzero"`
	Round       uint64        `cbor:"6,keyasint,omitzero"`
	Key         [32]byte      `cbor:"7,keyasint,omitzero"`
	Hash        [32]byte      `cbor:"8,keyasint,omitzero"` // SHA-256 of the body; Append sets it if Body is given.
	Body        []byte        `cbor:"9,keyasint,omitzero"` // ReadRecord moves it to Record.Bodies.
	Failure     string        `cbor:"10,keyasint,omitzero"`
	IsRefusal   bool          `cbor:"11,keyasint,omitzero"` // The Failure is an answer of the store.
	IsFinal     bool          `cbor:"12,keyasint,omitzero"` // The probe was made after all faults had ended.
	IsHonest    bool          `cbor:"13,keyasint,omitzero"` // The offer is that of an uncompromised unit.
	ClockOffset time.Duration `cbor:"14,keyasint,omitzero"`
	Task        string        `cbor:"15,keyasint,omitzero"` // That of a probed summary or model file; empty for the default task.
}

// Recorder appends events to a file. It does not buffer, so a killed process loses no event.
type Recorder struct {
	mutex        sync.Mutex
	file         *os.File
	recentBodies *lru.Cache[digest, struct{}]
	err          error
}

// CreateRecorder creates a file with a new name that starts with prefix in directory.
func CreateRecorder(directory, prefix string) (*Recorder, error) {
	recentBodies, err := lru.New[digest, struct{}](recentBodyCount)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, prefix+"-*"+FileExtension)
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{file: file, recentBodies: recentBodies}
	_, recorder.err = file.Write(encode(formatVersion))
	return recorder, nil
}

// Append records an event. A zero ReturnedAt is the current time, and a zero InvokedAt is
// ReturnedAt. Close returns the first error.
func (r *Recorder) Append(event Event) {
	event.ReturnedAt = cmp.Or(event.ReturnedAt, time.Now())
	event.InvokedAt = cmp.Or(event.InvokedAt, event.ReturnedAt)
	if event.Body != nil {
		event.Hash = sha256.Sum256(event.Body)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.Body != nil {
		if isWritten, _ := r.recentBodies.ContainsOrAdd(event.Hash, struct{}{}); isWritten {
			event.Body = nil
		}
	}
	if r.err == nil {
		_, r.err = r.file.Write(encode(event))
	}
}

// Close closes the file, and returns the first error of any write.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// Record holds the events of all processes of a run.
type Record struct {
	Events []*Event
	Bodies map[[32]byte][]byte // By SHA-256.
}

// ReadRecord merges the files at paths. It ignores an incomplete last event, as a kill leaves it.
func ReadRecord(paths []string) (*Record, error) {
	record := &Record{Bodies: map[digest][]byte{}}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(record.readEvents(bufio.NewReader(file)), file.Close()); err != nil {
			return nil, fmt.Errorf("history file %s: %w", path, err)
		}
	}
	return record, nil
}

func (r *Record) readEvents(reader io.Reader) error {
	decoder := cbor.NewDecoder(reader)
	var version int
	if err := decoder.Decode(&version); err != nil {
		return fmt.Errorf("read the format version: %w", err)
	}
	if version != formatVersion {
		return fmt.Errorf("format version %d is not the supported version %d", version, formatVersion)
	}
	for {
		event := new(Event)
		if err := decoder.Decode(event); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if event.Body != nil {
			r.Bodies[sha256.Sum256(event.Body)], event.Body = event.Body, nil
		}
		r.Events = append(r.Events, event)
	}
}

func (r *Record) groupEventsByKind() map[Kind][]*Event {
	groups := map[Kind][]*Event{}
	for _, event := range r.Events {
		groups[event.Kind] = append(groups[event.Kind], event)
	}
	for _, events := range groups {
		slices.SortStableFunc(events, func(a, b *Event) int { return a.ReturnedAt.Compare(b.ReturnedAt) })
	}
	return groups
}
