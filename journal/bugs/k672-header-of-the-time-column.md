# K672: the header of the time column was ignored beside a `timestamp` column of dates

**Found by** a model tester of the clients. With `timestamp,hour_ending` every hour was one late, and with `timestamp,Time (UTC)` five. Release 0.3.0 does the same.

**Cause.** The parser added the time column to a timestamp without a time of day, but the interval label and the time zone came only from the name of the timestamp column.

**Fix.** The rows vote on which column has the time of day. If it is the time column, the file is read again with that column's label and zone. Beside full timestamps, it is still ignored.

**Tests.** `TestHeaderOfTheTimeColumnAppliesOnlyIfTheTimestampsAreDates` and `TestHeaderOfTheTimeColumnAppliesToEachStop` failed without the fix.

**Cost.** Such a file is read two or three times at a start, and after each rewrite.
