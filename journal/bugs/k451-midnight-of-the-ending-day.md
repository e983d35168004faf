# K451: one lost row moved the last hour of all later days back by a day

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** In a file whose end labels write midnight as 00:00 of the ending day, each 23:00 hour had the next day's count after one row of 23:00 was lost, or if the newest row came first.

**Cause.** The first 00:00 that did not follow the last hour of its date decided for the whole file.

**Fix.** The neighbors of all rows of 00:00 vote. Of 600 generated files in seven row orders, 43 improved and none got worse.

A second model tester found files that did get worse: sorted by the time of day, the late label of the next midnight had voted. It no longer does.

**Tests.** `TestLateLabelsOfOtherMidnightsDoNotMoveAnExactOne`, `TestMidnightAtTheEndOfItsDateStaysThereAfterALostRowAndInReverseOrder`.

**Cost.** Such a file is read twice at a start. Only the order of the rows shows this convention, so 00:00 in an unordered file is the start of its date, as written.
