# K3: correcting `interval_label` redrew an hour a day

**Found by** a model tester of the clients, in 3 of 3 runs.

**Symptom.** A stop without night service trained, and then got `interval_label = "end"`, the documented remedy for a misread file. The first reading of each of 26 service days got a second noisy value,
and all 425 rows were trained on with another value than their recorded one.

**Cause.** The record was indexed by the hour in which a row counts. It held the time zone but not the label, and values moved only for a change of the zone.

**Fix.** [An hour is identified](n1-record-identity.md) by its written times, which a corrected label keeps. [KX1](kx1-interval-label.md) is the same fault between two units.

**Test.** `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges`, which fails without the fix.

**Cost.** With several rows an hour, a corrected label keeps the recorded sums of the old division.
