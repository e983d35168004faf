# O6: the round after a restart of all depots saves too few updates (open on few cores)

**Found by** a model, in the [promise check](../promise-check.md).

**Symptom.** In `overload/restart.toml`, the round after an outage of 16 s saves under 99%.

**Cause.** That round has 13 of its 15 s, and more work than others. In a trace, its 1,000 units and the 1,000 of the next sample each compared three depots, those of the
interrupted round asked for their outcome, and 4,000 checked in at once. Idle units made only about 550 comparisons. The processors were saturated throughout, half of them by the simulated units.

**Change.** Idle units [yield their handshakes](o7-returning-units-fail.md), and [multiply no check-ins](k190-check-ins-multiply.md).

| Busy machine | Saved of 1,000 after the outage |
| --- | --- |
| Before, two runs on seven cores | 752, 958 |
| After, one run on eight cores | 1,000; the whole scenario passed |

The runs differ by a core, so they do not show what the changes gain. A healthy round needs 45 to 58 core-seconds of the depots alone, so four cores cannot reach 99%.
The 17% and 10% after a real power loss were those of the round in which it happened.

**Test.** The case `restart` of `TestOpenBugOverload` runs on four cores, and is expected to fail. `TestScenariosAtTheirStatedLimitsUnderOverload` requires a pass on eight, which a second run confirmed.
