# H13: a damaged version byte kept a store from starting

**Found by** a model tester of storage, by flipping a bit of `blobs/repair-progress`.

**Cause.** The checksum does not cover the version, and an unknown version was fatal.

**Fix.** The file holds only cursors that a store derives again, so any unreadable one is ignored. `fedledger.json` and the ledger still refuse the data directory of a newer release.

**Tests.** `TestStoreStartsWithAnyDamagedByteOfItsProgress`. `TestUnknownVersionIsRefused` required the refusal of exactly this damage; `TestRepairProgressOfAnUnknownVersionIsIgnored` replaces that case. No cost.
