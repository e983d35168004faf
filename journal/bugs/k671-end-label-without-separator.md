# K671: `intervalend` and `PERIODEND` were read as start labels

**Found by** a model tester of the clients. 409 of 448 hours had the count of the previous hour, without a warning. Databases fold `PeriodEnd` to these spellings. Release 0.3.0 does the same.

**Cause.** The search for a column ignores separators, but the search for `end` in its name needed a separator or a capital letter, to exclude `calendar_date`.

**Fix.** `end` also counts directly after `interval`, `period`, `hour` and `time`. That covers every accepted name in any spelling.

**Test.** `TestEndLabelIsFoundInANameWithoutASeparator` failed without the fix.

**Cost.** None.
