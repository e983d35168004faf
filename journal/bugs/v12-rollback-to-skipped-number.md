# V12: after a rollback to a skipped number, counted updates were called discarded

**Found** by two model testers, of client histories and of units. A rollback in round 4 was undone by a rollback to the skipped number 5. `unit explain` and the explorer still called the rounds up to 4 discarded.

**Cause.** The search for the model's ancestors assumed that every number after a rollback has the restored model. A skipped number has that of the round before it.

**Fix.** The client and the explorer replace a skipped target of a rollback or return by the round before its range.

**Test.** `TestUpdateCountsAfterARollbackToASkippedNumber` and `TestRollbackToASkippedNumberRestoresItsRounds`.

**Cost.** None.
