# K636: a unit at another stop trained on the previous stop's counts

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** After `stop` was corrected, or a device was reused with another stop's file, the trainer got the first stop's noisy counts for every recorded hour.

**Cause.** A record identifies hours by their written times, and named no stop.

**Tried and undone.** Each record held a checksum of the stop that all rows name, and was discarded if a file named another one with other readings. A model tester showed that a stop which is renamed and recounted at once looks the same, and that all of its hours then got a second noisy count. A floor in the device's record prevented that only until the path changed or another unit read a copy. The bug itself discloses nothing, so the rule was removed.

**Tests.** `TestUnitAtAnotherStopGetsNoCountOfThePreviousOne` is expected to fail. `TestRenamedOrRecountedStopKeepsItsNoisyCounts` and `TestStopGetsItsNoisyCountsBackAfterTheFileOfAnotherOne` hold what a fix must keep.
