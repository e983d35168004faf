# W10: wrong local hours with outdated zone rules, and unhandled layouts

**Found by** model developers of the reader, as recorded limits. **Partly open.**

**Zones.** The binary corrects an outdated zone database from a list of changes, which lacked Casey, Vostok and everything before 2021. It now has those two, and Brazil, Yukon, Volgograd and Juba. `TestZoneChangesCoverAntarcticaAndTheYearsBefore2021` shows it with simulated old rules.

A change that neither the system nor the list has still gives wrong local hours for timestamps in UTC. No program knows later changes, and for earlier ones [Go cannot prefer its embedded database](sensor-timestamps.md#time-zone-rules). An update of the database repairs it, and [no longer moves the noise record](bug-n2-zone-rules.md). `TestZoneChangeThatTheBinaryDoesNotListApplies` is expected to fail.

**Layouts.** Files with a column per hour, or a row per passenger without a count, are not among the accepted forms, and give no wrong count. `TestFilesWithoutACountForEachTimeAreRefused` shows their refusal.
