# K64: after a restart, a trainer without evaluate postponed releases

**Found by** the model tester of the unit's fixes, before their release.

**Symptom.** While the restarted command could not train, even forced releases were postponed.

**Cause.** The fix of U1 saved "lacks evaluate" and "unknown" alike.

**Fix.** `unit.json` tells them apart. The unit still tries one training, in case the command was upgraded, and otherwise relies on the saved declaration.

**Test.** `TestRestartedTrainerWithoutEvaluationPostponesNoRelease`.

**Cost.** None.
