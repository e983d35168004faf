# K505: times after midnight of a service date counted a day early

**Found by** a model tester of the clients. In a file `service_date,time,boardings` whose days run from 03:00 to 02:45, 72 of 672 hours had the counts of the next night, without a warning.

**Cause.** Only times from `24:00` belonged to the next day. The reader ignored that `00:00` followed `23:45` of the same date.

**Fix.** In a column of service dates, the rows vote on that meaning (`serviceDayRun`). Each wrap from the evening to the first hours of the same date counts for it. A date that starts before 03:00 or continues after a wrap, and any other descent, counts against it. A wrap must land before 03:00.

A model tester of the fix found that its first version lacked the last two conditions, and moved the first trips of a second direction to the next day. Another found that again behind a first direction that runs past midnight, and then that a rule on pauses misread a last night trip. A third found files with both first and last trips from 03:00 to 04:59.

Such rows are now divided into night and morning at the end of their date, at a change of a column that was constant, such as the direction, or else at their longest pause. Each of the two hours has its own vote. If rows contradict it, or no pause is clearly the longest, both hours that they may belong to are gaps. At first all other columns had to be constant, so a tester's column of vehicles gave gaps each night (`TestVaryingColumnDoesNotHideTheStartOfTheNextDirection`).

**Tests.** `TestTripsFromThreeToFiveBelongToTheNextDayOnlyIfTheyEndTheirServiceDate`, `TestTimesThatWrapWithinAServiceDateBelongToTheNextDay`, `TestLastTripsOfSomeNightsBesideEarlyTripsOfASecondDirectionKeepTheirDays`, `TestFirstAndLastTripsInOneHourGiveNoWrongCount`, `TestServiceDayOfSeveralDoorsEndsWhereTheNextDoorStarts`, and `TestCalendarDatesInAServiceDateColumnAreReadAsWritten` for files that must not change.

**Limit.** A file that is sorted by date and time, or whose routes follow each other within a date, may have no such sign, and is read as written (`TestSortedTimesOfAServiceDateBelongToTheNextDay`, expected to fail).
That includes several directions of which only some nights run past midnight. Letting their descents abstain was rejected, because a night route with calendar dates that is sorted last has the same rows.

**Cost.** Of 1,500 generated timetables, the division gave 167 fewer wrong hours, and 9 a few more gaps. One that was misread before has more.
