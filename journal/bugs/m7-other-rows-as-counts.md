# M7: totals, reordered columns and a second counter were read as the count

**Found by** a model tester of the connectors.

**Symptom.** The total of a day became the count of 00:00 at a stop without night service. After a second header with swapped columns, alightings were read as boardings. `--stop '*' --aggregation increase` returned only the last counter.

**Cause.** A total was ignored only beside rows of its own hour. Only an identical header was recognized. An hour kept one running total.

**Fix.** Totals are kept apart, and count only in an hour without other rows that is not the only such total of its day. A later header with the same names sets the order, and one with other names refuses the file. Each stop has its own running total; counters that no stop column separates are refused.

**Test.** `TestTotalsAreNoCounts`, `TestLaterHeaderMayReorderTheColumns`, `TestRunningTotalsOfAllStopsAddUp`, `TestCountersThatNoColumnSeparatesAreRefused`.

**Cost.** None.
