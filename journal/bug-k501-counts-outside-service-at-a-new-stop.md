# K501: a new stop forecast passengers for hours without service

**Found by** a model tester of the clients. With 13 days of rows from 06:00 to 22:00, `forecast.json` had 8 to 31 passengers for the night hours, where the manual promises `null`.

**Cause.** `Series.IsOutsideService` required two weeks without a reading in that hour of the week.

**Fix.** An hour of the week without any reading is `null` from the first week that covers it. Before that, the same hour of the other days decides. The first version of this fix made all such hours `null`, which a model tester of the fix found.

**Test.** `TestNewStopHasNoCountOutsideItsService`

**Cost.** A gap in a stop's first week gives `null` for the same hour of its second week.
