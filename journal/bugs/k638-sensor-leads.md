# K638: leads of the model testers of sensor files

| Lead | Result |
| --- | --- |
| In a newest-first export, one of the two hours that the clock repeats was recorded with the other's count | Fixed. While the top row is in that hour, the reader does not know the order yet, so both hours wait for the next export (`TestNewestFirstExportThatStartsInTheRepeatedHourGivesNoWrongCount`). |
| The first rows of a file with zeros in its gaps move earlier, and get second noisy counts | Fixed with K635 |
| An old unit may draw an hour between a swap and its activation | No bug, by reading: stores accept the new unit's report only once it is active, and the old key is revoked by then. |
| A repaired unit returns with its old `noisy-hours.bin`, and draws the hours of its substitute | It equals a unit that was switched off while its sensor ran. The manual asks for the record of the unit that is replaced. |
| Rows that start with `#` vanish | They are comments; see K306. |
| An unquoted `1,051` before an empty last column is read as 1 | The line equals the count 1 with the note `051` and a trailing delimiter. Thousands separators need quotes. |
| A day of taps that is missing from one export and then returns withheld 17 hours | Not traced. A move has the same two snapshots, and the unit withholds what is unclear. |
| Files with one door, `All` and repeated intervals were refused, and now have a few wrong hours | Not traced. Presumably the subtotals had looked like copies, and the repeats now add up as K450 describes. |
| A Sunday forecast of Monday's peak is a quarter low at a stop that closes on weekends | Not examined; one run of the local model. |
