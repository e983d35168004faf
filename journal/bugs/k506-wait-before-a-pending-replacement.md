# K506: `status --wait` succeeded while a replacement awaited the next round

**Found by** a model tester of the operator's tools. After `submit` of a `replace-depot` without `--wait`, `status --wait` printed "Healthy" in the same round, although the successor had never run. The next step of the manual destroys the old keys.

**Cause.** The command knew only the roster in force, and no store reports a handover before the roster changes.

**Fix.** If the open round has committed a proposal, `--wait` replays that round's proposals as `proposal show` does, and waits while one replaces a depot.

**Test.** `TestWaitAwaitsAReplacementThatTheOpenRoundHasCommitted`

**Cost.** In such a round, each poll that is otherwise healthy reads the proposals of the round, and the first one the unit registry.
