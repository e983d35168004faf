# K636: a unit at another stop trained on the previous stop's counts

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** After `stop` was corrected, or a device was reused with another stop's file, the trainer got the first stop's noisy counts for every recorded hour.

**Cause.** A record identifies hours by their written times, and named no stop.

**Fix.** A record now holds a checksum of the stop that all rows name. If a file names another one, and the device has no record of the first with the same readings, the unit discards its record, and the device keeps one in case that stop returns. No unit of the device then draws a count for the hours that the record covered, even with `train_on_earlier_readings`. A stop that is only renamed or only recounted keeps its values.

A model tester showed that the first version gave every hour a second count if a stop was renamed and recounted at once, or if its file returned after a wrong one.

**Tests.** `TestStopThatIsRenamedAndRecountedGetsNoSecondNoisyCount`, `TestStopGetsItsNoisyCountsBackAfterTheFileOfAnotherOne`, `TestUnitAtAnotherStopGetsNoCountOfThePreviousOne`, `TestRenamedOrRecountedStopKeepsItsNoisyCounts`.

**Cost.** A stop that is renamed and recounted at once, or renamed while its record is copied to another device, waits for a week. So does a unit whose `stop` is corrected.

**Still open.** Without a stop column, another stop's file equals a recount, which must keep its values (`TestUnitAtAnotherStopWithoutANameGetsNoCountOfThePreviousOne`, expected to fail).
