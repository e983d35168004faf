# V15: the days left ignored the ledger

**Found by** a model tester of the operator's tools. `status` said `no limit` 37 s before the disk was full.

**Cause.** The estimate counted only blobs and models, which a retention bounds.

**Fix.** The mirror measures the size of its blocks per block time, over one to two hours. The estimate adds two databases that grow at that rate, so it is always a number. The size of the database's files was rejected as a measure, because logs and compactions dominate it on a young network.

**Test.** `TestLedgerGrowthLimitsTheDaysLeftUnderARetention`.

**Cost.** The estimate is low if the validator has a disk of its own.
