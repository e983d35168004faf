# K152: a late outcome replaced a newer reported failure

**Found by** a model tester of the unit, by reading; the test below reproduced it.

**Symptom.** A unit learned the outcome of an earlier round after a later one had failed, for example on a stale sensor. It then reported the earlier round with the cause `link`, or counted itself as healthy.

**Cause.** The reporter took outcomes in the order of their arrival.

**Fix.** It ignores the outcome of a round before the latest one that it has recorded.

**Test.** `TestLateOutcomeKeepsANewerFailure`. No cost.
