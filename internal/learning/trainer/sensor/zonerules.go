package sensor

import (
	"fmt"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A unit's image may have no zone database.
)

// zoneChanges lists the changes from IANA release 2021a to 2026f and some earlier ones, because Go prefers
// the system's database, and embeds release 2025c. Each line has the first UTC hour with another offset, the POSIX
// TZ rule from then on, and the zones. The lines of a zone ascend. See journal/sensor-timestamps.md.
const zoneChanges = `2019-11-03T03 <-03>3 America/Sao_Paulo Brazil/East
2019-11-03T04 <-04>4 America/Campo_Grande America/Cuiaba
2020-11-01T09 MST7 America/Dawson America/Whitehorse Canada/Yukon
2020-12-26T22 MSK-3 Europe/Volgograd
2021-01-31T21 CAT-2 Africa/Juba
2021-09-25T14 <+13>-13 Pacific/Apia
2021-11-13T14 <+12>-12 Pacific/Fiji
2022-03-27T00 EET-2EEST,M3.5.0/3,M10.5.0/4 Europe/Chisinau Europe/Tiraspol
2022-10-27T22 <+03>-3 Asia/Amman
2022-10-27T21 <+03>-3 Asia/Damascus
2022-10-30T08 CST6 America/Chihuahua
2023-03-08T16 <+08>-8 Antarctica/Casey
2023-03-12T08 CST6CDT,M3.2.0,M11.1.0 America/Ojinaga
2023-03-21T21 <+0330>-3:30 Asia/Tehran Iran
2023-04-02T08 CST6 America/Bahia_Banderas America/Merida America/Mexico_City America/Monterrey Mexico/General
2023-04-02T09 MST7 America/Mazatlan Mexico/BajaSur
2023-04-27T22 EET-2EEST,M4.5.5/0,M10.5.4/24 Africa/Cairo Egypt
2023-12-17T19 <+05>-5 Antarctica/Vostok
2024-02-29T18 <+05>-5 Asia/Almaty Asia/Qostanay
2024-03-31T01 <-02>2<-01>,M3.5.0/-1,M10.5.0/0 America/Godthab America/Nuuk America/Scoresbysund
2025-03-23T03 <-03>3 America/Asuncion
2025-10-24T22 EET-2EEST,M3.4.4/50,M10.4.4/50 Asia/Gaza Asia/Hebron
2026-09-20T01 <+00>0 Africa/Casablanca Africa/El_Aaiun
2026-11-01T05 CDT4 America/Havana Cuba
2026-11-01T07 EST5 America/Rainy_River America/Winnipeg Canada/Central
2026-11-01T08 CST6 America/Edmonton America/Inuvik America/Yellowknife Canada/Mountain
2026-11-01T09 MST7 America/Vancouver Canada/Pacific
2027-04-01T00 CST5CDT,M3.2.0/0,M11.1.0/1 America/Havana Cuba`

type zoneChange struct {
	startTime time.Time
	rule      *time.Location
}

// getZoneChanges returns zoneChanges by the name of the zone.
var getZoneChanges = sync.OnceValue(func() map[string][]zoneChange {
	changes := map[string][]zoneChange{}
	for line := range strings.Lines(zoneChanges) {
		fields := strings.Fields(line)
		startTime, timeErr := time.Parse("2006-01-02T15", fields[0])
		rule, ruleErr := newRuleLocation("", fields[1])
		if timeErr != nil || ruleErr != nil {
			panic("zoneChanges has the invalid line " + line)
		}
		for _, name := range fields[2:] {
			changes[name] = append(changes[name], zoneChange{startTime, rule})
		}
	}
	return changes
})

// newRuleLocation returns a location that always follows a POSIX TZ rule. It is the footer of an
// RFC 8536 file without transitions, whose second header counts one time type and one character.
func newRuleLocation(name, rule string) (*time.Location, error) {
	header := "TZif3" + string(make([]byte, 39))
	return time.LoadLocationFromTZData(name, []byte(header+header[:36]+"\x00\x00\x00\x01\x00\x00\x00\x01"+string(make([]byte, 7))+"\n"+rule+"\n"))
}

// LoadLocation returns the time zone with the IANA name, or nil for an empty name.
func LoadLocation(name string) (location *time.Location, err error) {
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
	lookUpOffset := func(utcTime time.Time, rules *time.Location) int32 {
		_, offsetSeconds := utcTime.In(rules).Zone()
		return int32(offsetSeconds)
	}
	utcTime, rules := time.Unix(instant, 0), location
	for _, change := range getZoneChanges()[location.String()] {
		if utcTime.Before(change.startTime) {
			break
		}
		// A database that has the change may also have later ones, so it takes precedence.
		rules = location
		if lookUpOffset(change.startTime, location) != lookUpOffset(change.startTime, change.rule) {
			rules = change.rule
		}
	}
	return lookUpOffset(utcTime, rules)
}
