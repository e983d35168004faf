# V2: a full audit passed rounds whose model files no audit had read

**Found** by a model tester of audits and archives. After `audit --skip-model-downloads --state S`, a full audit with `S` exited with 0 although a model file was missing.

**Cause.** The progress file had one set of rounds for both levels.

**Fix.** It has a third set, `models`. The files of 0.3.0 lack it, so their rounds count at the lower level.

**Test.** `TestProgressCountsOnlyForItsLevel` and `TestEarlierProgressFileCountsWithoutItsModelFiles`.

**Cost.** The first full audit with a state directory of 0.3.0 repeats its retained rounds.
