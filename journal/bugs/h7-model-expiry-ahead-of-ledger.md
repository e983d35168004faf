# H7: a store that model files had filled never applied a shorter retention

**Found by** a model tester of storage. The store kept 90 MiB of expired models, and stayed 32 rounds behind.

**Cause.** Below the ledger's floor, a store verifies blocks in memory and applied their retention only to blobs.

**Fix.** It applies it to model files too, under the same attestation. The stored index cannot know that an unstored block has reinstalled an old model, so the mirror records those models, and they stay with the ones that the unstored state keeps.

**Test.** `TestStoreWithoutSpaceForTheLedgerDeletesExpiredModelFiles`. No cost while the disk has space.
