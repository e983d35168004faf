# K633: a running unit ignored an update of the time zone database

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** After a new rule had started, the forecast kept the old offset until a restart.

**Cause.** The reader of an appended file kept the rules with which it had been opened.

**Fix.** Each read compares the offsets of its hours with those of the current database, and reads the whole file again if they differ.

**Test.** `TestUpdateOfTheTimeZoneRulesAppliesWithoutARestart`.

**Cost.** Two more lookups of the offset for each hour of 53 weeks, at each read.
