# K344: an intact continuous archive looked damaged as `--store`

**Found** by a model tester of recent fixes. `audit --store DIR` and `archive --store DIR` exited with 3, and named objects and blobs as not found.

**Cause.** Such an archive holds packs and segments instead of some files of a store. The manual offers only `model get` for that use, but the error did not name the mistake.

**Fix.** After such a failure the mirror's index is read, and the error says that the directory is a continuous archive and names `--archive`.

**Test.** `TestContinuousArchiveAsAStoreIsNotTakenForDamaged`.

**Cost.** One request, and at most 5 s, when an audit of mirrors fails with exit code 3.
