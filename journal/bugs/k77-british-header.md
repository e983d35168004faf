# K77: `Timestamp (GMT/BST)` was read as UTC

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** In London, the summer was an hour late.

**Cause.** `GMT` decided before the other abbreviation was seen.

**Fix.** Beside another abbreviation it is one of several: local time if all are the stop's own, and otherwise a refusal.

**Test.** `TestBritishAbbreviationsInAHeaderMeanLocalTime`.

**Cost.** None.
