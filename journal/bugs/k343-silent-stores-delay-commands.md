# K343: one depot's silent stores delayed every audit and proposal by 4.5 minutes

**Found** by a model tester of the core, also in 0.3.0. A depot listed 16 stores that drop packets, which needs only its own signature. That also delayed the `replace-depot` that would evict it, and units that started during a short outage saved nothing for over a minute after it.

**Cause.** A comparison of all depots asked the stores of one depot one after another. It doubled the timeout from the third expiry, although all belonged to one depot.

**Fix.** After two slow answers of a depot, its other stores are asked at once, and the first head counts. Only one store of each depot counts toward a longer timeout. The Python auditor already skipped such stores.

A read that no honest depot can serve still tries each store in turn. That delays only its failure, as [for a lost blob](s9-slow-read-of-lost-blob.md).

**Test.** `TestSilentStoresOfTwoDepotsCostAFewTimeouts` and `TestDepotCountsOnceIfSeveralSiblingsOfSilentStoresAnswer`.

**Cost.** A depot with more than three stores can get several requests of one client at once.
