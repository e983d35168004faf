# K300: doors that write 30 seconds apart, a few seconds early, moved rows

**Found by** a model tester of the fixes to sensor files, as a lead from generated files. Release 0.3.0 has it too.

**Symptom.** With end labels, nearly all hours were wrong.

**Cause.** An end label that was 2 seconds early counted as nearly one interval late, which refuted the delays of the other doors.

**Fix.** An end label may be 5 seconds early.

**Start labels** of 06:59:58 stay in the hour of their time unless most rows are on the minute, as documented. Rounding from a quarter of the rows was undone: a second model tester showed that it moved exact events beside heartbeats. `TestStartLabelsOfStaggeredDoorsWithJitterKeepTheHours` keeps that case as an expected failure.

**Tests.** `TestStaggeredDoorsWithJitterKeepTheHours`, `TestEventsBesideHeartbeatsAreNotRounded`. No cost.
