# T1, T3 to T6: fault tests on too few cores (open)

**Found by** a model, in the [measurements on a busy machine](busy-machine.md).

**Cause.** `TestExternalFaultScenarios` starts eleven networks with periods from 4 s, which need about 1,000 core-seconds together. With fewer
than about 24 free cores, units miss their deadlines. That is the [open overload bug](bug-o1-overload-outlasts-its-cause.md) on saturated
processors; T3 and T4 have the same trigger. CI ran up to three other tests with networks beside it.

**Change.** CI gives the unchanged test a step of its own. `make slow` runs every fault scenario with the recovery limits that its file
states, and each Byzantine behavior alone. The test still fails on 16 cores.
