# K81: a retention ignored a shorter period that full stores did not serve

**Found by** a model tester of the fixes of D1 and H10, whose combination caused it.

**Symptom.** With all stores full, the period fell from 20 s to 2 s. A retention of 2min then deleted updates after 12 s.

**Cause.** The command took its sequence number from the blocks that the stores could not store, but the period from the last one that they serve.

**Fix.** A full store also reports the period, and the commands use the shortest that three depots report.

**Test.** `TestRetentionCountsAShorterPeriodThatFullStoresDoNotServe`. **Cost.** None.
