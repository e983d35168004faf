# K219: frozen stores still hid current ones from two readers

**Found** by a model tester of [the first fix](k213-frozen-stores-hide-current-ones.md). `fedledger-audit` passed 9 of 22 rounds. `status` showed an old round if the fastest current store failed after its head.

**Cause.** The Python auditor took one head per depot. The Go client cancelled its other requests at the first current head, before that was linked.

**Fix.** The Python auditor asks all sibling stores if every head is old. The Go client waits for all answers, and links the largest of each depot.

**Test.** `test_frozen_stores_do_not_hide_their_siblings` and `TestFaultyCurrentStoreDoesNotHideTheOthersBesideFrozenOnes`.

**Cost.** With old heads, a silent store delays a command by one timeout, also if others are current.
