# K673: exact serial days were rounded to the minute

**Found by** a model tester of the clients. Trips from hh:59:30 counted in the next hour, which made 9% of the hours of a file with six trips an hour wrong. Release 0.3.0 does the same.

**Cause.** `convertDays` always returned a whole minute, however many decimals the number had.

**Fix.** The rows vote (`restoreSeconds`). A file keeps its seconds if over a fifth of the rows that have any are more than 15 s from a minute, and not beside a multiple of five minutes.

The first version kept the seconds of every file. A model tester of the fix showed that it misread 1,928 of 2,160 hours that a spreadsheet had filled with the step 0.0416666, and refused labels with 10 s of jitter.

**Tests.** `TestSerialDaysWithManyDecimalsKeepTheirSeconds` failed without the fix, and `TestInexactSerialDaysOfIntervalsKeepTheirMinutes` with its first version. `TestTruncatedSerialDaysKeepTheirMinutes` covers what must not change.

**Cost.** A file with seconds is read two or three times at a start.
