# K211: an intact archive failed on a web server with a fallback page

**Found** by a model tester of audits, for exports. The server answered unknown paths with status 200 and its index page, and both auditors exited with 1. Continuous archives failed there in 0.3.0 too.

**Cause.** Readers probe for files that an intact archive may lack: the writer's clock, the head of an export and the index of a continuous archive.

**Fix.** The [clock file is gone](k210-optional-clock-file.md). The Go reader takes an HTML page for a missing head. The Python auditor reads an export if its index is valid and the other kind's is not.

**Test.** `TestArchivePassesOnAServerWithAFallbackPage` and `test_export_passes_beside_a_fallback_page`.

**Cost.** None.
