# K36: a full audit passed expired rounds whose model files no audit had read

**Found** by a model tester of the fix of the audit levels. After `audit --follow --skip-model-downloads --state S` and the expiry of its rounds, a full audit with `S` exited with 0.

**Cause.** The exemption for the progress of 0.3.0 covered every round at the lower level.

**Fix.** The rounds of 0.3.0 are a set of their own, and only those are exempt.

**Test.** `TestRoundThatExpiresWithoutItsModelFilesCheckedIsMissed`.

**Cost.** None.
