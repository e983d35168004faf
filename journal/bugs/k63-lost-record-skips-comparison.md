# K63: after losing both state files, a stop installed the release that it had declined

**Found by** the model tester of the unit's fixes, before their release.

**Symptom.** The held-out loss rose from 0.10 to 4.8.

**Cause.** Without its record, the intact model file counted as no model.

**Fix.** A stop that keeps a model in place of a release also keeps its record, in `model.backup.json`, and adopts that if the hash matches. An unrecorded file is still replaced, because it may be damaged or withdrawn by the operators. That skips a comparison only if the loss coincides with a new release, which docs/units.md now lists.

**Test.** `TestLossOfBothStateFilesInstallsNoDeclinedRelease`.

**Cost.** One small file.
