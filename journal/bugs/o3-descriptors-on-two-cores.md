# O3: rounds collapse at the descriptor limit on two cores (open)

**Found by** a model, in the [overload scenarios](../overload-scenarios.md#saturated-cores).

**Symptom.** If all 14 daemons and 2,000 units of `overload/descriptors.toml` share two cores, the rounds after the overload are void. On four cores the scenario
passed once, with 800, 686, 100 and 100 updates in its last rounds. A later run saved 602 at the highest load, under 85% of its peak, and all updates after it.

**Cause.** The simulated units take the cores too, so a handshake outlasts the 2 s after which a full listener may evict it. As in [O1](o1-saturated-processor.md),
all the units that missed a round are sampled.

**Attempt.** A full listener now [says that it is overloaded](o7-returning-units-fail.md), and units without a current view yield. One run each, side by side:

| Saved of | 400 | 800 | 2,000 | 100 | 100 | Longest round |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 315 | 78 | 4 | 0 | 5 | 56 s |
| After | 176 | 105 | 12 | 0 | 0 | 17 s |

Units end their rounds sooner, but no more updates are saved. The systemd unit grants a million descriptors.

**Test.** The case `descriptors` of `TestOpenBugOverload` runs on two cores, and is expected to fail. On four, `TestScenariosAtTheirStatedLimitsOfDescriptorsOnFourCores` requires a pass, since [invitations follow the listener](../overload-waste.md).
On eight, `TestScenariosAtTheirStatedLimitsUnderOverload` requires a pass. It passed there alone, with 1,130 updates at the highest load; of two runs that shared those cores with other networks, one failed as on four.
