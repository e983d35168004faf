package sensorfile

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

var (
	// headerOffsetPattern captures the sign, hours and minutes of an offset from UTC, and any words after its bracket.
	headerOffsetPattern = regexp.MustCompile(`(?:utc|gmt|zulu|[(\[]) ?([+-])(\d\d?)(?::?(\d\d))?(\) ?[a-z])?`)
	headerUTCPattern    = regexp.MustCompile(`(?:^|[^a-z]|time|stamp|date)(?:utc|gmt|zulu)(?:$|[^a-z]|time|date)|[(\[]z[)\]]`)
	// abbreviationPattern requires capitals, because "est" may stand for "estimated".
	abbreviationPattern = regexp.MustCompile(`[A-Z]{3,}`)
	zoneNamePattern     = regexp.MustCompile(`[A-Za-z]+(?:/[A-Za-z0-9_+-]+)+|[A-Z]{3}\d[A-Z]{3}`)
	// zoneAreaPattern matches the start of a text that can only be meant as the name of a zone.
	zoneAreaPattern = regexp.MustCompile(`(?i)^(?:africa|america|antarctica|asia|atlantic|australia|brazil|canada|` +
		`chile|etc|europe|indian|mexico|pacific|us)/`)

	abbreviationOffsetHours = map[string]int32{
		"hst": -10, "akst": -9, "akdt": -8, "pst": -8, "pdt": -7, "mst": -7, "mdt": -6, "cst": -6, "cdt": -5, "est": -5,
		"edt": -4,
		"wet": 0, "bst": 1, "cet": 1, "cest": 2, "eet": 2, "eest": 3, "jst": 9, "aest": 10, "aedt": 11, "nzst": 12,
		"nzdt": 13,
	}
)

// statedZones applies the time zones that a file states in its header and in its rows.
type statedZones struct {
	// header resolves the timestamps that state no zone. Its location is nil unless the header names one.
	header zoneClock
	// headerErr is set if the header states a zone that cannot be applied.
	headerErr error
	// ownOffsets holds the offsets of the abbreviations of the stop's time zone. It is nil without one.
	ownOffsets map[string]int32
	// offsets holds the offsets that rows state, up to one more than maxStatedOffsets.
	offsets map[int32]bool
}

func newStatedZones(location *time.Location) statedZones {
	zones := statedZones{offsets: map[int32]bool{}}
	if location != nil {
		zones.ownOffsets = map[string]int32{}
		for _, month := range []time.Month{time.January, time.July} {
			abbreviation, offsetSeconds := time.Date(2025, month, 1, 0, 0, 0, 0, location).Zone()
			zones.ownOffsets[strings.ToLower(abbreviation)] = int32(offsetSeconds)
		}
	}
	return zones
}

// readHeader looks for a time zone in the name or the unit of a timestamp column.
func (z *statedZones) readHeader(text string) {
	var location *time.Location
	for _, name := range zoneNamePattern.FindAllString(text, -1) {
		// "Date/Time" is no zone.
		if named, err := series.LoadLocation(name); err == nil {
			location = named
		} else if zoneAreaPattern.MatchString(name) {
			z.headerErr = errors.New("header names an unknown time zone; write an IANA name such as America/New_York")
		}
	}
	abbreviations := abbreviationPattern.FindAllString(text, -1)
	text = strings.ReplaceAll(normalizeField(text), "−", "-")
	switch match := headerOffsetPattern.FindStringSubmatch(text); {
	case location != nil:
	case match != nil && (match[4] != "" || strings.Contains(text, "local")):
		// "(UTC-06:00) Central Time" is the name that Windows gives a local time with daylight saving.
	case match != nil:
		offset := parseClockGroups([]string{"", "", "", "", "", match[1], match[2], match[3]})
		location = time.FixedZone("", int(offset.value.offsetSeconds))
	case headerUTCPattern.MatchString(text) && !slices.ContainsFunc(abbreviations, func(word string) bool {
		return abbreviationOffsetHours[strings.ToLower(word)] != 0
	}):
		location = time.UTC
	default:
		offsets := map[int32]bool{}
		for _, word := range abbreviations {
			word = strings.ToLower(word)
			offsetHours, isKnown := abbreviationOffsetHours[word]
			if !isKnown && word != "gmt" && word != "utc" {
				continue
			}
			offsets[offsetHours] = true
			// In a header, an abbreviation of the stop's own zone stands for its local time in all seasons.
			if _, isOwn := z.ownOffsets[word]; !isOwn && z.ownOffsets != nil {
				location = time.FixedZone("", int(offsetHours*secondsPerHour))
			}
		}
		if location != nil && len(offsets) > 1 {
			z.headerErr = errors.New("header names several time zones; write one IANA name such as America/New_York")
		}
	}
	if location != nil {
		z.header = zoneClock{location: location}
	}
}

// applyAbbreviation makes written an instant if its row names a zone, and records the offset that it states.
func (z *statedZones) applyAbbreviation(written *timestamp) {
	if written.isInstant {
		if len(z.offsets) <= maxStatedOffsets {
			z.offsets[written.offsetSeconds] = true
		}
	} else if offsetHours, isKnown := abbreviationOffsetHours[written.abbreviation]; isKnown && z.ownOffsets != nil {
		// CST is another offset in China than in Chicago.
		written.offsetSeconds, written.isInstant = cmp.Or(z.ownOffsets[written.abbreviation],
			offsetHours*secondsPerHour), true
	}
}
