# K37: `--state D` wrote into every directory `D/archive-*`

**Found** by a model tester of the fix of the state directory for several archives. A complete export in `D/archive-2027` got a lock and a marker file.

**Cause.** Every directory with that prefix was opened as the state of a copy.

**Fix.** Only a name with the 16 hexadecimal digits of a location is.

**Test.** `TestStateDirectoryLeavesAnArchiveInsideItUnchanged`.

**Cost.** None.
