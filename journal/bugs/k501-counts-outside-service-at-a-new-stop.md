# K501: a new stop forecast passengers for hours without service

**Found by** a model tester of the clients. With 13 days of rows from 06:00 to 22:00, `forecast.json` had 8 to 31 passengers for the night hours, where the manual promises `null`.

**Cause.** `Series.IsOutsideService` required two weeks without a reading in that hour of the week.

**Fix.** Until two weeks cover an hour, the same hour of the other weekdays or weekend days decides, or else that of all days. An hour is `null` only after two gaps and no reading.

Model testers of the fix found that its first two versions were too eager: one made a stop's whole first week `null`, and the other a day that followed one outage by a week.

**Tests.** `TestNewStopHasNoCountOutsideItsService`, `TestOneOutageInTheFirstWeeksIsNotOutsideService`

**Limit.** A stop that closes on only one day of the week has counts for it until the second week shows that (`TestStopHasNoCountOnADayOnWhichItHasClosedTwice`). Before that, its file equals that of a stop with one outage, so no rule can serve both. An outage of a whole first weekend looks like a closure. With a single day of readings, a night looks like an outage and has counts, so the test starts at two days.
