# Declared sensor formats

## Problem

The reader of release 0.4.0 derived doors, intervals, trips, subtotals, resets and service days from statistics over the whole file. Eighteen votes and several passes chose a reading, and an appended row could overturn it for all earlier hours. Each fix added a threshold, and each threshold had a file on its wrong side: doors that lost over a twentieth of their rows became routes, a route with a late Sunday start became a failing door, and a counter that wrapped became one that was reset. These pairs of files are equal, or nearly so. The answer is not in them.

## Options

| Option | Result |
| --- | --- |
| Keep the statistics, and fix each case | Tried up to 0.4.0. The package doubled to 7,553 lines with its noise records, and eight entries of the README's known issues were still wrong or missing counts of the reader. |
| Declare everything, also the spelling of dates | Not built. The simplest file would need a configuration, and the spelling has evidence in single lines. |
| Find the syntax, declare the meaning | Chosen. |

## Design

- **Layout.** The declaration and the header give one of three kinds of rows: intervals, trips or samples. No row takes part. An hour of intervals is complete with `intervals × expected keys` rows.
- **Identity.** A row's identity is its interval or exact time, and its key. A second row of an identity is a copy, a declared correction or addend, or a conflict. What differs names the missing key: the time (`interval`), another column (`key_columns`), or only the count (`repeated_row`). One mechanism thus replaces the detectors of doors, trips, overlaps, row numbers and scattered hours.
- **Spelling.** The first line with only one reading decides a convention, and the reader restarts at once if lines above depended on it. The majority no longer wins. It can only refuse the file.
- **Thresholds** refuse a file or make a gap, and never choose between two counts. The checks for undeclared running totals, 12-hour clocks and end labels stay in that role.
- **Statistics** moved to `sensor init`, where a person sees their result once.

Four keys were not in the plan. `repeated_row` separates corrections from passengers, and `counter_reset` resets from wraps. `date_order` and `decimal_separator` became necessary once the majority stopped deciding: every refusal needs a remedy other than an edit of the export.

## Tests

`exports_test.go` draws an export from 6 intervals, 3 numbers of doors, 3 periods (two with a change of the clock) and 10 switches, and writes known counts. Four properties hold for 600 seeds, of which the suite runs 120: each hour is exact or a gap under seven kinds of damage; an undeclared export is refused with a key, or exact; each prefix of a growing file is exact; a proposal is exact once its questions are answered.

900 generated files with one row per hour, in 20 notations, 4 orders and 4 kinds of damage, went through `predict` of both releases:

| Result | First version | Final version |
| --- | --- | --- |
| Same counts | 753 | 798 |
| Both refuse | 43 | 43 |
| Only 0.4.0 refuses: labels a few seconds around the full hour | 29 | 29 |
| Only this reader refuses | 37 | 7 |
| Some hours differ | 38 | 23 |

The last 7 have a column `service_date`, and are shuffled or sorted as text, so their dates seem to wrap. In the 23, one release has a gap where the other has a count, or 0.4.0 had put a row that was seconds early into the previous hour.

## Wrong guesses

- **Refuse each `service_date` with night hours.** No file shows whether sorted night rows belong to the next day, so that seemed the only exact rule. It refused the tutorial's own files, which have all 24 calendar hours. An hourly file is now refused only if its dates wrap or its service pauses after midnight. The sorted file with all 24 hours stays undetectable.
- **An hourly row on the rarer side of the full hour is ambiguous.** That refused files with one row at any minute of each hour, the largest part of the 37 above. The rule now applies only while the rows above cluster at the full hour.
- **Keep each convention across a restart.** A row that was read under the wrong header had already decided other conventions. Only the one that caused the restart is kept.
- **Count the rows of the repeated hour.** A lost row of the first occurrence lets a row of the second take its place, so the first looks complete. Both occurrences must be complete. With end labels, the hour before them depends on that too. For trips and omitted zeros no count shows the boundary, so these hours are gaps: two or three a year.
- **Keep every row to compare repeats.** 16 bytes for each of 32 million samples a year do not fit a unit, so this was not built. Intervals keep a window of 100,000 to 200,000 rows and one bit per row, which turns a more distant repeat into a gap.

## Cost

Whole commands on two cores of a loaded machine, three alternating runs each, with equal output. The differences are indicative only.

| Input | 0.4.0 | Declared |
| --- | --- | --- |
| `predict`, 504 hourly rows | 0.01 s | 0.01 s |
| `predict`, 87,600 hourly rows | 0.73 to 0.79 s | 0.41 to 0.46 s |
| `predict`, 2.1 million rows of minutes and 4 doors | 3.60 to 3.64 s | 3.85 to 4.68 s |
| `evaluate`, 1 million trips of 200 stops | 4.0 to 5.6 s | 2.9 to 3.3 s |

The profile of `BenchmarkReadYearOfMinutes` is flat: 36% of the read splits lines, 25% parses times, and 15% compares rows. A unit pays this once per start, so it was left.

The plan was 2,200 lines for the series and the reader. They have about 4,300: 550 for the series, 500 for `sensor init`, 1,200 for the spellings of times and numbers and for time zones, which all had to keep their results, and the rest for rows, hours, checks and the follower.
