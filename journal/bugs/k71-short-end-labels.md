# K71: exact end labels of short intervals moved into the wrong hour

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** Rows 4 minutes apart, sparse rows of one minute, and the hours after a change to one minute were counted 4.5 minutes early. [The fix for late end labels](m5-ambiguous-forms.md) had introduced that.

**Cause.** Two fifths or more of all distances counted as multiples of five minutes, and one vote applied to the whole file.

**Fix.** A distance must be within 45 seconds of such a multiple, and recent short distances overrule the vote.

**Test.** `TestExactEndLabelsOfShortIntervalsKeepTheirHours`.

**Cost.** None.
