# K159: a corrected sensor clock shifted the noisy counts

**Found by** a model tester of the clients.

**Symptom.** A file was exported again with its times moved by 9 hours, in the same notation. The last 9 rows got a second noisy count, and all others the count of another row.

**Cause.** An equal written time always selected the recorded count.

**Fix.** Each lookup first aligns the entries of its own notation with the rows. If some clearly fit a shift, the rows get a new *revision* of that notation. The earlier entries are then aligned like those of another notation, and no entry changes. A copy that is not corrected yet keeps the earlier revision.

At first the check needed equal counts. After a change of `aggregation` it missed a correction, and returned to a revision that had been undone, as a second model tester found. It now also compares with the factor that the first week of the file shows.

| Rejected | Why |
| --- | --- |
| Moving the entries | Records are merged by key, so another unit's record would bring them back |
| Deriving the shift at each lookup without a revision | The first entries after the correction are too few to show that the shift has ended |

**Tests.** `TestClockCorrectionsAndAnotherAggregationKeepEachNoisyCountAtItsRows`, `TestCorrectionOfTheSensorClockKeepsEachNoisyCountAtItsRows`, `TestUncorrectedCopySharesTheNoisyCountsOfACorrectedFile`.

**Cost.** Loading the training series of a full year of hourly rows takes about 0.13 s (three calls, busy machine), most of it for this check.

**Shifts of over 26 hours** first looked like a correction of the counts. Each lookup now compares the first and the last week of the entries with the rows at every shift. A shift counts if it fits as closely as a count fits its own row, and far better than every near shift and than a constant. It then becomes three more states of the alignment. So that a wrong decision gives no second noisy count, every hour without a count at the old or the new time of an entry is withheld, and the record keeps that. This costs as many hours as the shift has if the clock was ahead, and twice as many around a change of daylight saving time. The tests are `TestCorrectionOfTheSensorClockByDaysKeepsEachNoisyCountAtItsRows`, `TestSequencesOfLargeClockCorrectionsGiveNoSecondNoisyCount` and `TestCorrectionOfTheCountsIsNoCorrectionOfTheClock`.

A second model tester found corrections that this missed (`TestPartialAndFractionalCorrectionsGiveNoSecondNoisyCount`):

- Rows in the middle of a file. The run of entries that fits its own rows worst is now compared too.
- A shift of hours and minutes, which regroups the rows. Entries that refute their own rows are compared with weighted sums of two hours, up to two weeks away. If that fits much better, no count belongs to an hour any more, so all are withheld and the unit waits for a week of new readings.

A shift does not count if the hours at its target fit their own entries, because corrected counts at a very regular stop also fit another week (`TestCorrectedDaysOfAVeryRegularStopKeepTheirNoisyCounts`). The searches about double the time to load a year.

**Still open** (`TestCorrectionOfTheLastDaysGivesNoSecondNoisyCount`, expected to fail). Entries whose times are now empty were compared with the hours that have no entry. That was undone: a third model tester showed that deleted rows of a regular stop then matched its new hours, which were withheld (`TestDeletedRowsOfARegularStopWithholdNoNewHours`). A shift by hours and minutes is found only if it covers most of the last two weeks, because a false one costs a week of training.

**Limit.** Noisy counts cannot show a shift of only a few rows or of less than an hour: three moved rows equal three removed rows and three new ones (`TestCorrectionOfAFewRowsGivesNoSecondNoisyCount`, expected to fail). Nor can they if no recorded time still has a row, because that file equals a rotated one.
