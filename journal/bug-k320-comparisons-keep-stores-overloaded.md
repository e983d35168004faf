# K320: retried polls and failed comparisons kept the stores overloaded

**Found by** a model, in traces of `compact/short-period.toml`, which still collapsed after [K190](bug-k190-check-ins-multiply.md).

**Symptom.** After a few busy seconds, rounds of 8 or 10 s saved a third to two thirds of their updates, and stayed there although the cause had ended.

**Causes.** Two loops added load to stores that were already behind.

- The handshake of a long poll timed out after one failover timeout. The unit then dialed a further store, so 2,000 sampled units opened 12,000 polls instead of 6,500.
- Stores that are slow at a deadline make the whole fleet miss a round. A quarter of it then compared depots in each period. In the trace, 3,500 of those comparisons timed out in
  each round and about 200 succeeded, so the load never fell.

The [earlier fallback to TLS](bug-k228-late-check-in-fallback.md) was suspected, and is no cause: the rounds had collapsed before the first such request.

**Fix.** The poll of a sampled unit extends a short failover timeout for its handshake threefold, up to 3 s; one of its three depots is honest. The first check-in that took over a failover timeout counts as an outage,
so an idle unit postpones its comparison. After a failed comparison, it tries again in one of 16 periods.

The scenario ran with a period of 10 s on eleven cores of a busy machine. All stores were paused for 6 s across a deadline. Each row is one run. Unless stated, a slow check-in counts as an outage, and a poll waits 6 s.

| Variant | Saved of about 1,400 in the six rounds from the pause |
| --- | --- |
| A quarter tries again | 860, 623, 838, 908, 867, 960 |
| The same, with five times the timeout for a comparison | 1,130, 862, 1,100, 918, 953, 944 |
| A unit tries again only after a check-in within an eighth of the timeout | 1,101, 1,332, 1,112, 1,188, 1,276, 1,412 |
| A sixteenth, with twice the timeout | 1,269, 1,110, 1,362, 1,445, 1,379, 1,438 |
| A sixteenth | 1,352, 1,384, 1,419, 1,404, 1,368, 1,407 |
| The same again, five rounds | 1,405, 1,374, 1,417, 1,447, 1,392 |
| A sixteenth, and polls wait 2 s as before, five rounds | 872, 716, 650, 966, 1,375 |
| A sixteenth, and polls wait 3 s, five rounds. Kept. | 1,404, 1,408, 1,433, 1,377, 1,400 |

The load of the host varied between the runs, and was lowest in the last.

**Two regressions of the first version.** Polls waited three failover timeouts at every period. In [`overload/memory.toml`](bug-o2-memory-and-disk.md), where that is 15 s, four runs saved 66 to 349 updates at the
highest load instead of 569 to 817, and 0 to 249 of 300 in the next round instead of all. Probably the stores then served handshakes that units used to abandon. Periods from 15 s are unchanged now.
A model tester also saw that a unit whose check-ins are always slow would never compare while idle.

**Tests.** `TestSampledUnitKeepsItsPollsInTheBacklogOfFullListeners`, `TestIdleUnitWhoseCheckInsStaySlowComparesDepots`, `TestIdleUnitPostponesItsComparisonAfterASlowCheckIn`, `TestFewIdleUnitsRepeatAFailedComparisonInTheNextPeriod`.

**Cost.** After a failed comparison, an idle unit learns of a new release later: at a sampling rate of a tenth after about six periods instead of three, and as before within 24 rounds.
With periods below 15 s, a sampled unit replaces the poll at a silent store up to 2 s later.
