# N3: a second network on a device got second values, or a shifted series

**Found by** a model tester of the connectors.

**Symptom.** A unit that read a copy just after the original was rotated drew all hours again. Of two networks, one without a zone, that read rows with `CST`, the second trained on a series that was six hours early.

**Cause.** The totals that identify a copy were replaced by those of the short file. The flag that tells how to convert the record of the device was overwritten with that of the unit.

**Fix.** New totals are merged into the earlier ones. Records are united without a conversion, by [the identity of an hour](n1-record-identity.md).

**Test.** `TestCopyIsRecognizedAfterTheOriginalWasRotated`, `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges`.

**Cost.** None.
