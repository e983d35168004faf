# K262: a depot whose own link failed reported that training had stopped

**Found by** a model tester of the operator's tools. The critical alert fired at that depot while the other six aggregated every round.

**Cause.** Since [K42](k42-silent-stores-hide-stall.md), a store that knew fewer than five running depots counted as a witness of a stall. A store that is cut off knows only itself.

**Fix.** If only one depot answers, the verdict is `unknown`, unless the ledger shows a stall. With two answers, a store that knows only itself is no witness.

**Test.** Two rows of `TestVerdictNamesStateAndCause` fail without the fix.

**Cost.** If six stores do stop while their validators run, the seventh reports `unknown` until the round ends void. It sees the same in both cases.
