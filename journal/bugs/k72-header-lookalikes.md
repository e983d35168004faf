# K72: a line with a column's name refused the file

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** A row of units, a repeated title, a heading of totals or a torn header gave `header has other columns`. [The fix for reordered headers](m7-other-rows-as-counts.md) had introduced that.

**Cause.** Any line without digits that had one name counted as a header.

**Fix.** A later header must be a whole header, or repeat the name of the time column with another name in place of the count.

**Test.** `TestLinesThatOnlyResembleAHeaderAreSkipped`.

**Cost.** None.
