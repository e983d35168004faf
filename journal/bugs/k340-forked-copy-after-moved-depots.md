# K340: a forked copy failed without evidence after all depots had moved

**Found** as a lead by a model tester of [the search for evidence](k215-forked-copy-without-evidence.md). The exit code was right.

**Cause.** The depots' head was requested only from the addresses of the genesis.

**Fix.** If those fail, the rosters of the stored checkpoints and of the copy are tried, newest first.

**Test.** `TestMovedDepotsSupplyTheEvidenceAgainstAForkedCopy`.

**Cost.** Without depots, such a failure takes about 10 s more for each distinct roster.
