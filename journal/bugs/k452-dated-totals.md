# K452: totals with a date counted as damage

**Found by** a model tester of the clients. Release 0.3.0 gave no gaps.

**Symptom.** With a row such as `2026-04-06 Total` after each day, a file of trips lost a quarter of its hours.

**Cause.** A total was recognized only in the first time field, and without digits. An unreadable line makes the hours beside it gaps.

**Fix.** The word counts in any time field.

**Test.** `TestTotalsOfADayWithItsDateAreNoDamage`. No cost.
