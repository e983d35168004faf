# KX1 and K3: another interval label gave an hour a second noisy value

**Found by** a model reviewer of the privacy rules (two units), and a model tester of the clients (one unit).

**Symptom.** Two units that read copies with different `interval_label` drew independent values. One unit whose label was corrected trained on values that were one hour beside their rows, and redrew the first hour of each service day.

**Cause.** The record and the totals that identify a copy were both indexed by the hour in which a row counts.

**Fix.** [An hour is identified](n1-record-identity.md) by its written times, which a corrected label keeps. Copies are also compared by the totals of the written hours, and at any shift if 24 varying totals in a row are equal.

**Test.** `TestEachRowEntersOneNoisyCountInAnySequenceOfChanges` changes the label of one unit and between copies.

**Cost.** With several rows an hour, a corrected label keeps the recorded sums of the old division.
