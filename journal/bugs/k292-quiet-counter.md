# K292: a quiet running total became mostly gaps, and some wrong counts

**Found by** a model tester of the clients, as a lead from generated files.

**Symptom.** A counter with a reading every five minutes, 8% of them `NA`, lost most of its hours, and the hour after its reset had the passengers of two. A counter with a few passengers a day lost a day after a reset.

**Causes.**

- Any row without a count removed its hour, and with it the next, although a running total needs only the last reading.
- If the hour of the reset was removed on all nearby days, the next one counted as the start of the service, and so as the reset.
- A total that restarted and reached its earlier value looked like a run of wrong readings, all of which became gaps.

**Fix.** Only a missing last reading removes an hour. An hour starts the service only if the hour before it has no reading; two hours of `NA` count as a closure, as a second model tester required. If a total returns exactly, the hours in between were empty in both explanations, and stay.

**Tests.** `TestRunningTotalNeedsOnlyTheLastReadingOfEachHour`, `TestCounterThatWritesNAAtNightKeepsItsFirstHour`, `TestHourAfterAnIncompleteResetIsNoReset`, `TestQuietCounterThatReturnsToItsTotalKeepsItsEmptyHours`. No cost.
