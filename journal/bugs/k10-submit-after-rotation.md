# K10, R19: Submit from a stored view never synced after key rotations

**Found by** a model tester of clients, from a lead.

**Symptom.** With all store keys rotated, `Submit` ran until its context ended, beside seven healthy depots.

**Cause.** It synced only if it had no view.

**Fix.** The first store that presents another key starts a sync in the background.

**Test.** `TestSubmitFromAStoredViewFollowsKeyRotations`.

**Cost.** At most one more sync per submission.
