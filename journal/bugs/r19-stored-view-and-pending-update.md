# R19: two ways in which a saved update got no receipt

**Found by** a model reviewer, as a lead. A model tester of the clients reproduced both parts on real daemons, each in 2 of 2 runs.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| `Submit` from a stored view ran until its context ended, after all store keys had rotated | It synced only without a view | [K10](k10-submit-after-rotation.md): another key starts a sync. `TestSubmitFromAStoredViewFollowsKeyRotations` |
| A unit that reached only a mirror overwrote `pending.bin`, and logged a saved update as not saved | That file was the only record of an unknown outcome | [K7](k7-lost-receipt.md): `unit.json` lists such rounds. `TestUpdateWithUnknownOutcomeGetsItsReceiptAfterLaterRounds` |
