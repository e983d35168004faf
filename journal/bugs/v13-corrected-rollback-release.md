# V13: a second rollback printed that stops keep their model, but they got the first one's target

**Found** by a model tester of the operators' tools. After `rollback 0`, `proposal create rollback 2` printed "stops keep the model of round 1", and round 0 was released.

**Cause.** A rollback to before the released round schedules a release, which a later rollback did not cancel. The command read only the state, which does not show a scheduled release.

**Fix.** From [protocol version 4](../version-4-rules.md), a rollback cancels the release of an earlier one in its round. In every version, `create`, `show` and `submit` run the ledger's own rule to print which model the stops get. Before version 4 they name the `force-release` that cancels the release.

**Tests.** `TestRollbackReplacesTheReleaseOfAnEarlierOneFromVersion4`, `TestCorrectedRollbackKeepsTheReleaseFromVersion4`, and for version 3 `TestCorrectedRollbackIsDescribedByItsEffect`.

**Cost.** A protocol upgrade. The result of a correction now depends on the round of its commit, which the commands print.
