# K227: an outage left an export without the model of a skipped range

**Found** by a model tester of [the fix that caused it](k224-copy-of-old-skipped-export.md). The command exited with 0 after a status 500.

**Cause.** Every unavailable file counted as one that the source never had.

**Fix.** Only an archive that reports the file as missing excuses it.

**Test.** `TestModelGetReadsSkippedRoundsOfAnExport`.

**Cost.** None.
