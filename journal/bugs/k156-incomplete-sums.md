# K156: sums without a door, or with late rows, counted as complete

**Found by** a model tester of the clients.

**Symptom.** A day on which one of two doors wrote no rows had half its counts. Missing rows were not seen if the others were 0 to 4 minutes late.

**Cause.** Only the times of an hour were counted, and an interval allowed one minute of jitter.

**Fix.** If nearly all rows of five days fall into the same five minutes of each step, they are moved to its start before the interval is sought. An hour with fewer rows than most days before and after it is a gap, if the file writes its zeros and most hours have the rows of the day before. Rows that are missing in each week belong to a schedule.

**Regressions of the first fix**, which a second model tester found. It compared with any two days within a week, so a door that was added, removed or temporary turned up to a week into gaps, and an outage of two weeks counted as a schedule. One zero in a file that omits them enabled the check. An outage now needs more rows on both sides and may last 21 days, and zeros count only in hours with all doors.

**Tests.** `TestSumOfLateRowsThatLacksAnIntervalIsAGap`, `TestSumThatLacksTheRowsOfADoorIsAGap`, `TestRoutesThatDoNotAlwaysRunGiveCompleteSums`, `TestFewZerosInAFileThatOmitsThemShowNoMissingDoor`.

**Cost.** Files that are equal for two causes get one result:

- At an end of the file, a broken door equals one that was removed. Up to two days are gaps, and from the third the sums count, so that no unit becomes stale. A route that pauses on a holiday gives gaps.
- Rows per bus with delays of up to 4 minutes, of which some do not stop, equal a logger that loses rows. [Such a file is refused](k290-trips-or-intervals.md).
