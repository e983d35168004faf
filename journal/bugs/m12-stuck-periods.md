# M12: `predict` and `evaluate` used stuck readings

**Found by** a model tester of the connectors.

**Symptom.** After three days stuck at 255, `predict` gave 13.88 and the stop 6.39.

**Cause.** Only the sources of trainers removed stuck periods.

**Fix.** `predict`, `evaluate`, `simulate` and `calibrate` remove them after reading, with a warning.

**Test.** `TestPredictAndEvaluateIgnoreAStuckPeriod`.

**Cost.** None.
