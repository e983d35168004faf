# K602: the takeover count mistook a successor for a restore, and failed attempts hid a real one

**Found by** a model tester of the fix of [K421](k421-snapshot-during-a-handover.md), on real daemons. Neither bug was released.

1. A store and its successor share a name during a move. Each raised its count above the other's, and so was taken for a snapshot every 5 s.
2. A restored store that could not reach the other depots counted its failed takeovers, and passed the count that they remembered.

**Cause.** The store compared each answer with its current count, although a restore can only precede its start.

**Fix.** It compares only the first answer of each depot, with the count that it started with, and reports no greater one to that depot before. So a process is taken for restored at most once. Other answers only raise its count to theirs. A second model tester found that this maximum hid the first takeovers of a rebuilt store, so they are now added once to the remembered count. A third found that a restart before the first report still hid them, so a restored or rebuilt store now adds one more.

**Tests.** `TestGreaterTakeoverCountOfASuccessorIsNoRestore`, `TestFailedTakeoversDoNotHideARestore`, `TestFirstTakeoverOfARebuiltStoreRaisesTheRememberedCount` and `TestRestartDoesNotHideTheFirstTakeoverOfARebuiltStore` fail without the fix.

**Limit.** The second case remains if the store restarts again before it reaches three depots. That needs four other depots to be unreachable or hostile, and an operator who skips the manual's step after a restore.

**Cost.** An old server that restarts within seconds of its successor's first start can be taken for a snapshot once, and then awaits all rounds.

[The repair planner](../repair-planner.md#a-restart-or-a-snapshot) replaced the takeover count and its tests.
