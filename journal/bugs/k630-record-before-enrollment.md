# K630: a replacement that ran before its enrollment drew second noisy counts

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** A new unit was tried out with the stop's file, and swapped in eight days later. It trained at once, on 192 hours that the old unit had used meanwhile.

**Cause.** The sample depends only on a key's hash, so a unit that is not enrolled tries to train too. That attempt set the first hour of its record for good.

**Fix.** A unit without a record sets that hour only after three stores have accepted its report. One of them is honest, and accepts only those of active units. Looking up the key was rejected, because the registry of 20,000 units has over half a megabyte and changes with each swap.

**Test.** `TestUnitStartsItsNoiseRecordOnlyAfterItsEnrollment`.

**Cost.** The week of such a unit starts at its first training after that report, at the earliest in its second round. A first hour that an earlier release has stored stays, so delete `noisy-hours.bin` and its copy from a spare unit that ran with 0.3.0 and was never enrolled.
