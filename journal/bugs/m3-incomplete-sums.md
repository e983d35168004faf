# M3: incomplete sums counted as complete

**Found by** a model tester of the connectors.

**Symptom.** Hours that lacked intervals were read as too low if over a tenth of the hours were damaged, or if the rows were not at minute 0. So were hours in which one door had `NA` or a torn row.

**Cause.** The interval was recognized by 90% complete hours from minute 0. Gap markers and torn rows did not mark their hour.

**Fix.** The interval follows from the distances between rows over five days, which missing rows leave at its multiples. A row without a count makes its sum a gap unless a later export supplies it. A line without a usable time does that to the hours around it, unless they have the usual number of rows. A file without any zero whose incomplete hours have many ones omits its empty intervals, and keeps its sums.

**Test.** `TestSumThatLacksAnIntervalIsAGapAtAnyDamageRate`, `TestSumThatLacksADoorIsAGap`, `TestSumsOfIrregularRowsAreComplete`.

**Cost.** Timetables and busy files without zeros [lost complete hours at first](k73-irregular-files.md). A torn time in a shuffled file still cannot be traced to its hour.
