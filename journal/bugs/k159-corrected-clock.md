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
- Rows that move past all later ones, unless they fill eight hours and keep their sums, equal deleted rows beside new hours (`TestRowsThatMovePastAllOthersGetNoSecondNoisyCount`). Withholding those was the undone search above. A correction of a clock keeps the order. A few rows that also change their counts are no longer the same sequence (`TestRowsThatMoveAndChangeTheirCountsGetNoSecondNoisyCount`); the first, wider rule covered them. No snapshot is comparable after a change of the path, notation or device, or before the first training with this release.
- Late or revised counts can still fit a shift at a training whose file was not only edited in place, as after a deletion, a backfill of whole hours or a recount of every day. At a busy stop that withholds 26 hours or more, and rarely all recorded hours (`TestLateRowsBesideDeletedOnesWithholdNoNewHours`). Those edits are also what the edge of a true move looks like.

## False shifts after late or revised rows

A model tester found that counts which were recorded before half of their rows had arrived can fit another day of a busy stop. The new revision withheld 26 hours or more, which release 0.3.0 did not. Tripled counts and a later shift by two minutes turned up to 180 recorded hours into gaps.

The snapshot now also holds the revision of its training and the size of the record. That revision stays without a search for shifts if all of these hold (`hasUnmovedRows`):

| Condition | What it leaves to the search |
| --- | --- |
| The record has no further entries | Those of a copy or of a replaced unit, whose clock may differ |
| The snapshot has the rows of all entries but three | Rows that were removed or zeroed, and return at other times |
| A day is unchanged, and under half of a mean hour's rows or passengers have left or have filled empty hours | The edges of a move |
| Four in five changed totals go in one direction | A move whose edges were filled again |
| The changed totals do not recur at one distance | A move of quiet days, whose hours get busier ones |

In place of the last three, the same sequence of rows may have moved by under half an hour.

The tests are `TestLateRowsOfTheLastDayWithholdNoNewHours` and `TestRevisedCountsAndAShiftOfMinutesKeepTheRecordedHours`, which had been expected failures, and the others in `unmovedrows_test.go`.

| Generated sequences of six trainings with up to ten edits, before and after | Result |
| --- | --- |
| 538 with late, revised, deleted or rotated rows | Withheld hours in 34 before and in 16 after, more of them in 2. No second noisy count. |
| 910 that also move rows, with revisions and refills in the same rewrite | More second counts in 10. In each, an earlier false shift had happened to withhold those hours, or to start a revision. |
| The decisions of 1,800 sequences | The rule changed 86. Only two were at a training with a move, both of five hours onto recorded ones. |

**Cost.** A move that the search missed at its own training is no longer found by chance at a later one; 21 of those 86 decisions followed a move. A move that in one rewrite also changes its counts, and refills all of its former hours with only higher or only lower counts, equals a revision beside new hours, and gets second counts.
