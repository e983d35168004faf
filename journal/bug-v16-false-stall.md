# V16: a depot that could not dial the others reported a stall

**Found by** a model tester of histories, with a firewall on one depot's outbound connections.

**Cause.** Every store that the observer could not reach counted as unable to take uploads.

**Fix.** With fewer than three answers, the verdict is `unknown`, unless the ledger itself shows a stall. With more, an unreachable depot is usable if three depots report that they reach it, so two hostile ones still hide nothing.

**Test.** Four cases of `TestVerdictNamesStateAndCause`. `TestQualityIsExportedAsCSVAndMetrics`, whose observer reaches no store, expected the false verdict and now expects `unknown`. No cost.
