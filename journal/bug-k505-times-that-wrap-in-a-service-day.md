# K505: times after midnight of a service date counted a day early

**Found by** a model tester of the clients. In a file `service_date,time,boardings` whose days run from 03:00 to 02:45, 72 of 672 hours had the counts of the next night, without a warning.

**Cause.** Only times from `24:00` belonged to the next day. The reader ignored that `00:00` followed `23:45` of the same date.

**Fix.** In a column of service dates, the rows vote on that meaning (`serviceDayRun`). Each wrap from the evening to the first hours of the same date counts for it. A date that starts before 03:00 or continues after a wrap, and any other descent, counts against it. A wrap must land before 03:00.

A model tester of the fix found that its first version lacked the last two conditions, and moved the first trips of a second direction to the next day. Another found that again behind a first direction that runs past midnight, and then that a rule on pauses misread a last night trip. Rows from 03:00 to 04:59 now have their own vote: they move only if such rows mostly end their date, or are nearer to the night before them than to the morning after them. That last condition answers a third find, of several directions that all run past 03:00.

**Tests.** `TestTripsFromThreeToFiveBelongToTheNextDayOnlyIfTheyEndTheirServiceDate`, `TestTimesThatWrapWithinAServiceDateBelongToTheNextDay`, and `TestCalendarDatesInAServiceDateColumnAreReadAsWritten` for files that must not change.

**Limit.** A file that is sorted by date and time, or whose routes follow each other within a date, may have no such sign, and is read as written (`TestSortedTimesOfAServiceDateBelongToTheNextDay`, expected to fail).
The rows from 03:00 have one meaning per file, so a file with both first and last trips in those hours has some on the wrong day (`TestLastTripsOfSomeNightsBesideEarlyTripsOfASecondDirectionKeepTheirDays`, expected to fail). Release 0.3.0 misread or refused it. A decision per row would need the rows after it, which the reader does not have yet.
