# K125: full stores were reported as a stalled ledger

**Found by** a model tester of the operator's tools. With all stores below 32 MiB and blocks committing, the verdict was `no_blocks`, whose runbook says that rounds resume by themselves.
It said the same beside seven current stores, if each depot listed a full one first.

**Cause.** The verdict ignored the blocks that full stores had verified but not stored, and took the block time of each depot's first store.

**Fix.** If three depots report unstored blocks and too few take uploads, the cause is `too_few_stores`. A depot's block time is that of its most advanced store.

**Test.** Rows of `TestVerdictNamesStateAndCause`, which fail without the fix. No cost.
