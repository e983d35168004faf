# K300: doors that write 30 seconds apart, a few seconds early, moved rows

**Found by** a model tester of the fixes to sensor files, as a lead from generated files. Release 0.3.0 has it too.

**Symptom.** With start labels, the first door's row of 06:59:58 counted for the hour before, in a quarter of the hours. With end labels, nearly all hours were wrong.

**Cause.** Rounding needed most rows on the minute, and only half were. An end label that was 2 seconds early counted as nearly one interval late, which refuted the delays of the other doors.

**Fix.** A quarter of the rows suffices, where random times have a tenth. An end label may be 5 seconds early.

**Test.** `TestStaggeredDoorsWithJitterKeepTheHours`. No cost.
