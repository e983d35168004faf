# K264: stores that lost their ledgers together never recovered after all keys were rotated

**Found by** a model tester of the core. All seven validators had the ledger.

**Cause.** A store without a ledger knows only the validator keys of the genesis, and pinned them. It reads from other stores without a pin, but those had no blocks either.

**Fix.** If a validator's address presents another key while the mirror is behind, the store reads that feed for 8 s and then tries the roster again. It verifies the blocks as always. Such a feed counts neither as the depot's validator nor as proof that the store is current.

**Test.** `TestLocalLedgerThatKnowsNoKeyOfAValidatorGetsItsBlocks` fails without the fix. No cost.

If all genesis addresses are out of use too, `mirror_urls` must name a store that has the blocks.
