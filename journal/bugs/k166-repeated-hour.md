# K166: a retried row moved the rows of the repeated hour

**Found by** a model tester of the clients, as a lead from generated files; the test below reproduced it.

**Symptom.** When the clock was set back, a row that the logger wrote twice, or a file without an order, gave one or two wrong hours.

**Cause.** A recurring time marks the start of the second occurrence, and nothing checked the result.

**Fix.** Both occurrences are gaps if the file has no order, or if the hours around them all have one number of rows and they do not.

The same generator showed that a row at 01:59:58 was rounded to 02:00 although the clock then shows 01:00 or 03:00. Rounding now follows the clock.

**Tests.** `TestRetriedOrShuffledRowsOfARepeatedHourGiveNoWrongCount`, `TestRowThatIsRoundedToAClockChangeKeepsItsHour`.

**Cost.** Two gaps a year in such a file.

**Irregular rows** have no usual number, so a retry still started the second occurrence. Both are now gaps if the second begins with a copy of the last rows of the first, unless the hours around them have the same times. `TestRetriedRowAmongIrregularRowsOfARepeatedHourCountsOnce` retries each run of rows.
