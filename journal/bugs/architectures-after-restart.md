# A restarted unit reported no architectures

**Found by** a model tester of clients, by reading; the test reproduced it.

**Symptom.** After a night offline, units with a trainer command counted as not ready for a replacement until the command had run.

**Cause.** The command declares its architectures only in a result, and the report after a start replaced the earlier one.

**Fix.** `unit.json` keeps the last declaration until the next result.

**Test.** `TestReportAfterARestartKeepsTheArchitectures`.

**Cost.** A command that was replaced during the restart is reported with the old architectures until its first run.
