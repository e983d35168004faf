# K61: each start deleted the operator's files in the directory trainer

**Found by** the model tester of the unit's fixes, before their release.

**Symptom.** A script and readings in `unit-data/trainer` were deleted.

**Cause.** The fix of K1 removed every entry there.

**Fix.** It removes only its own work directories, and the six files that earlier releases wrote.

**Test.** `TestRemoveOrphansDeletesOnlyFilesOfRequests`.

**Cost.** None.
