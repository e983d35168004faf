# K301: sums were low if most hours lacked a row of some door

**Found by** the model that compared releases on generated files. Release 0.3.0 has it too.

**Symptom.** With eight doors, of which 2% of the rows were lost, half of the hours were too low.

**Cause.** A missing door was sought only if most hours have as many rows as on the day before.

**Fix.** Otherwise, if a file writes its zeros, its doors share their times, and it has at least 95% of the rows of its fullest hours, every other hour is a gap.

**Test.** `TestLostRowsOfManyDoorsGiveGaps`.

**Cost.** Such a file keeps few hours. If more than a twentieth of the rows are lost in most hours, it equals a file of routes that do not always run, and is summed: `TestManyLostRowsOfManyDoorsGiveGaps` is expected to fail. Gaps for those would remove nearly all hours of the files that `TestRoutesThatDoNotAlwaysRunGiveCompleteSums` requires.

**An attempt that failed.** The limit of a twentieth was dropped for a file with a column named `door` and none of routes, whose doors have equally many rows and a mean count of 8 or more. Of 60 generated files with lost rows, 10 improved, and a third of the wrong hours became gaps. But 17 of 420 undamaged files lost up to all of their hours: doors on alternating sides, and doors that omit the intervals in which no vehicle used them. Those can have the same rows as a damaged file, so no rule reads both correctly, and this one was not kept.
