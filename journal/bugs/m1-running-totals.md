# M1: `increase` returned a whole running total as one hour

**Found by** a model tester of the connectors.

**Symptom.** After one restart in a short file, with a weekly reset, or after an omitted daily reset, the hour of the reset held the running total on every day: 1,904 for 26.

**Cause.** One decrease per 96 readings counted as a daily reset, and the total was then taken at that time also on days without a decrease.

**Fix.** A total is a count only in an hour in which it decreased, and only if it decreases at that time on most of the 15 nearest days. Without a decrease, a time at which it often decreases gives a gap, because the reset may have left no trace. Wrong readings of the same kind (several zeros in a row, or one spike) now give gaps too.

**Test.** `TestRunningTotalWithAnyResetsGivesNoWrongCount` and `TestWrongReadingsOfARunningTotalBecomeGaps`, on generated files of 50 to 1,700 hours.

**Cost.** A daily reset that shows no decrease, after a nearly empty day, is now a gap.
