# K290: rows per bus were read as the intervals of a logger

**Found by** a model tester of the fixes [to late end labels](k155-late-end-labels.md) and [to incomplete sums](k156-incomplete-sums.md), which caused it. Release 0.3.0 read these files correctly.

**Symptom.** Exact end labels of routes that leave in the first minutes of a common interval moved into the previous hour. Buses on a regular headway, of which a tenth did not stop, turned a third of the hours into gaps.

**Cause.** The same bytes can come from a logger that writes late or loses rows, which 0.3.0 misread. Undoing the fixes would only exchange the victims.

**Fix.** The setting `row_type` states what a row counts. Without it, a file is refused if over a tenth of its hours depend on the answer and something suggests trips: a column of routes or vehicles, the uneven times of a timetable, or missing rows among varying delays without an interval label. A column of trips still decides without the setting.

A second model tester found that the setting did not overrule the signs of a timetable, and that only eleven exact names counted as routes. `interval` now accepts recurring delays and finds late rows at 5 minutes, and more names count (`TestRowTypeIntervalOverrulesTheSignsOfTrips`, `TestWordsOfAColumnSuggestRoutes`).

A third model tester showed that wider rules misread exact labels of 1 to 4 minutes and took `bus_voltage` for a route, so they were undone. With `interval`, end labels of 5 or 6 minutes that omit zeros now count as late if their seconds show delays that no shorter interval may have, and under 1% of them contradict that interval (`TestVaryingDelaysOfShortIntervalsThatOmitZerosKeepTheHours`). In 200 generated files with long intervals, wrong hours fell from 607 to 105; 400 with intervals of 20 s to 4 minutes read as before. Without the setting, such labels can be the exact times of trips, and still count as exact (`TestVaryingDelaysOfShortIntervalsKeepTheHoursWithoutARowType`, expected to fail). So do labels without seconds, which equal those of 1-minute intervals.

Evenly spaced end labels without a column of routes stay late labels: their header calls them the ends of intervals. Rows exactly on a grid without such a column stay a logger's, so a missing one gives a gap and no wrong count.

**Tests.** `TestRoutesThatResembleLateDoorsKeepTheHours`, `TestDelayedBusesThatSometimesPassGiveCompleteSums`, `TestRowTypeIntervalAcceptsALoggerThatResemblesTrips`.

**Cost.** One more setting, which those files need before a unit trains on them.
