# K222: two more old views beside frozen or silent stores

**Found** by a model tester of [the search for a current head](k213-frozen-stores-hide-current-ones.md). Stores that froze while the validators' clocks were ahead still hid current ones. And `status` called its ledger outdated if a stall ended while it waited for a silent store, which that search caused.

**Cause.** A head from the future counted as current. The heads from before the wait were kept.

**Fix.** Such a head also starts the search. After a long wait, the stores that answered are asked once more.

**Test.** `TestFrozenHeadsFromTheFutureDoNotHideCurrentStores` and `TestStallThatEndsDuringTheWaitForASilentStoreLeavesNoOldView`.

**Cost.** One more request per store after such a wait.
