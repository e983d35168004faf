# K40: a second endpoints proposal undid the first at full stores

**Found by** a model tester of [the fix for a second proposal](h10-second-retention-proposal.md), which caused it. A depot added two stores in turn, and the roster lost the first.

**Cause.** `proposal create` took the sequence number from the unstored blocks, but edited the endpoints of the served ones.

**Fix.** Full stores report a depot's sequence number together with its endpoints, and the command uses only a pair on which three depots agree.

**Tests.** `TestEndpointsProposalKeepsAStoreThatFullStoresDoNotServe`, `TestUnstoredEndpointsNeedThreeDepotsThatAgree`, `TestStoreWithoutSpaceForTheLedgerHandsBlobsToAnAddedStore`. Each fails if its part of the fix is reverted. No cost.
