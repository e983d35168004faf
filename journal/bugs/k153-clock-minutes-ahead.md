# K153: a clock that was minutes ahead could end an open hour

**Found by** a model tester of the unit, by reading; the test below reproduced the wrong flag.

**Symptom.** After a start, the forecast of a trainer command could record the noisy count of an hour to which the sensor still added rows. The low value stayed.

**Cause.** Until a second block arrives, a unit has only a lower bound on the time. It took its own clock for verified if that was less than 15 minutes after the bound.

**Fix.** The clock is unverified whenever a quarter of an hour, and so possibly a local hour, starts between the bound and it. The last hour of the file then gets no noisy count yet. The forecast is repeated once the clock is verified; a second model tester found that it stayed for up to an hour.

**Tests.** `TestClockThatIsMinutesAheadEndsNoHour` and `TestForecastIsRepeatedOnceTheClockIsVerified`, with `TestUnverifiedClockRecordsNoOpenHours`.

**Cost.** Until the next block, a trainer command may predict without the latest hour.
