package query

import (
	"errors"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Filter selects sampled units by what became of their update.
type Filter string

// Filters. FilterMissing selects the units without a committed update.
const (
	FilterAll      Filter = "all"
	FilterIncluded Filter = "included"
	FilterExcluded Filter = "excluded"
	FilterMissing  Filter = "missing"
)

// RoundDetails describes a round number. Exactly one of Summary and Current is set.
type RoundDetails struct {
	Summary *protocol.Summary `json:"summary,omitempty"`
	Current *protocol.Round   `json:"current,omitempty"`
	// IsExpired is true if the retention of the round's blobs has expired.
	IsExpired bool `json:"expired"`
	// TimeOffset is the difference between ledger time and wall time.
	TimeOffset protocol.Milliseconds `json:"time_offset_ms,omitzero"`
	// Manifest is nil for a skipped round number.
	Manifest *ManifestDetails `json:"manifest,omitempty"`
	// Metrics is the object that Summary.Metrics names.
	Metrics []protocol.MetricStatistics `json:"metrics,omitempty"`
	// LacksMetrics is true while the store, which fetches older blocks, has the manifest but not that object.
	LacksMetrics bool `json:"lacks_metrics,omitzero"`
	// Phases is nil unless the round is finished and has a manifest, and while the store fetches its blocks.
	Phases *Phases `json:"phases,omitempty"`
}

// ManifestDetails describes the manifest of a round. While the round is open, it describes
// the updates committed so far, and the cutoff fields name the last block.
type ManifestDetails struct {
	CutoffHeight   uint64               `json:"cutoff_height"`
	CutoffTime     protocol.Timestamp   `json:"cutoff_time_ms"`
	BaseModel      protocol.ModelHashes `json:"base_model"`
	MinUpdates     uint32               `json:"min_updates"`
	SampledCount   int                  `json:"sampled_count"`
	CommittedCount int                  `json:"committed_count"`
	ExcludedCount  int                  `json:"excluded_count"`
	// Bounds has one element per tensor group.
	Bounds []round.BoundReport `json:"bounds"`
	Units  Page[Participation] `json:"units"`
}

// Participation is the record of a sampled unit in a manifest.
type Participation struct {
	Unit      protocol.Unit             `json:"unit"`
	Update    *protocol.CommittedUpdate `json:"update,omitempty"`
	Exclusion *protocol.Exclusion       `json:"exclusion,omitempty"`
	// Failure is what the unit has reported for this round, or for another in the same run without updates.
	Failure *protocol.UnitFailure `json:"failure,omitempty"`
}

// DescribeRound returns roundNumber with the page at offset of the units that filter selects.
func (l *Ledger) DescribeRound(roundNumber uint64, filter Filter, offset uint64) (*RoundDetails, error) {
	if !slices.Contains([]Filter{FilterAll, FilterIncluded, FilterExcluded, FilterMissing}, filter) {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "filter is %.32q, expected all, included, excluded or missing", filter)
	}
	summary, manifest, err := l.loadRound(roundNumber)
	if err != nil {
		return nil, err
	}
	details := &RoundDetails{Summary: summary, IsExpired: summary != nil && l.retained.HasExpiredBlobs(summary)}
	if summary == nil {
		details.Current, details.TimeOffset = &l.snapshot.State.Round, l.snapshot.State.TimeOffset
	} else {
		details.TimeOffset = summary.TimeOffset
	}
	if details.Metrics, err = l.loadStatistics(summary); errors.Is(err, ledgerdb.ErrIncomplete) {
		details.LacksMetrics, err = true, nil
	}
	if err == nil && manifest != nil {
		details.Manifest, err = l.describeManifest(manifest, filter, offset)
	}
	if err == nil && manifest != nil && summary != nil {
		details.Phases, err = omitIfIncomplete(l.describePhases(summary))
	}
	return details, err
}

func (l *Ledger) describeManifest(manifest *protocol.Manifest, filter Filter, offset uint64) (*ManifestDetails, error) {
	config, err := ledgerdb.LoadObject[protocol.Config](l.db, manifest.Config)
	if err != nil {
		return nil, err
	}
	keys := slices.DeleteFunc(slices.Clone(manifest.Sample), func(key protocol.PublicKey) bool {
		return filter != FilterAll && filter != classifyUnit(manifest, key)
	})
	return &ManifestDetails{
		CutoffHeight:   manifest.CutoffHeight,
		CutoffTime:     manifest.CutoffTime,
		BaseModel:      manifest.BaseModel,
		MinUpdates:     config.Parameters.MinUpdates,
		SampledCount:   len(manifest.Sample),
		CommittedCount: len(manifest.Updates),
		ExcludedCount:  len(manifest.Exclusions),
		Bounds:         round.ReportBounds(manifest, config),
		Units: buildPage(l.sortByName(keys), offset, func(key protocol.PublicKey) Participation {
			return Participation{
				Unit: l.getUnit(key), Update: manifest.FindUpdate(key), Exclusion: manifest.FindExclusion(key), Failure: l.findFailure(key, manifest.Round),
			}
		}),
	}, nil
}

func classifyUnit(manifest *protocol.Manifest, key protocol.PublicKey) Filter {
	switch {
	case manifest.FindExclusion(key) != nil:
		return FilterExcluded
	case manifest.FindUpdate(key) != nil:
		return FilterIncluded
	default:
		return FilterMissing
	}
}

// loadRound returns a nil summary for the current round, and a nil manifest for a skipped one.
func (l *Ledger) loadRound(roundNumber uint64) (*protocol.Summary, *protocol.Manifest, error) {
	if err := l.snapshot.GetTaskSpec().CheckRound(&l.snapshot.State, roundNumber); err != nil {
		return nil, nil, err
	}
	switch current := l.snapshot.State.Round.Number; {
	case roundNumber == 0:
		return nil, nil, protocol.Errorf(protocol.CodeNotFound, "round is 0, expected at least 1")
	case roundNumber > current:
		return nil, nil, protocol.Errorf(protocol.CodeNotYetAvailable, "round %d has not opened; the current round of this store is %d", roundNumber, current)
	case roundNumber == current:
		return nil, l.getCurrentManifest(), nil
	}
	summary, err := l.summaries.FindSummary(roundNumber)
	if err != nil || summary.Reason == protocol.ReasonSkipped {
		return summary, nil, err
	}
	manifest, isCached := l.manifests.Get(summary.Manifest)
	if !isCached {
		if manifest, err = ledgerdb.LoadObject[protocol.Manifest](l.db, summary.Manifest); err != nil {
			return nil, nil, err
		}
		l.manifests.Add(summary.Manifest, manifest)
	}
	return summary, manifest, nil
}

// getCurrentManifest returns, for an open round, the manifest that a cutoff now would fix.
func (l *Ledger) getCurrentManifest() *protocol.Manifest {
	snapshot := l.snapshot
	if snapshot.Manifest != nil {
		return snapshot.Manifest
	}
	return round.BuildManifest(&snapshot.State, &snapshot.Header, snapshot.Sample, len(snapshot.Config.Schema.Groups), l.updates)
}
