# K269: a store remembered every former store that it had ever considered

**Found by** a model tester of the core, by reading. One operator can retire up to 128 addresses per round.

**Cause.** The ledger database keeps a limited number of former stores, but only the end of a probe loop deleted the pool's state of a store, and former stores have no probes.

**Fix.** That state is deleted once its retry delay of 30 s has ended.

**Test.** `TestStatesOfFormerStoresEndWithTheirRetryDelay` fails without the fix. No cost.

The same tester noted that a depot which changes its addresses in every round makes units download the roster each time. That is bounded by the roster's size limit, is signed and visible on the ledger, and ends with `replace-depot`. It was not changed.
