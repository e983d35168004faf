# K155: late end labels moved a row of most hours into the next hour

**Found by** a model tester of the clients.

**Symptom.** Over nine tenths of the hours were wrong if the delay of the end labels varied, if two doors had different delays, or if the interval was 12 minutes.

**Cause.** The long delay needed distances near a multiple of five minutes between consecutive rows of any doors.

**Fix.** Distances are taken for each door. The long delay also applies while each label of a door falls into the first 4.5 minutes of another interval of 5, 6, 10, 12 or 15 minutes. Rows of a short interval break that at once, because two of them share such an interval.

**Tests.** `TestVaryingDelaysOfEndLabelsKeepTheHours`, `TestExactEndLabelsOfShortIntervalsWithSeveralDoorsKeepTheHours`.

**Cost.** None. A column that differs in each row, such as a record number, hides the doors.
