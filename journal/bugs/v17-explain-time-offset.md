# V17: unit explain ignored the time offset

**Found by** a model tester of the unit.

**Symptom.** After a `time-offset` proposal, the cutoff was printed two days in the future.

**Cause.** It printed the ledger's time.

**Fix.** It subtracts the offset of the cutoff block's state.

**Test.** `TestExplanationGivesTheWallTimeOfTheCutoff`.

**Cost.** One more request on a network that has an offset.
