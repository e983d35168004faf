# M6: the repeated daylight saving hour was summed

**Found by** a model tester of the connectors.

**Symptom.** With a record number in the file, or with `hour_ending` 02:00 twice, one hour held both counts and the other was a gap.

**Cause.** The second occurrence was recognized only by a row with equal other columns. An end label was resolved before it was moved into its interval.

**Fix.** In an hourly file with a constant number of rows, one row more starts the second occurrence. End labels are resolved at the time in which they count, and a second 01:00 stands for the first 02:00. A repeated hour that still has the rows of both is a gap.

**Test.** `TestRepeatedHourIsSeparatedInEveryLayout`: three kinds of labels, two intervals, one or two doors, record numbers and both row orders.

**Cost.** None.
