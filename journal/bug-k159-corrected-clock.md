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

A search for entries whose times are now empty among the hours without an entry was undone: a third model tester showed that deleted rows of a regular stop then matched its new hours, which were withheld (`TestDeletedRowsOfARegularStopWithholdNoNewHours`).

## Moves that the noisy counts cannot show

A few moved rows, the last days, and most shifts by hours and minutes still got a second noisy count. The device now also keeps, in `rows.bin`, the exact number and sum of the rows of each written hour at the last training. If the file has the same sequence of rows in other hours, as far as those sums show, every changed hour without a noisy count is withheld. Unless the last four hours with passengers are unchanged, so are the next hours, until they have as many rows as are missing. If a day of rows has moved by an hour or more, and the entries refute their own hours, the file also gets a new revision.

At first any hour with fewer rows counted as a move. A model tester showed that a file whose older rows are regularly merged then lost most new hours, and that late taps beside one voided tap started a revision. Another showed that removed old taps beside late ones withheld a day, because any sequence of taps has the same sums. Rows that are missing before a day of unchanged hours now count as deleted (`TestRemovedOldTapsBesideLateOnesWithholdNoHours`).

The tests are `TestCorrectionOfAFewRowsGivesNoSecondNoisyCount` and `TestCorrectionOfTheLastDaysGivesNoSecondNoisyCount`, which had been expected failures, `TestRowsThatMoveToHoursWithoutANoisyCountGetNoSecondOne`, `TestShiftOfAWholeFileByHoursAndMinutesGivesNoSecondNoisyCount` and `TestEditsThatMoveNoRowsWithholdNoHours`.

| Generated sequences, before and after | Result |
| --- | --- |
| 300 corrections of the last 1 to 400 hours, by 15 minutes to 400 hours in both directions | Second noisy counts in 188 before, and in none after. Nine of the others withhold one to three more hours. |
| 200 with appended or backfilled rows, rotation, revised counts, another notation, merged or deleted old rows | No difference |
| 40 with a late or deleted row among the last four hours | A row that is deleted after its hour was recorded withholds the next hour, because a shift by one interval looks the same. |

**Cost.** That hour, and two more files of up to 160 KB per sensor file.

**Still open**, each with a test that is expected to fail:

- In 52 of those corrections, rows at the former times of moved rows got their noisy counts, as after any rewrite. That discloses nothing new, but training uses a count of another hour (`TestRowsAtTheFormerTimesOfMovedRowsGetNoOtherRowsCount`). Entries never change, because the records of several units are merged by key, and a new revision needs about a day of counts to find the shift.
- Rows that move past all later ones equal deleted rows beside new hours (`TestRowsThatMovePastAllOthersGetNoSecondNoisyCount`). Withholding those was the undone search above. A correction of a clock keeps the order. A few rows that also change their counts are no longer the same sequence (`TestRowsThatMoveAndChangeTheirCountsGetNoSecondNoisyCount`); the first, wider rule covered them. No snapshot is comparable after a change of the path, notation or device, or before the first training with this release.
- Counts that were recorded before half of their rows had arrived can fit a shift, at a busy stop with a steep profile. The new revision then withholds 26 hours or more (`TestLateRowsOfTheLastDayWithholdNoNewHours`). A model tester found that; release 0.3.0 has no revisions. The snapshot could rule out that shift, but not one in the merged entries of a copy, so it was not tried.
  The same tester saw 100 to 180 recorded hours become gaps in 1 to 3 of 20 busy stops, after two days' counts were tripled and all times then moved by two minutes. That is presumably such a false shift too, and was not traced (`TestRevisedCountsAndAShiftOfMinutesKeepTheRecordedHours`).
