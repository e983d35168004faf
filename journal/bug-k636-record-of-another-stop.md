# K636: a unit at another stop trained on the previous stop's counts

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** After `stop` was corrected, or a device was reused with another stop's file, the trainer got the first stop's noisy counts for every recorded hour.

**Cause.** A record identifies hours by their written times, and named no stop.

**Fix.** A record now holds a checksum of the stop that all rows name. If a file names another one, and the device has no record of the first with the same readings, the unit discards its record, and the device keeps one in case that stop returns. The unit then waits for a week, as a new one does. A stop that is only renamed or only recounted keeps its values.

**Tests.** `TestStopGetsItsNoisyCountsBackAfterTheFileOfAnotherOne`, `TestUnitAtAnotherStopGetsNoCountOfThePreviousOne`, `TestRenamedOrRecountedStopKeepsItsNoisyCounts`.

**Cost.** A stop that is renamed and recounted at once, or renamed while its record is copied to another device, waits for a week.

**Still open.** Without a stop column, another stop's file equals a recount, which must keep its values (`TestUnitAtAnotherStopWithoutANameGetsNoCountOfThePreviousOne`, expected to fail).
