# W10: wrong local hours with outdated zone rules, and unhandled layouts

**Found by** model developers of the reader, as recorded limits.

**Zones.** [Go cannot prefer its embedded database](../sensor-timestamps.md#time-zone-rules), so the binary corrects an outdated one from a list of changes. That list lacked Casey, Vostok and nearly everything before 2021. It now has the latest rule of every zone that has changed since 2011, which precedes the oldest kernel that Go supports. The added lines were generated from release 2026c. One instant did not show that a database is outdated, because Istanbul's old rule agrees with the new one in summer. The check now probes 18 months, also beside each change of the clock.

Compared hour by hour with 2026c from 2026 to 2028, these zones differed:

| System's database | Before | Now |
| --- | --- | --- |
| 2016c | 25 | Casablanca and El Aaiun, until their last rule starts in September 2026 |
| 2018i | 2 | None |
| 2020a | 1 | None |

**No fix is possible** for a change that is decided after both the binary and the database were built: no input of the program states it. An update of either repairs the hours, and [does not move the noise record](n2-zone-rules.md).

**Tests.** `TestZoneChangesCoverAntarcticaAndTheYearsBefore2021`, `TestZoneChangesCoverDatabasesSince2011`, which includes the former expected failure, and `TestDatabaseThatHasAListedChangeTakesPrecedence`.

**Layouts.** Files with a column per hour, or a row per passenger without a count, are not among the accepted forms, and give no wrong count. `TestFilesWithoutACountForEachTimeAreRefused` shows their refusal.
