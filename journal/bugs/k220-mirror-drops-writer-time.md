# K220: an archive that was read with `--store` lost its writer's clock

**Found** by a model tester of the fix for wrong clocks. `audit --store ARCHIVE --until` passed 3 of 13 rounds of a range, and a new export from it dropped the time.

**Cause.** Only `--archive` read the index.

**Fix.** An export and an audit with `--until` also ask [the mirror of their head](k225-writer-time-of-another-mirror.md) for the index of an archive.

**Test.** `TestArchiveFromWrongClocksEndsNoLaterRangeAsAMirror`.

**Cost.** One request.
