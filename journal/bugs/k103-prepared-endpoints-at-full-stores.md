# K103: a prepared `endpoints` proposal undid its predecessor at full stores

**Found by** a model tester of the operator's tools. Two proposals with `--sequence` each added a store, and the roster lost the first.

**Cause.** [The fix of K40](k40-stale-endpoints-proposal.md) changed only `create`. `show` and `submit` still compared the file with the served endpoints.

**Fix.** All three use the endpoints that full stores report. `submit` also refuses the proposal while its predecessor is not known to have
committed, because it cannot compare then.

**Test.** `TestPreparedEndpointsChangeDoesNotUndoOneThatFullStoresDoNotServe`. **Cost.** None.
