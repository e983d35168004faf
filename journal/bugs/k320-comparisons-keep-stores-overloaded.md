# K320: failed comparisons and retried polls kept the stores overloaded (fixed in part)

**Found by** a model, in traces of `compact/short-period.toml`, which still collapsed after [K190](k190-check-ins-multiply.md).

**Symptom.** After a few busy seconds, rounds of 8 or 10 s saved a third to two thirds of their updates, and stayed there although the cause had ended.

**Causes.** Two loops added load to stores that were already behind.

1. Stores that are slow at a deadline make the whole fleet miss a round. A quarter of it then compared depots in each period. In the trace, 3,500 of those comparisons timed out in
   each round and about 200 succeeded, so the load never fell.
2. The handshake of a long poll times out after one failover timeout. The unit then dials a further store, so 2,000 sampled units open 12,000 polls instead of 6,500.

The [earlier fallback to TLS](k228-late-check-in-fallback.md) was suspected, and is no cause: the rounds had collapsed before the first such request.

**Fix of the first.** After a failed comparison, an idle unit tries again in one of 16 periods. Its first check-in that takes over a failover timeout counts as an outage, so it postpones the comparison.
At first every slow check-in counted. A model tester saw that a unit whose link is always that slow would then never compare while idle.

The scenario ran with a period of 10 s on eleven cores of a host whose other load varied. All stores were paused for 6 s across a deadline. Each row is one run, in which a slow check-in counted as an outage.

| Units that try again | A poll waits | Saved of about 1,400 in the rounds from the pause |
| --- | --- | --- |
| A quarter | 6 s | 860, 623, 838, 908, 867, 960 |
| A quarter, with five times the timeout | 6 s | 1,130, 862, 1,100, 918, 953, 944 |
| A quarter of those with a prompt check-in | 6 s | 1,101, 1,332, 1,112, 1,188, 1,276, 1,412 |
| A sixteenth, with twice the timeout | 6 s | 1,269, 1,110, 1,362, 1,445, 1,379, 1,438 |
| A sixteenth, two runs | 6 s | 1,352, 1,384, 1,419, 1,404, 1,368, 1,407; and 1,405, 1,374, 1,417, 1,447, 1,392 |
| A sixteenth | 3 s | 1,404, 1,408, 1,433, 1,377, 1,400 |
| A sixteenth. Kept. | 2 s, as before | 872, 716, 650, 966, 1,375 |

**Failed attempt on the second.** Polls of sampled units waited three failover timeouts, and later at most 3 s. With the first, `short-period` recovered from a dip and saved 98.3% in 20 rounds. But stores that are
really saturated saved less, probably because they served handshakes that units used to abandon. The runs vary too much to prove that, and both versions were undone.

| Saved at the highest load | As before | With the longer wait |
| --- | --- | --- |
| `overload/memory` | 379, 569, 817, 1,234 | 66, 285, 286, 349 |
| `overload/descriptors` on four cores | 602, 686 | 270, 571; 0 beside other work |
| `overload/disk` | 54 to 58 | 34 and 13 |

**Tests.** `TestIdleUnitPostponesItsComparisonAfterASlowCheckIn`, `TestFewIdleUnitsRepeatAFailedComparisonInTheNextPeriod`, `TestIdleUnitWhoseCheckInsStaySlowComparesDepots`.
For the second loop, `TestSampledUnitKeepsItsPollsInTheBacklogOfFullListeners` and the case `short-period` of `TestOpenBugOverload` are expected to fail.

**Cost.** After a failed comparison, an idle unit learns of a new release later: at a sampling rate of a tenth after about six periods instead of three, and as before within 24 rounds.
