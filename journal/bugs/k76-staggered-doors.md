# K76: missing intervals were not seen if two doors write a minute apart

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** Hours with half of their rows counted as complete.

**Cause.** Each minute with a row counted as an interval.

**Fix.** Consecutive minutes count as one interval of ten minutes or more.

**Test.** `TestSumOfStaggeredDoorsThatLacksAnIntervalIsAGap`.

**Cost.** None.
