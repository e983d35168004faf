# K107: at full stores, `endpoints` undid a `replace-depot`, or was dropped by it

**Found by** a model tester of the fixes of [K100](k100-replacement-undoes-endpoints.md) and [K103](k103-prepared-endpoints-at-full-stores.md). A depot moved and then added a store, and the roster had its new keys at the old addresses.

**Cause.** Full stores reported a depot only if its own sequence number had grown, which a replacement does not do.

**Fix.** They also report changed addresses and a pending replacement, and the commands use both once three depots agree.

**Tests.** `TestStoreWithoutSpaceForTheLedgerReportsAReplacedDepot`, `TestEndpointsChangeFollowsAReplacementThatFullStoresDoNotServe`. **Cost.** None.
