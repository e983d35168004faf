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

## The remaining wrong counts

After those fixes, 5 of 2,000 declared files and 32 of 2,500 hourly ones still had a wrong count.

| Fault | Files | Fix | Rejected |
| --- | --- | --- | --- |
| A torn line among unordered rows with omitted zeros left its hour too low. | 5 | A whole time makes its hour a gap. A line without one refuses an unordered file, since any hour may be too low. | Only the gap: each of the five also has a line that is torn inside its time. |
| Service days that are sorted by date and time counted the night a day early. | 28 | None: such a file equals one of calendar dates byte for byte, and the manual states that. | Requiring `service_day_start` for each `service_date` with times before 05:00, in b539a326. It refused the tutorial's own hourly files, which must need no declaration. |
| A lost, copied or shuffled row beside the repeated hour moved a row to the other occurrence. | 4 | The hours are gaps if one occurrence has no row, if the row below is over 12 hours away, if a repeated end label has no or several rows for the interval before, or if equal counts stand beside an hour without rows. | Counting a single row as the first occurrence, as for files with 24 rows on every day: a lost row looks the same. |

A test of each single damage at each row near the change, in both orders and with three kinds of labels, failed in 25
cases, and still in 12 after the first version of the fix. 7,500 further hourly files showed two more kinds, in
two files each. A copied end label swapped both occurrences if a later row had its count. A first line that was torn
inside its count had no lines above it to show that. Both now give gaps. The second line alone cannot decide that,
because some writers omit an empty last field, so nine lines do.

## What remains

With that rejected requirement, none of 10,000 hourly and 2,000 declared files had a wrong count. Without it, the sorted service days remain wrong unless declared, as in 0.4.0. The five above are refused. The price is one or more
gaps that 0.4.0 read correctly in 32 of the first 2,500 hourly files, against 19 before.
 Two faults that cancel, such as a copied and a lost row in the repeated hour, still
look like an undamaged file.
