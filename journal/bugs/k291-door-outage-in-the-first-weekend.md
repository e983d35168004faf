# K291: a door that failed in a file's only weekend gave low sums

**Found by** a model reviewer of test edits: the shortest file of `TestSumThatLacksTheRowsOfADoorIsAGap` had grown from one week to two. With one week it failed.

**Symptom.** A door that stopped on Saturday evening halved the last 30 counts.

**Cause.** Without a second weekend to compare with, any rows that were missing on a weekend counted as a route that pauses.

**Fix.** That holds only if the rows neither stop nor return during a service day, and are not missing on Friday or Monday too.

**Test.** That test, with both lengths, and `TestOutagesAroundTheOnlyWeekendAreGaps` for the cases that a second model tester found.

**A regression of that fix**, found by a third model tester: a route that starts late or ends early on weekends gave gaps until the file had a second weekend. Rows that lack the same runs of two hours or more on Saturday and Sunday, in a file without other missing doors, are now a schedule (`TestRouteWithShorterServiceOnTheOnlyWeekendGivesCompleteSums`). Of 300 generated files with weekend schedules, outages and lost rows, 16 got their hours back and none got worse.

**Still open.** A route with other times on Saturday than on Sunday has the same rows as a door with two outages, so those hours are gaps until the second weekend (`TestRouteThatStartsAtDifferentTimesOnTheOnlyWeekendGivesCompleteSums`, expected to fail). Undoing the fix would give low sums instead.
