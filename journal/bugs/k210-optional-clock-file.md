# K210: a failed request for the writer's clock let an archive pass a range that it lacks

**Found** by a model tester of audits. One status 503 made an export from a time of wrong clocks pass with 4 of 18 rounds. So did a copy without the file.

**Cause.** The writer's clock was a separate, optional file, so its loss looked like its absence.

**Fix.** It is part of the index of either kind, under its checksum.

**Test.** `TestNoMissingFileMakesAnArchiveFromWrongClocksPassALaterRange`.

**Cost.** An index with that time has format version 4, which 0.3.0 refuses. A continuous archive returns to version 1 with its next correct head.
