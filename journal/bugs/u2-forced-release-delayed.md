# U2: a forced release was installed up to 64 rounds late

**Found by** model testers of the unit and of its connectors, independently.

**Symptom.** A stop could not run one release. Operators forced another, and the stop waited for the retry of the first.

**Cause.** The retry interval applied to every model.

**Fix.** It applies to the model that failed, or to its configuration if the trial of an architecture failed. A hold or the release of an earlier round ends it.

**Test.** `TestForcedReleaseIsNotDelayedByTheFailuresOfAnother`.

**Cost.** One prompt attempt for each new release.
