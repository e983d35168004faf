# K450: an export that repeated the last, open interval added its count twice

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** Each appended export started with the final count of the interval with which the previous one had ended. Both were added.

**Cause.** No other timestamp lies between the two rows, so the second counted as another trip.

**Fix.** If each such repeat of a file is the first below a repeated header, it replaces its row. Of 800 generated files with exports, trips, retries and page headers, 195 improved and none got worse.

**Tests.** `TestExportThatRepeatsTheOpenIntervalReplacesItsCount`, `TestHeaderOfAPageBetweenTwoTripsKeepsBoth`. No cost.

**Still open** without repeated headers (`TestOpenIntervalThatRecursWithoutAHeaderIsNoFurtherTrip`, expected to fail). A rule that gave gaps if all repeats rise was tried. It repaired 42 of 60 such files, but 10 of 120 undamaged files of trips lost hours, because a fuller second bus gives the same rows.
