# K75: retried rows were added with `aggregation = sum`

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** With 8% of five-minute rows written twice, 327 of 504 hours were too high.

**Cause.** "Most hours repeat a row" counted hours, however many rows each had, and the setting then meant trips.

**Fix.** Repeats are copies if hardly any has another count, they are under half of the rows, and most counts are not 1.

**Test.** `TestRetriedRowsCountOnceWithAnyAggregationSetting`.

**Cost.** None.
