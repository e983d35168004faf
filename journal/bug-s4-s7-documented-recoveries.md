# S4 and S7: recoveries from faults outside the model

Both stalls were known and documented. A model reviewer asked for tests of their recoveries.

**S4: leaked keys give a replaying validator a false block.** `TestValidatorThatReplayedAFalseBlockRecoversOnceItsDataIsDeleted` shows
the stall, and that the validator votes again after its data directory is deleted. The manual said to delete only the ledger. By reading, that may not
suffice, because a restart copies the last block into the vote log, so it now names the directory.

**S7: three clocks stay wrong.** `TestThreeClocksAYearAheadBoundTheVoteLogAndRoundsResumeOnceCorrected` covers the correction of the
clocks, which failed after a long stall before the fix of [R8](bug-r8-unbounded-views.md). `TestExternalRoundsResumeAfterAStartWithWrongClocks`
covers the `time-offset` proposal on real daemons.
