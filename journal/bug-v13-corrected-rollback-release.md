# V13: a second rollback printed that stops keep their model, but they got the first one's target

**Found** by a model tester of the operators' tools. After `rollback 0`, `proposal create rollback 2` printed "stops keep the model of round 1", and round 0 was released.

**Cause.** A rollback to before the released round schedules a release, which a later rollback does not cancel. The command read only the state, which does not show a scheduled release.

**Fix.** It reads the proposals of the current round, prints which model the stops get, and names the `force-release` that cancels it. Cancelling the release in the ledger would change the state of blocks that released versions accept, so it needs a new protocol version.

**Test.** `TestCorrectedRollbackIsDescribedByItsEffect` also commits that remedy.

**Cost.** A few more requests for a rollback or replacement.
