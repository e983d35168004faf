# V16: a depot that could not dial the others reported a stall

**Found by** a model tester of histories, with a firewall on one depot's outbound connections.

**Cause.** Every store that the observer could not reach counted as unable to take uploads.

**Fix.** With fewer than three answers and [evidence that the other stores run](k42-silent-stores-hide-stall.md), the verdict is `unknown`, unless the ledger itself shows a stall. With more answers, an unreachable depot is usable if three depots report that they reach it, so two hostile ones still hide nothing.

**Test.** Cases of `TestVerdictNamesStateAndCause`. No cost.
