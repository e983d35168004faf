# KX3: public updates reveal the volume of a stop

**Found by** model developers of the disclosure study. **Open.**

**Trigger.** Any reader, with the defaults. A day of updates ranks the stops by volume with a correlation above 0.9, and shows their daily profiles.

**What was tried.** [The privacy entry](privacy.md) measures noise, a minimum history and four ways to publish the loss. They hide single readings. The volume is a property of hundreds of hours, over which the noise of one hour averages out, and it is what the model is meant to learn. No new attempt was made.

**Why no fix fits this design.** Every auditor must recompute the aggregate from the committed updates, and check each against the bounds, so each update is public. Hiding them needs secure aggregation with proofs of the bounds, which is another protocol. Local noise on the whole update that hides the volume must be at least as large as the update in every round, and 29 updates a day still average it out.

**Test.** `TestUpdatesDoNotRevealTheVolumeOfAStop` is expected to fail.
