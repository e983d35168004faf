# K673: exact serial days were rounded to the minute

**Found by** a model tester of the clients. Trips from hh:59:30 counted in the next hour, which made 9% of the hours of a file with six trips an hour wrong. Release 0.3.0 does the same.

**Cause.** `convertDays` always returned a whole minute, however many decimals the number had.

**Fix.** If no whole minute gives the written decimals, rounded or truncated, it returns the nearest second. The rule for early seconds then applies as for any other timestamp.

**Tests.** `TestSerialDaysWithManyDecimalsKeepTheirSeconds` failed without the fix. `TestTruncatedSerialDaysKeepTheirMinutes` covers what must not change.

**Cost.** Start labels that are 6 to 30 s early now count in the previous hour, as they do in every other notation.
