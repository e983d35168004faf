// Package sensor reads sensor files and adds noise to their counts.
package sensor

import "github.com/ciderlane/fedledger/internal/learning/series"

// Types of package series.
type (
	// Series is series.Series.
	Series = series.Series
	// Zone is series.Zone.
	Zone = series.Zone
)

// Constants of package series.
const (
	HoursPerDay, HoursPerWeek     = series.HoursPerDay, series.HoursPerWeek
	secondsPerHour, secondsPerDay = series.SecondsPerHour, series.SecondsPerDay
)

// Values of package series.
var (
	IsGap, IsWeekend, FormatHour, FormatCount          = series.IsGap, series.IsWeekend, series.FormatHour, series.FormatCount
	GenerateSeries, GenerateRecentSeries, LoadLocation = series.GenerateSeries, series.GenerateRecentSeries, series.LoadLocation
	gap, getOffset, newZone                            = series.Gap, series.GetOffset, series.NewZone
)
