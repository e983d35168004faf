// Package suspect finds, from public data, the units that are repeatedly excluded, or whose
// updates persistently oppose the others, are nearly equal or dominate the sum. It performs no I/O.
// Its findings are statistical input to a revocation, and no rule of the ledger depends on them.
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

// Thresholds that make a unit a suspect. journal/suspects.md has their measurements.
const (
	// minExclusionCount is the number of exclusions that makes a suspect. An honest unit is
	// never excluded.
	minExclusionCount = 2
	// The other rules apply to a unit that was compared in at least minComparedCount rounds.
	minComparedCount = 5
	// A unit is opposing if it had a negative agreement in at least minOpposedFraction of them, and
	// has a mean agreement of at most maxMeanAgreement.
	minOpposedFraction = 0.8
	maxMeanAgreement   = -0.25
	// A unit is coordinated from a mean similarity of minMeanSimilarity, and dominant from a mean
	// dominance of minMeanDominance.
	minMeanSimilarity = 0.9
	minMeanDominance  = 0.4
)

// Record holds the observations of one unit.
type Record struct {
	Unit           protocol.PublicKey
	UpdateCount    int
	ExclusionCount int
	// ComparedCount counts the scored updates, and OpposedCount those with a negative agreement.
	ComparedCount int
	OpposedCount  int
	MeanScores    Scores
}

func (r *Record) addScores(scores Scores) {
	r.ComparedCount++
	if scores.Agreement < 0 {
		r.OpposedCount++
	}
	mean, count := &r.MeanScores, float64(r.ComparedCount)
	mean.Agreement += (scores.Agreement - mean.Agreement) / count
	mean.Similarity += (scores.Similarity - mean.Similarity) / count
	mean.Dominance += (scores.Dominance - mean.Dominance) / count
}

// Finding is a record with the thresholds that it meets.
type Finding struct {
	Record
	HasRepeatedExclusions bool
	IsOpposing            bool
	IsCoordinated         bool
	IsDominant            bool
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

// AddSketches records the scores of the sketches of one round. Each is compared with those of its
// slice, which is a random projection of the updates. It ignores nil elements, and a slice with fewer
// than minRoundSize sketches.
func (t *Tracker) AddSketches(sketches []*Sketch) {
	sketchesBySlice := map[int][]*Sketch{}
	for _, sketch := range sketches {
		if sketch != nil {
			sketchesBySlice[sketch.sliceIndex] = append(sketchesBySlice[sketch.sliceIndex], sketch)
		}
	}
	for _, compared := range sketchesBySlice {
		if len(compared) < minRoundSize {
			continue
		}
		for index, scores := range computeScores(compared) {
			t.getRecord(compared[index].unit).addScores(scores)
		}
	}
}

// ListSuspects returns the units that meet a threshold: those with the most exclusions first,
// and then by descending mean similarity.
func (t *Tracker) ListSuspects() []Finding {
	var findings []Finding
	for _, record := range t.records {
		finding := Finding{Record: *record, HasRepeatedExclusions: record.ExclusionCount >= minExclusionCount}
		if record.ComparedCount >= minComparedCount {
			finding.IsOpposing = record.MeanScores.Agreement <= maxMeanAgreement &&
				float64(record.OpposedCount) >= minOpposedFraction*float64(record.ComparedCount)
			finding.IsCoordinated = record.MeanScores.Similarity >= minMeanSimilarity
			finding.IsDominant = record.MeanScores.Dominance >= minMeanDominance
		}
		if finding.HasRepeatedExclusions || finding.IsOpposing || finding.IsCoordinated || finding.IsDominant {
			findings = append(findings, finding)
		}
	}
	slices.SortFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(b.ExclusionCount, a.ExclusionCount),
			cmp.Compare(b.MeanScores.Similarity, a.MeanScores.Similarity), a.Unit.Compare(b.Unit))
	})
	return findings
}
