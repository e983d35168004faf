package series

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A unit's image may have no zone database.
)

// zoneChanges lists the latest change of each zone from 2011 to IANA release 2026f, because Go prefers the
// system's database, and embeds release 2025c. Each line has a UTC hour, the POSIX TZ rule from then on, and the
// zones. The lines of a zone ascend. See journal/sensor-timestamps.md.
const zoneChanges = `2011-03-13T06 AST4ADT,M3.2.0,M11.1.0 America/Goose_Bay
2011-03-13T06 NST3:30NDT,M3.2.0,M11.1.0 America/St_Johns Canada/Newfoundland
2011-03-26T15 <+12>-12 Asia/Anadyr Asia/Kamchatka
2011-03-26T20 <+07>-7 Asia/Novokuznetsk
2011-03-26T23 <+04>-4 Europe/Samara
2011-03-27T00 <+03>-3 Europe/Minsk
2011-04-02T16 AEST-10AEDT,M10.1.0,M4.1.0/3 Antarctica/Macquarie
2011-10-29T22 <+04>-4 Asia/Yerevan
2011-12-30T11 <+13>-13 Pacific/Fakaofo
2012-02-21T20 <+07>-7 Antarctica/Davis
2012-02-26T02 <-03>3 America/Bahia
2012-10-27T23 IST-2IDT,M3.4.4/26,M10.5.0 Asia/Jerusalem Asia/Tel_Aviv Israel
2013-02-17T02 <-03>3 America/Araguaina
2013-03-29T00 EET-2 Africa/Tripoli Libya
2013-11-10T04 <-05>5 America/Eirunepe America/Porto_Acre America/Rio_Branco Brazil/Acre
2014-10-25T14 <+11>-11 Asia/Srednekolymsk
2014-10-25T15 <+10>-10 Asia/Ust-Nera Asia/Vladivostok
2014-10-25T16 <+09>-9 Asia/Khandyga Asia/Yakutsk
2014-10-25T17 <+08>-8 Asia/Irkutsk
2014-10-25T18 <+07>-7 Asia/Krasnoyarsk
2014-10-25T19 <+06>-6 Asia/Omsk
2014-10-25T20 <+05>-5 Asia/Yekaterinburg
2014-10-25T22 MSK-3 Europe/Kirov Europe/Moscow Europe/Simferopol W-SU
2014-10-25T23 EET-2 Europe/Kaliningrad
2014-12-27T16 <+11>-11 Pacific/Bougainville
2015-02-01T08 EST5 America/Cancun
2015-03-08T04 <-03>3 America/Montevideo
2015-03-08T10 MST7 America/Fort_Nelson
2015-10-25T00 <+04>-4 Asia/Baku
2016-03-26T16 <+11>-11 Asia/Sakhalin
2016-03-26T18 <+09>-9 Asia/Chita
2016-03-26T20 <+07>-7 Asia/Barnaul
2016-03-26T23 <+04>-4 Europe/Astrakhan Europe/Ulyanovsk
2016-03-27T01 <+03>-3 Asia/Istanbul Europe/Istanbul Turkey
2016-04-23T16 <+11>-11 Asia/Magadan
2016-05-01T07 <-04>4 America/Caracas
2016-05-28T20 <+07>-7 Asia/Tomsk
2016-07-23T20 <+07>-7 Asia/Novosibirsk
2016-08-14T04 <-03>3 America/Punta_Arenas Antarctica/Palmer
2016-09-23T15 <+08>-8 Asia/Choibalsan Asia/Ulaanbaatar Asia/Ulan_Bator
2016-09-23T16 <+07>-7 Asia/Hovd
2016-11-06T06 EST5EDT,M3.2.0,M11.1.0 America/Port-au-Prince
2016-12-03T23 <+04>-4 Europe/Saratov
2017-01-14T13 <+13>-13 Pacific/Tongatapu
2017-03-26T01 EET-2EEST,M3.5.0/3,M10.5.0/4 Asia/Famagusta
2017-09-03T01 CAT-2 Africa/Windhoek
2017-10-31T21 CAT-2 Africa/Khartoum
2018-03-11T07 EST5EDT,M3.2.0,M11.1.0 America/Grand_Turk
2018-05-04T15 KST-9 Asia/Pyongyang
2018-12-20T18 <+05>-5 Asia/Qyzylorda
2019-01-01T01 GMT0 Africa/Sao_Tome
2019-01-20T10 AKST9AKDT,M3.2.0,M11.1.0 America/Metlakatla
2019-04-06T15 <+11>-11<+12>,M10.1.0,M4.1.0/3 Pacific/Norfolk
2019-11-03T03 <-03>3 America/Sao_Paulo Brazil/East
2019-11-03T04 <-04>4 America/Campo_Grande America/Cuiaba
2020-11-01T09 MST7 America/Dawson America/Whitehorse Canada/Yukon
2020-12-26T22 MSK-3 Europe/Volgograd
2021-01-31T21 CAT-2 Africa/Juba
2021-09-25T14 <+13>-13 Pacific/Apia
2021-11-13T14 <+12>-12 Pacific/Fiji
2022-03-27T00 EET-2EEST,M3.5.0/3,M10.5.0/4 Europe/Chisinau Europe/Tiraspol
2022-09-11T04 <-04>4<-03>,M9.1.6/24,M4.1.6/24 America/Santiago Chile/Continental
2022-09-11T04 <-06>6<-05>,M9.1.6/22,M4.1.6/22 Chile/EasterIsland Pacific/Easter
2022-10-27T21 <+03>-3 Asia/Damascus
2022-10-27T22 <+03>-3 Asia/Amman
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
	// probes holds times at which a database that has the change agrees with rule.
	probes []time.Time
}

// listProbes returns startTime, and the times beside each change of the clock and in each quarter of the next 18 months,
// up to lastProbeYear. An outdated database can agree with rule in one season, or change the clock on other dates.
func listProbes(startTime time.Time, rule *time.Location) []time.Time {
	const lastProbeYear = 2025
	probes := []time.Time{startTime}
	for probe := startTime; probe.Before(startTime.AddDate(1, 6, 0)); {
		next := probe.AddDate(0, 3, 0)
		if _, end := probe.In(rule).ZoneBounds(); end.After(probe) && end.Before(next) {
			next = end
		}
		if probe = next; probe.Year() > lastProbeYear {
			break
		}
		probes = append(probes, probe.Add(-time.Second), probe)
	}
	return probes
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
			changes[name] = append(changes[name], zoneChange{startTime, rule, listProbes(startTime, rule)})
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

// GetOffset returns the offset of location in seconds at the Unix time instant.
func GetOffset(location *time.Location, instant int64) int32 {
	lookUpOffset := func(utcTime time.Time, rules *time.Location) int32 {
		_, offsetSeconds := utcTime.In(rules).Zone()
		return int32(offsetSeconds)
	}
	utcTime := time.Unix(instant, 0)
	offsetSeconds := lookUpOffset(utcTime, location)
	for _, change := range slices.Backward(getZoneChanges()[location.String()]) {
		if utcTime.Before(change.startTime) {
			continue
		}
		// A database that has the change may also have later ones, so it takes precedence.
		isOutdated := func(probe time.Time) bool { return lookUpOffset(probe, location) != lookUpOffset(probe, change.rule) }
		if isOutdated(utcTime) && slices.ContainsFunc(change.probes, isOutdated) {
			return lookUpOffset(utcTime, change.rule)
		}
		break
	}
	return offsetSeconds
}
