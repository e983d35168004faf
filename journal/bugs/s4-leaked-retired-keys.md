# S4: leaked keys of retired validators give a replaying validator a false block (outside the fault model)

**Found by** the model developers of [the restart rule](../restart-rule.md). A model reviewer asked for a test of the recovery.

**Cause.** Three or four leaked keys of one retired set can complete the commit certificate of an abandoned view. A validator that replays that height takes it for the committed block, and stalls. The certificate is valid, so the validator cannot tell it from the real one.

**Recovery.** The validator votes again after its data directory is deleted. The manual said to delete only the ledger. By reading, that may not
suffice, because a restart copies the last block into the vote log, so it now names the directory.

**Test.** `TestValidatorThatReplayedAFalseBlockRecoversOnceItsDataIsDeleted` shows the stall and the recovery.
