# K124: `status --wait` succeeded before a handover had begun

**Found by** model testers of the operator's tools and of the core. The remaining store got no block for 5 s after the proposal, and the command exited with 0 although that store held no replica.

**Cause.** Only a store that has applied the removal reports a handover, and one that lags by up to 10 s is `ok`.

**Fix.** The command also waits until every store has reached the first height at which it verified the current roster. That needs no new field, so it holds for stores of 0.3.0.

**Tests.** `TestStatusWaitsForEachStoreAndItsValidator` fails without the fix. `TestWaitRequiresThatEveryStoreHasTheVerifiedRoster`.

**Cost.** One more poll, a second, if a store lags at the first.
