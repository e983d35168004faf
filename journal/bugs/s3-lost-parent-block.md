# S3: no validator has the parent of the last block

**Found by** reasoning about the [vote log](../vote-log.md), which keeps only the last block, and then reproduced in one process. Two hostile validators withhold their checkpoint
signatures while two honest ones are stopped. The other three lose `ledger/`. Five honest validators then stalled for good, although a store had every block.

**Cause.** A validator whose peers do not advance it appends the blocks of the stores, but those served only blocks with a checkpoint.

**Fix.** `GET /v1/commits/{start}` serves what a store has, with or without a checkpoint. A validator asks for it if no store has a later head, and verifies the commit certificates.
Keeping every block since the last checkpoint in the vote log was rejected: hostile validators would decide its size.

**Tests.** `TestBlocksWithoutACheckpointAreRegainedFromAStore` fails without the fix. `TestExternalValidatorsRegainTheirLedgersFromTheStores` covers blocks with a checkpoint.

**Cost.** While the ledger is stalled, each validator sends one more request to a store of each depot, every 15 s. Stores of 0.3.0 lack the path.
