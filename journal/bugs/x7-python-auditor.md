# X7: the Python auditor made fewer checks than stated

**Found by** a model reviewer of the promises. docs/auditing.md promised the same checks and exit codes. That auditor compared no heads, and skipped derivable files of an archive.

**Cause and fix.** The code was wrong, and now makes both checks: see [W7](w7-python-auditor-checks.md), also for the cost.

**Test.** `test_archive_damage.py`, `TestExternalPythonAuditorDetectsConflictingHeads`.
