# K291: a door that failed in a file's only weekend gave low sums

**Found by** a model reviewer of test edits: the shortest file of `TestSumThatLacksTheRowsOfADoorIsAGap` had grown from one week to two. With one week it failed.

**Symptom.** A door that stopped on Saturday evening halved the last 30 counts.

**Cause.** Without a second weekend to compare with, any rows that were missing on a weekend counted as a route that pauses.

**Fix.** That holds only if the rows neither stop nor return during a service day, and are not missing on Friday or Monday too.

**Test.** That test, with both lengths, and `TestOutagesAroundTheOnlyWeekendAreGaps` for the cases that a second model tester found.

**Cost.** A route that starts late or ends early on weekends gives gaps until the file has a second weekend.
