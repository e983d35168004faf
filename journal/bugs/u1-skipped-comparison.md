# U1: a stop installed a harmful release without comparing it

**Found by** model testers of the unit and of its connectors, independently.

**Symptom.** After a restart, on a full card, or after one failed evaluation, a stop installed a release with up to 17 times its loss.

**Cause.** "Could not compare" counted as "accepted". A trainer command that had not run since the start counted as unable to evaluate, and any error on the installed model accepted the release. The record of the installed model was also cleared before a write that could fail, after which the unit had nothing to compare with.

**Fix.** `internal/daemons/unit/decline.go` and `model.go`.

- A failed comparison postpones the installation, and is repeated within 8 rounds. The wait is saved, and ends after 288 rounds, so neither restarts nor a broken trainer block releases forever.
- If the trainer evaluates the release but fails twice on the installed model, the third such attempt installs it; the first, if the architecture changed.
- `unit.json` records that the trainer declared `evaluate`. If that is unknown, as after an upgrade, one discarded training finds out.
- Missing data postpones too, if the unit has evaluated before, or has trained and its sensor file is now unusable.
- The new record is saved beside the old one before the file is replaced, and the file's hash selects between them.

**Tests.** `TestRestartedUnitComparesBeforeItsFirstSampledRound`, `TestFailedComparisonPostponesTheInstallation`, `TestComparisonThatNeverRunsDoesNotBlockReleasesForever`, `TestFailedInstallationKeepsTheRecordAndTheDownload`.

**Cost.** A stop with a broken trainer or sensor installs a release up to a day late, unless operators hold it.
