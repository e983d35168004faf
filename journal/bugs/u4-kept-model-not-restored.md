# U4: a stop that kept an old model went on serving it damaged

**Found by** a model tester of the unit.

**Symptom.** A stop could not run the released architecture. After a flipped bit it served the damaged file forever; after an emptied file it installed the model that it could not run.

**Cause.** Repair knew only the released model, and an unparsable file counted as a first installation, which needs no trial.

**Fix.** `keptmodel.go`. While a stop keeps a model in place of the release, it keeps a copy. It restores a damaged file from that copy, or else from the stores. If neither has it, the damaged file is deleted, and the release gets its trial against the recorded architecture. A stop that declined a release is covered too.

**Test.** `TestDamagedModelThatTheStopKeptIsRestored`.

**Cost.** One more model file on the card of such a stop.
