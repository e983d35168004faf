# K154: files that omit their zeros lost up to 59% of their hours

**Found by** a model tester of the clients. [The fix for irregular files](k73-irregular-files.md) had introduced it.

**Symptom.** Complete hours became gaps in a file of several doors, and in a file of one door with counts of about 3 all day.

**Cause.** Chao's estimator gives the missing *rows*, but was compared with the missing *intervals*, which need all doors to be empty. And it could only refute omitted zeros: accepting them needed many ones or lower counts, which a flat profile lacks.

**Fix.** It is compared with the missing rows of all doors, and agreement within half as many again shows omitted zeros, if the other intervals of those hours have a mean of at most 8. At first that mean was taken over rows, so a lost interval of eight doors counted as empty, as a second model tester found.

**Tests.** `TestOmittedZerosOfAnyDoorsAndProfileAreEmptyIntervals`, `TestLostIntervalOfManyDoorsThatOmitZerosIsAGap`. No cost.
