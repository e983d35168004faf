# V10: Python could not read an export that was written during round 1

**Found** by a model tester of audits and archives. It exited with 3, because `v1/blocks/1/4` was missing.

**Cause.** Without a finished round, it requested block 1 together with the later blocks. An export has block 1 as a range of its own.

**Fix.** It applies block 1 first.

**Test.** `TestExternalPythonAuditorReadsAnExportOfRound1`.

**Cost.** None.
