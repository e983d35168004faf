# D3: a rebuilt store was ready without the released model

**Found by** a model tester of the operator's tools. With the model's round expired, rebuilding all stores in turn lost it, and `status` stayed healthy.

**Cause.** Only a scrubbing task fetched the released model and the candidate, a minute after the start, and no count included them. Nothing counted the current or the pending model either, and the pending one was fetched only once.

**Fix.** The check of the open round includes the current, pending, released, candidate and forced models. One exception keeps readiness from flapping: a store that has the previous base model gets 10 s for the model of the round that has just ended.

**Tests.** `TestRollingRebuildKeepsTheReleasedAndCurrentModels`, `TestReleasedModelThatNoStoreHasIsReportedAsLost`.

**Cost.** Up to 15 `stat` calls per status.
