# K70: a column of interval ends shifted the noise record

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** After `timestamp_column` changed from `interval_start` to `interval_end`, every hour had the value of the next, and the last hour of each service day got a second one. [The new identity of an hour](n1-record-identity.md) had introduced that.

**Cause.** Equal written times were taken for equal rows whatever the label. That holds for a corrected `interval_label`, but not for another column.

**Fix.** Start and end labels are compared like two notations: the counts decide whether the written times or the counted hours stayed, and an hour that stays uncertain is withheld.

**Test.** `TestColumnOfIntervalEndsKeepsTheNoisyCounts`, and the property test for the corrected label.

**Cost.** A change of the label stores aliases for a year.
