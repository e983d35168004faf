# K160: two kinds of copies of a sensor file were not recognized

**Found by** a model tester of the clients.

**Symptom.** A second unit drew all hours again, if the first had corrected its `interval_label` at a quiet stop, or ran release 0.3.0 with another label.

**Cause.** Totals under the earlier label replaced the current ones in the comparison. Totals of version 1 were compared only without a shift, and with the reader's own label.

**Fix.** Each notation and label is compared apart. Totals of version 1 are also searched for a run of equal totals, under both labels and at any shift.

**Tests.** `TestCopyOfAQuietStopIsRecognizedAfterItsLabelWasCorrected`, `TestCopyOfAFileWithVersion1RecordsIsRecognizedWithAnotherLabel`. No cost.
