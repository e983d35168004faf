# Sensor declarations and the noise log under an independent test

## Method

A generator that shares no code with the reader wrote files of 300 hours with known counts. It drew seven time zones
(with half-hour and midnight changes of the clock), seven notations, five row orders, start or end labels, doors,
omitted zeros, corrections, running totals, and about 12 lost, torn, copied or `NA` rows. Release 0.4.0 read the hourly
files as well.

## Faults and fixes

| Fault | Fix | Rejected |
| --- | --- | --- |
| With end labels, one row for 23:00 beside 00:00 of its date moved every midnight by a day. 37 of 299 shuffled orders of one file had such a pair first, and every file with AM and PM that is sorted as text has it. Release 0.4.0 read the shuffled ones correctly. | Neighbors are evidence only while the rows above are in order. A file whose first rows decide, and whose later rows are unordered, is refused: 1 of 299. | A majority of all neighbors, because an appended row could reverse it |
| With `repeated_row`, a correction in the hour that the clock repeats was taken for the second occurrence. With omitted zeros, an end label went to the hour before. | Those hours are gaps: two a year, or three with end labels. | Accepting exactly two rows per interval, because a growing file has that state after one correction |
| With `repeated_row = 'last'`, a correction to `NA` kept the withdrawn count. | The hour is a gap. | |
| After the device's noise directory was deleted, a running unit drew again the hours that only another unit had logged. | A process that sees the log shrink skips the hours up to then, and restores its copy with its next forecast. | Skipping at every start without a device log, which costs the only unit of a replaced device its latest hours |
| The exact counts of release 0.4.0 stayed in the device directory. | Migration deletes them. | |
| One report with a missing sensor key made a page of reports undecodable for stores of 0.4.0, which then got no later report from that peer. Beside six new depots, such a store counted 0 of 3 upgraded units as ready. | Only a request with `sensor_keys` gets those reports. The old store counts 2 of 3: it keeps the earlier report of the unit that lacks a key. | Removing the key from the report, which breaks its signature |

## What remains

After the fixes, 5 of 2,000 declared files have a wrong count. All omit zeros, are not in order of time, and have torn
lines, whose hour is then unknown. Of 2,500 hourly files, 28 are sorted by service date and time without a declaration,
and are wrong in 0.4.0 too. Four have one wrong hour where the clock goes back, beside a lost, copied or shuffled row;
0.4.0 is wrong in two of them.
