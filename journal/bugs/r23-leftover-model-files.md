# R23: model files outgrew their retention

**Found by** a model tester of storage: 81 files grew to 174 with a retention of 20 rounds.

**Cause.** The cursor of deletion passes each round once, and skips a model that is then released or the candidate. Only the search for unreferenced files found it later, and that waits for an age of seven days. The test reproduces this; the tester's run was not repeated.

**Fix.** A model is checked again when it stops being in use, and a scrubbing pass deletes expired files at any age.

**Test.** `TestFormerReleasedModelIsDeletedAtOnce`. No cost.

**The second part is no bug.** A flipped record header stays unnoticed while the index file describes its pack, but the blob is intact and is served. If the index is lost too, the scan does not find the blob under its key, and it is counted as missing and fetched like any lost replica.
