# K158: passengers of one minute counted once at a quiet stop

**Found by** a model tester of the clients.

**Symptom.** With one row for each passenger, a quarter of the hours were too low, also with `aggregation = "sum"`.

**Cause.** Equal rows were taken for copies unless most hours had some.

**Fix.** If nearly all counts are 1, so that equal repeats are over three times as many as the other counts, equal adjacent rows add up with that setting. Without it, their hours are gaps.

**Test.** `TestRowsOfSinglePassengersInOneMinuteAreNoCopies`. No cost.
