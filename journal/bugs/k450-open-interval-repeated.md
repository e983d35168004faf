# K450: an export that repeated the last, open interval added its count twice

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** Each appended export started with the final count of the interval with which the previous one had ended. Both were added.

**Cause.** No other timestamp lies between the two rows, so the second counted as another trip.

**Fix.** If each such repeat of a file is the first below a repeated header, and none has a lower count, its hour is a gap. The file is refused if those are most hours. `aggregation = "sum"` adds them up.

At first the repeat replaced its row. A second model tester showed that an export may also start with the rest of the interval, whose first part was then lost. If the rest is never the smaller part, the two kinds have the same rows.

**Tests.** `TestExportThatRepeatsTheOpenIntervalGivesNoWrongCount`, `TestExportsThatDivideAnIntervalAddUp`, `TestHeaderOfAPageBetweenTwoTripsKeepsBoth`.

**Cost.** Those hours are gaps, not their counts. Exports that divide an interval near its start need the setting.

**Still open** without repeated headers (`TestOpenIntervalThatRecursWithoutAHeaderIsNoFurtherTrip`, expected to fail). The same rule was tried there. It repaired 42 of 60 such files, but 10 of 120 undamaged files of trips lost hours, because a fuller second bus gives the same rows.

One lower repeat, or one line that a logger wrote twice, made all repeats add up again, as a third model tester found. A tenth of the repeats, and one from four, may now be such exceptions (`TestOneLowerFinalCountDoesNotMakeRepeatedOpenIntervalsAddUp`). Among them an equal repeat is a gap too, because a rest can equal the first part (`TestRestThatEqualsTheFirstPartOfItsIntervalGivesNoWrongCount`).

Of 1,500 generated files of final counts, rests and trips, 329 have fewer wrong hours and none has more. 66 have more gaps, and 21 hourly exports of rests are refused until `aggregation` is set. With more exceptions, the repeats still add up.
