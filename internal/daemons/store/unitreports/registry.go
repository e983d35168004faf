// Package unitreports keeps the latest signed report of each unit: its release, the protocol versions
// and architectures that it supports, and its last failure.
//
// A unit reports to three depots. Once per round, every store fetches the changes of all other
// stores, verifies the new reports and saves its file. Reports are advisory: a store that loses
// the file fetches them again. All methods are safe for concurrent use.
package unitreports

import (
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Options configures a Registry.
type Options struct {
	Ledger *localledger.Ledger
	Peers  *peers.Pool
	FS     vfs.FS
	Path   string
	Logger *slog.Logger
}

// Registry holds the reports.
type Registry struct {
	options Options

	mutex   sync.Mutex
	records map[protocol.PublicKey]record
	// Changes are numbered from a random firstCursor, so the cursor of an earlier process is out of range.
	firstCursor, lastCursor, savedCursor uint64

	activity activityCache
	fleet    fleetCache
}

type record struct {
	signed *protocol.SignedUnitReport
	cursor uint64
}

// Open loads the file at options.Path. It fails if that belongs to a later release.
func Open(options Options) (*Registry, error) {
	cursor := rand.Uint64() >> 1
	r := &Registry{options: options, records: map[protocol.PublicKey]record{}, firstCursor: cursor, lastCursor: cursor}
	err := r.loadFile()
	r.savedCursor = r.lastCursor
	return r, err
}

// FindReport returns the latest report of unit, or nil.
func (r *Registry) FindReport(unit protocol.PublicKey) *protocol.UnitReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.records[unit].signed; known != nil {
		return &known.Report
	}
	return nil
}

// AddReport keeps signed if it is the valid report of an active unit, for a later round than its
// last one. It verifies no signature of a report that it would not keep.
func (r *Registry) AddReport(signed *protocol.SignedUnitReport) error {
	report, snapshot := &signed.Report, r.options.Ledger.GetSnapshot()
	switch known := r.FindReport(report.Unit); {
	case known != nil && *known == *report:
		return nil
	case known != nil && known.Round >= report.Round:
		return protocol.Errorf(protocol.CodeRateLimited, "unit %s has already reported in round %d", report.Unit, known.Round)
	case report.Round > snapshot.State.Round.Number:
		return protocol.Errorf(protocol.CodeRoundNotOpen, "report is for round %d, but the current round is %d", report.Round, snapshot.State.Round.Number)
	}
	if _, err := snapshot.Units.FindUnit(report.Unit); err != nil {
		return err
	}
	if err := signed.Verify(snapshot.NetworkID); err != nil {
		return err
	}
	r.putReport(signed)
	return nil
}

func (r *Registry) putReport(signed *protocol.SignedUnitReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.records[signed.Report.Unit].signed; known == nil || known.Report.Round < signed.Report.Round {
		r.lastCursor++
		r.records[signed.Report.Unit] = record{signed, r.lastCursor}
	}
}
