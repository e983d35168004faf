package sensor

import (
	"fmt"
	"time"
	_ "time/tzdata" // A unit's image may have no zone database.
)

// zoneAmendment is a period with a constant offset, which older zone databases lack.
type zoneAmendment struct {
	// endTime is zero for a permanent change.
	startTime, endTime time.Time
	offsetHours        int32
}

var (
	autumn2026  = time.Date(2026, time.October, 31, 0, 0, 0, 0, time.UTC)
	moroccoRule = zoneAmendment{startTime: time.Date(2026, time.September, 20, 1, 0, 0, 0, time.UTC)}
	cubaRule    = zoneAmendment{autumn2026, time.Date(2027, time.April, 1, 0, 0, 0, 0, time.UTC), -4}

	// zoneAmendments holds the changes of offsets from IANA release 2025c, which Go embeds, to 2026f.
	// See journal/sensor-timestamps.md.
	zoneAmendments = map[string]zoneAmendment{
		"Africa/Casablanca": moroccoRule, "Africa/El_Aaiun": moroccoRule,
		"America/Havana": cubaRule, "Cuba": cubaRule,
		"America/Vancouver":   {startTime: autumn2026, offsetHours: -7},
		"Canada/Pacific":      {startTime: autumn2026, offsetHours: -7},
		"America/Edmonton":    {startTime: autumn2026, offsetHours: -6},
		"America/Inuvik":      {startTime: autumn2026, offsetHours: -6},
		"America/Yellowknife": {startTime: autumn2026, offsetHours: -6},
		"Canada/Mountain":     {startTime: autumn2026, offsetHours: -6},
		"America/Winnipeg":    {startTime: autumn2026, offsetHours: -5},
		"America/Rainy_River": {startTime: autumn2026, offsetHours: -5},
		"Canada/Central":      {startTime: autumn2026, offsetHours: -5},
	}
)

// LoadLocation returns the time zone with the IANA name, or nil for an empty name.
func LoadLocation(name string) (location *time.Location, err error) {
	if name == "Europe/Chisinau" || name == "Europe/Tiraspol" {
		name = "Europe/Bucharest" // Moldova has used its transition times since 2022, which release 2025c lacks.
	}
	if name != "" {
		location, err = time.LoadLocation(name)
	}
	if err != nil || location == time.Local {
		return nil, fmt.Errorf("time zone is %q, expected an IANA name such as America/Chicago or UTC", name)
	}
	return location, nil
}

// getOffset returns the offset of location in seconds at the Unix time instant.
func getOffset(location *time.Location, instant int64) int32 {
	getDatabaseOffset := func(utcTime time.Time) int32 {
		_, offsetSeconds := utcTime.In(location).Zone()
		return int32(offsetSeconds)
	}
	utcTime := time.Unix(instant, 0)
	rule, hasRule := zoneAmendments[location.String()]
	isInPeriod := hasRule && !utcTime.Before(rule.startTime) && (rule.endTime.IsZero() || utcTime.Before(rule.endTime))
	// A database that has the change may also have later ones, so it takes precedence.
	if isInPeriod && getDatabaseOffset(rule.startTime.AddDate(0, 0, 7)) != rule.offsetHours*secondsPerHour {
		return rule.offsetHours * secondsPerHour
	}
	return getDatabaseOffset(utcTime)
}
