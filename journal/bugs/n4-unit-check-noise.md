# N4: `unit check` gave the trainer unrecorded noisy values

**Found by** a model tester of the connectors.

**Symptom.** After a check and a correction of the file, a trainer command had two values for 24 hours.

**Cause.** The check drew values without saving them.

**Fix.** For a trainer command the check draws nothing. It passes the recorded values, or a generated series if there are under 168. Recording them instead would make a wrong setting permanent, which the check exists to find. The built-in trainer keeps nothing, and still gets the readings.

**Test.** `TestUnitCheckGivesATrainerCommandNoUnrecordedCounts`, `TestSourceThatOnlyUsesTheRecordDrawsNothing`.

**Cost.** Before a unit's first training, the loss that the check prints for a trainer command is not that of the stop.
