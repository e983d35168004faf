# K73: complete hours of irregular files became gaps

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** A timetable with several headways kept only its peaks, and a busy file that omits zeros lost half of its hours. [The fix for incomplete sums](m3-incomplete-sums.md) had introduced that.

**Cause.** The shortest interval applied to all hours, and omitted zeros were recognized only by many ones.

**Fix.** Consecutive hours of the day that have the same evenly spaced times on nine of ten days keep their own headway. Fewer ones show omitted zeros if the incomplete hours also have lower counts. Far fewer missing rows than the ones and twos let expect are damage.

**Test.** `TestTimetableWithSeveralHeadwaysIsComplete`, `TestBusyFileMayOmitItsZeros`.

**Cost.** A timetable that changes within the file, or has under four days, still needs a column of trips.
