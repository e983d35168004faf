# H11: one undeletable directory stopped all expiry at a store

**Found by** a model tester of storage, with a read-only mount over one round.

**Cause.** The cursor of deletion stopped at the first error, and the models waited for it. The cursors of model files and of uncommitted blobs had the same fault.

**Fix.** The three cursors log such an error and continue. Only a lack of descriptors or memory holds them. Each scrubbing pass repeats the failed deletions.

**Test.** `TestUndeletableRoundDoesNotStopExpiry`. No cost.
