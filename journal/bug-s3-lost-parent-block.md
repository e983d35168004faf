# S3: no validator has the parent of the last block

**Found by** reasoning about the [vote log](vote-log.md), which keeps only the last block. A model reviewer could not tell whether it still applied.

**It does not, wherever that block has a checkpoint.** A validator whose peers do not advance it appends the blocks of the stores.
`TestExternalValidatorsRegainTheirLedgersFromTheStores` deletes `ledger/` at all seven validators, and rounds continue.

Stores serve only blocks with a checkpoint. The five validators that committed the child had stored the parent, and honest ones sign its checkpoint at once. So it lacks one
only if some of those five withhold their signatures, and it is lost only if the other two validators never received it and the honest signers all lose `ledger/`. That is a fault
at each of the seven depots, and no receipt covers such a block. It was not reproduced or changed; the manual now states the condition.

The withheld signatures have no test. `TestAllDatabasesAreSetAsideAtOnce`, which is expected to fail, shows a [related stall](bug-k50-lost-log-tail-resets-ledger.md), in which only damaged copies hold the blocks.
