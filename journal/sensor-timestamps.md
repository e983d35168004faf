# Timestamps that were misread silently

Seven files with the counts of one clean file gave other series with exit code 0: spreadsheet rounding, two zones in the header, two kinds of ranges, a two-digit year first, and Vancouver after it stopped changing its clocks.

## Notations

Each ambiguity became one more vote over the whole file, as the order of day and month already was.

| Ambiguity | Vote | Rejected |
| --- | --- | --- |
| `07:00-08:00`, range or offset | Rows that are valid only as one | Deciding by row: one row a day of a file with the offset -08:00 looks like a range |
| `26/03/02`, year first or last | The field that stays equal between consecutive dates is the year | Validity: both readings are nearly always valid |
| `06:59:59.995` | Rounded if more rows are on their minute than in its middle | Always rounding: it moves events, and inclusive ends such as `07:59:59.999`, to the next hour |

What remains unknown is caught by its effect: days a month apart, hours with two rows beside hours with none, a day folded into 12 hours, many offsets, or a tenth of the rows with one form error. The limit was half of the rows, which a file without its afternoons passed.

## Time zone rules

Go 1.26.8 embeds IANA release 2025c, and prefers the system's database, which is often older. We found no maintained Go module with newer data, and the repository holds no third-party data. A comparison of all zones of 2025c with 2026f, from 2021 to 2030, showed 15 names that differ. `zonerules.go` states those changes, and yields to a database that has them.

Go has no call that prefers its embedded database, so a system with release 2021a still put Mexico City on summer time. The table therefore holds POSIX TZ rules, which can also express Cairo's and Nuuk's seasons, and goes back to 2021a. Compared hour by hour with 2026c, 2021a with the table agrees from May 2025 to 2030 in all zones but two in Antarctica and those that changed after 2026c. [It now goes back to 2011](bugs/w10-outdated-zones.md). Refusing an outdated database would have stopped units that can be corrected.
