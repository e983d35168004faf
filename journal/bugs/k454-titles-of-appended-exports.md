# K454: the titles and units of appended exports counted as damage

**Found by** a model tester of the clients. Release 0.3.0 gave no gaps.

**Symptom.** Daily exports of trips with two titles each lost half of their hours.

**Cause.** Titles and units were known only at the first header. An unreadable line makes the hours beside it gaps.

**Fix.** A line that is no reading is ignored if it repeats the row of units, or a title of the first header apart from its digits. Ignoring any text above a later header was tried first, and hid torn rows that start with a name. A line with a time of day is no title: a second model tester showed that rows above the first header hid later rows without a count.

**Tests.** `TestTitlesAndUnitsOfAppendedExportsAreNoDamage`, `TestRowsAboveTheFirstHeaderAreNoTitles`, `TestTornLineAboveTheTitlesOfAnExportIsDamage`.

**Cost.** None. Footers, and titles whose words vary, cannot be told from a logger's message in place of a row, and still count as damage.
