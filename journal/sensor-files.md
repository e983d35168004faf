# Reading real sensor files

**Problem.** The first reader ignored offsets, averaged every column, and refused a file for one bad line. Real exports gave wrong numbers without a message, and a power loss ended a unit's training for good. It read the whole file twice in each round: 6 s for a year of per-minute rows, with a limit of 32 MiB.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The index of an hour | Local hours merge the repeated hour. UTC hours split an hourly file of India or Adelaide in the middle. | Local hours, numbered by the UTC hour in which they start. Lags of a day and a week follow the local clock. |
| A growing file | Reading only the tail fails for files sorted by route or newest first. A saved offset is one more file that can be damaged. | The offset and the hourly totals stay in memory. Checksums of 32 KiB at both ends detect a rewrite. An edit in the middle that keeps the length and comes with an append is seen only at the next start. |
| Day or month first | "The first failing line decides" lets a torn line decide. Two passes double the time. | Rows vote in one pass, and the file is read again only if the winner changes some row. |
| Torn quotes | `encoding/csv` on the whole stream swallows the rows below an open quote. `LazyQuotes` reads the torn `"2` of `"21"` as 2. | Up to 16 lines are joined only if they then parse. |
| Duplicates under a sum | Comparing time and count drops a fare class with an equal count. Remembering all rows grows with the file. | A hash of all fields, for the last 100,000 to 200,000 rows. |
| A missing quarter hour | Any set of minutes that 90% of the hours share also matches a timetable, whose last hour has fewer trips. | Only an even division of the hour from minute 0, in a file without trips, makes the hour a gap. |
| Stray dates | Keeping the largest cluster drops the days after an outage. | Small clusters outside the main ones go if their lines are out of order, or if they are 180 days away. |
| Data that is no sensor file | Passing on whatever the reader refuses would give a trainer exact readings because of a misspelled column. | `raw_data = true`, at the cost of an upgrade step. |

`evaluate` replaced a missing lag with the daily mean, which made `previous_week` look far worse than it is. Scoring each predictor on its own hours would compare different hours, so all are scored on their intersection.

Not handled: files with a column per hour, and files with a row per passenger and no count.

## Findings of an independent trial

Eleven new files found two wrong results. Rows per trip with only a date and an hour (10, 10, 5, 15)
gave 30, because equal rows counted once. Adding all rows would double an export that overlaps the
previous one, so the file decides: if rows that differ only in the count are frequent, no column
identifies a row, and equal rows add up too. A turnstile's running total was summed as a flow, and is
now refused.

## Running totals and end labels

A counter with a daily reset has nearly all its decreases at one time of day, and a real profile does not. That test
flagged no prefix of any of the 675 Montevideo stops. Written as daily counters, it detected 647 of them after a month (the others had at
most 4 passengers), and 559 after a week. Its first version refused test files that count 10, 11, 12 and have a gap.

Converting a detected counter silently was rejected: its row for 07:00 may or may not include that hour, and nothing in
the file tells which. The same holds for end labels, so only a column's name decides them, and signs in the rows cause a message.
A live file ends at midnight once a day, so that sign lapses once the unit has seen it end at another time.

Seventeen further files found four kinds of wrong results, all fixed: subtotal rows doubled each hour, sums of two hours passed for one,
an end label two seconds late moved to the next hour, and a day's last row, labelled 00:00 of the same date, moved a day back.

## Time to read large files

| Rows once a minute | At the start | In each round |
| --- | --- | --- |
| 1 year | 0.75 s | 2.6 ms |
| 10 years | 5.4 s | 3.3 ms |

Measured with `go test ./internal/learning/trainer/sensor -run FileOfYears -bench FileOfYears` on a busy AMD EPYC machine.
