# K60: one failed training also cost the next three sampled rounds

**Found by** the model tester of the unit's fixes, before their release.

**Symptom.** On a slow uplink, with a trainer that uses its `seconds_left`, three rounds after a crash or restart ended as `closed`.

**Cause.** The fix of H4 discarded the upload measurements after any training error, and relearning takes several rounds.

**Fix.** They are discarded only if the failed training had under three quarters of the time of the last successful one. `unit.json` keeps them.

**Tests.** `TestCrashOrRestartKeepsTheAdaptationToASlowUpload`. `TestTrainerThatAFaultLeftTooLittleTimeRecovers` guards the discard.

**Cost.** None.
