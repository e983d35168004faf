# K157: two days beside a change of the interval became gaps

**Found by** a model tester of the clients.

**Symptom.** After a logger changed from 15 to 60 minutes, 48 complete hours were gaps.

**Cause.** The shortest interval of five days applied to all of the middle day.

**Fix.** Twelve or more consecutive hours with the same evenly spaced times keep their own interval, if their sums are nearer to those of other days than lost rows would leave them.

The five days could also show neither interval, so incomplete sums passed. The days before or after are then searched apart.

**Tests.** `TestSumThatLacksAnIntervalBesideAChangeOfTheIntervalIsAGap`, `TestHoursBesideAChangeOfTheIntervalAreComplete`, `TestDayThatLacksEverySecondRowIsNoChangeOfTheInterval`.

**Cost.** None. The first 11 hours after the change are gaps until the twelfth arrives.
