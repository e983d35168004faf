# K162: `evaluate` scored a sensor that was stuck at the end of its file

**Found by** a model tester of the clients.

**Symptom.** 400 stuck hours were scored, and made the model look no better than the previous hour. One more reading removed them.

**Cause.** The commands shared the unit's rule, which only counts the final run, because a unit then has no data.

**Fix.** `evaluate`, `simulate` and `calibrate` cut that run off, also a week of zeros after other counts, and leave out a stop that has nothing else. At first `simulate` refused such a fleet, as a second model tester found. `predict` still warns, and predicts from it.

**Test.** `TestEvaluateIgnoresAStuckPeriodAtTheEndOfAFile`. No cost.
