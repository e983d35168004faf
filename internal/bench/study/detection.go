package study

import (
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/suspect"
	"github.com/ciderlane/fedledger/internal/learning/trainer/simulator"
)

// Detection compares a suspect report with the true attackers.
type Detection struct {
	AttackerCount, ReportedAttackerCount, ReportedHonestCount int
}

func scoreFindings(findings []suspect.Finding, attackerCount int) Detection {
	detection := Detection{AttackerCount: attackerCount}
	for _, finding := range findings {
		if simulator.ParseStopIndex(finding.Unit) < attackerCount {
			detection.ReportedAttackerCount++
		} else {
			detection.ReportedHonestCount++
		}
	}
	return detection
}

// formatDetections returns precision and recall over runs, and the honest units reported per run.
func formatDetections[T any](runs []T, getDetection func(T) Detection) []string {
	var total Detection
	for _, run := range runs {
		detection := getDetection(run)
		total.AttackerCount += detection.AttackerCount
		total.ReportedAttackerCount += detection.ReportedAttackerCount
		total.ReportedHonestCount += detection.ReportedHonestCount
	}
	formatShare := func(count int) string {
		if count == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%%", 100*float64(total.ReportedAttackerCount)/float64(count))
	}
	return []string{
		formatShare(total.ReportedAttackerCount + total.ReportedHonestCount),
		formatShare(total.AttackerCount),
		fmt.Sprintf("%.1f", float64(total.ReportedHonestCount)/float64(len(runs))),
	}
}
