// Package suspect finds, from public data, the units that are repeatedly excluded or whose
// updates persistently oppose those of the other units. It performs no I/O. Its findings are
// statistical input to a revocation, and no rule of the ledger depends on them.
//
// For each round, pass the manifest to Tracker.AddManifest, sketch the included blobs with a
// Sketcher, and pass the sketches to Tracker.AddSketches. Then call Tracker.ListSuspects.
// Memory is one sketch per update of one round, and a few counters per unit.
//
// A Tracker is not safe for concurrent use.
package suspect

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Thresholds decides which units are suspects.
type Thresholds struct {
	// MinExclusionCount is the number of exclusions that makes a suspect. An honest unit is
	// never excluded.
	MinExclusionCount int
	// A unit is opposing if it was compared in at least MinComparedCount rounds, had a negative
	// agreement in at least MinOpposedFraction of them, and has a mean agreement of at most
	// MaxMeanAgreement.
	MinComparedCount   int
	MinOpposedFraction float64
	MaxMeanAgreement   float64
}

// NewThresholds returns the default thresholds. journal/suspects.md has their measurements.
func NewThresholds() Thresholds {
	return Thresholds{MinExclusionCount: 2, MinComparedCount: 5, MinOpposedFraction: 0.8, MaxMeanAgreement: -0.1}
}

// Record holds the observations of one unit.
type Record struct {
	Unit           protocol.PublicKey
	UpdateCount    int
	ExclusionCount int
	// ComparedCount counts the agreements, OpposedCount the negative ones, and AgreementSum is
	// their sum.
	ComparedCount int
	OpposedCount  int
	AgreementSum  float64
}

// GetMeanAgreement returns the mean agreement, or zero if the unit was never compared.
func (r *Record) GetMeanAgreement() float64 { return r.AgreementSum / float64(max(r.ComparedCount, 1)) }

// Finding is a record with the thresholds that it meets.
type Finding struct {
	Record
	HasRepeatedExclusions bool
	IsOpposing            bool
}

// Tracker accumulates observations over rounds.
type Tracker struct {
	records map[protocol.PublicKey]*Record
}

// NewTracker returns a tracker without observations.
func NewTracker() *Tracker { return &Tracker{records: map[protocol.PublicKey]*Record{}} }

func (t *Tracker) getRecord(unit protocol.PublicKey) *Record {
	if t.records[unit] == nil {
		t.records[unit] = &Record{Unit: unit}
	}
	return t.records[unit]
}

// AddManifest counts the updates and exclusions of a round.
func (t *Tracker) AddManifest(manifest *protocol.Manifest) {
	for index := range manifest.Updates {
		t.getRecord(manifest.Updates[index].Unit).UpdateCount++
	}
	for index := range manifest.Exclusions {
		t.getRecord(manifest.Exclusions[index].Unit).ExclusionCount++
	}
}

// AddSketches records the agreements among the sketches of one round.
func (t *Tracker) AddSketches(sketches []*Sketch) {
	for _, agreement := range ComputeAgreements(sketches) {
		record := t.getRecord(agreement.Unit)
		record.ComparedCount++
		record.AgreementSum += agreement.Cosine
		if agreement.Cosine < 0 {
			record.OpposedCount++
		}
	}
}

// ListSuspects returns the units that meet a threshold: those with the most exclusions first,
// and then by ascending mean agreement.
func (t *Tracker) ListSuspects(thresholds Thresholds) []Finding {
	var findings []Finding
	for _, record := range t.records {
		finding := Finding{
			Record:                *record,
			HasRepeatedExclusions: record.ExclusionCount >= thresholds.MinExclusionCount,
			IsOpposing: record.ComparedCount >= thresholds.MinComparedCount &&
				float64(record.OpposedCount) >= thresholds.MinOpposedFraction*float64(record.ComparedCount) &&
				record.GetMeanAgreement() <= thresholds.MaxMeanAgreement,
		}
		if finding.HasRepeatedExclusions || finding.IsOpposing {
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(b.ExclusionCount, a.ExclusionCount),
			cmp.Compare(a.GetMeanAgreement(), b.GetMeanAgreement()), a.Unit.Compare(b.Unit))
	})
	return findings
}
