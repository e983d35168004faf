# S7: rounds stall while three clocks stay wrong (outside the fault model)

**Found by** the model developers of [the rules for wrong clocks](../time.md), which has the options. A model reviewer asked for tests of the recovery.

**Cause.** Five validators must accept the time of a block, and block times must increase.

**Recovery.** Correct the clocks. That failed after a long stall before the fix of [R8](r8-unbounded-views.md). If a future time has committed, a `time-offset` proposal resumes the rounds.

**Tests.** `TestThreeClocksAYearAheadBoundTheVoteLogAndRoundsResumeOnceCorrected`, and on real daemons `TestExternalRoundsResumeAfterAStartWithWrongClocks`.
