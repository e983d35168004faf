# K220: an archive that was read with `--store` lost its writer's clock

**Found** by a model tester of the fix for wrong clocks. `audit --store ARCHIVE --until` passed 3 of 13 rounds of a range, and a new export from it dropped the time.

**Cause.** Only `--archive` read the index.

**Fix.** An export and an audit with `--until` also ask their first source for the index of an archive. A store has none, so a failed request counts as absence there; `--archive` requires the index.

**Test.** `TestArchiveFromWrongClocksEndsNoLaterRangeAsAMirror`.

**Cost.** One request.
