# K224: an export of skipped rounds by 0.3.0 could not be exported again

**Found** by a model tester of [the fix that caused it](k216-skipped-export-lacks-model.md).

**Cause.** The writer required a model file that its source never had.

**Fix.** It omits that file if its source is an archive that lacks it.

**Test.** `TestModelGetReadsSkippedRoundsOfAnExport`.

**Cost.** None.
