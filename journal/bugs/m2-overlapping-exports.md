# M2: five corrected rows doubled overlapping exports

**Found by** a model tester of the connectors.

**Symptom.** In appended daily exports of 48 hours, five corrections made 474 of 499 other hours twice as large.

**Cause.** Rows that differ only in the count, in more than 0.6% of the hours, made the whole file "rows per trip", in which copies add up. Below that, a correction was added to its original.

**Fix.** Repeats within a run of one timestamp (trips, retries) are told from repeats after other timestamps (exports, unlabelled routes), and each kind is decided by its own ratio of equal to different counts. With twice as many equal ones, they are copies, and an appended correction replaces its row. With twice as many different ones, in most hours, they add up. In between, the hours are gaps, and the file is refused if they are most of it. So a threshold separates a reading from a refusal, and not two readings.

**Test.** `TestOverlappingExportsCountOnceWithTheirCorrections`, `TestTripsAddUpInAnyRowOrder`, `TestRepeatsThatMayBeCopiesOrTripsAreRefused`.

**Cost.** In a file that is sorted by an unlabelled route, the hours of a route that runs in under half of them are now reported gaps.
