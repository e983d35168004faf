# K156: sums without a door, or with late rows, counted as complete

**Found by** a model tester of the clients.

**Symptom.** A day on which one of two doors wrote no rows had half its counts. Missing rows were not seen if the others were 0 to 4 minutes late.

**Cause.** Only the times of an hour were counted, and an interval allowed one minute of jitter.

**Fix.** If nearly all rows of five days fall into the same five minutes of each step, they are moved to its start before the interval is sought. An hour with fewer rows than that hour has on two days within a week is a gap, if the file writes its zeros and has a nearly constant number of rows. Rows that are missing a week before or after too belong to a schedule.

**Tests.** `TestSumOfLateRowsThatLacksAnIntervalIsAGap`, `TestSumThatLacksTheRowsOfADoorIsAGap`, `TestRoutesThatDoNotAlwaysRunGiveCompleteSums`.

**Cost.** A door or route that ends for good gives gaps until the file is a week longer, so a unit is stale for four days. So do routes that pause on a holiday, for that day.
