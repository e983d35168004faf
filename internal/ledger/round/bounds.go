package round

import (
	"math"

	"github.com/ciderlane/fedledger/protocol"
)

// BoundReport describes an L2 bound by the included updates of one round.
type BoundReport struct {
	Round      uint64                   `json:"round"`
	Group      string                   `json:"group"`
	L2Bound    protocol.Float32         `json:"l2_bound"`
	Assessment protocol.BoundAssessment `json:"assessment"`
	// MedianNormRatio is the median norm divided by the bound.
	MedianNormRatio float64 `json:"median_norm_ratio"`
	ClippedCount    uint32  `json:"clipped_count"`
	IncludedCount   int     `json:"included_count"`
}

// ReportBounds returns one report per tensor group. config is the Config of manifest.
func ReportBounds(manifest *protocol.Manifest, config *protocol.Config) []BoundReport {
	reports := []BoundReport{}
	includedCount := len(manifest.Updates) - len(manifest.Exclusions)
	for groupIndex, usage := range manifest.BoundUsage[:min(len(manifest.BoundUsage), len(config.Schema.Groups))] {
		reports = append(reports, BoundReport{
			Round:           manifest.Round,
			Group:           config.Schema.Groups[groupIndex].Name,
			L2Bound:         config.ListBounds(&manifest.BaseModel)[groupIndex],
			Assessment:      usage.AssessBound(includedCount),
			MedianNormRatio: math.Sqrt(float64(usage.MedianSquaredNorm)) / protocol.StepsPerBound,
			ClippedCount:    usage.ClippedCount,
			IncludedCount:   includedCount,
		})
	}
	return reports
}
