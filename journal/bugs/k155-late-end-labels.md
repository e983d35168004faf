# K155: late end labels moved a row of most hours into the next hour

**Found by** a model tester of the clients.

**Symptom.** Over nine tenths of the hours were wrong if the delay of the end labels varied, if two doors had different delays, or if the interval was 12 minutes.

**Cause.** The long delay needed distances near a multiple of five minutes between consecutive rows of any doors.

**Fix.** The long delay also applies if all labels fall into the first 4.5 minutes of intervals of one length from 5 minutes, no door has two in one interval, and a door has one in every interval of the hour. Intervals of 5 and 6 minutes cover most times, so there a door that omits some must keep its delay.

**A regression of the first fix.** It took distances for each door or route, so the headway of a route counted as the interval, and exact labels of a timetable moved. A second model tester found that in 50 of 80 generated timetables. Times that are uneven and recur in each hour now count as a timetable.

**Tests.** `TestVaryingDelaysOfEndLabelsKeepTheHours`, `TestLateEndLabelsOfAFileThatOmitsZerosKeepTheHours`, `TestExactEndLabelsOfShortIntervalsWithSeveralDoorsKeepTheHours`, `TestExactEndLabelsOfTimetabledRoutesKeepTheHours`.

**Record numbers.** A column that differs in each row hid the doors, so their late labels stayed wrong. Columns with over 64 values are now ignored for this (`TestRecordNumbersDoNotHideTheDoorsOfLateEndLabels`).

**Cost.** A timetable whose routes all leave in the first minutes of a common interval equals a logger with several doors. [Such a file is refused](k290-trips-or-intervals.md).
