# T9: tests in real time can fail on a starved machine (no separate bug)

**Found by** a model, as a possibility in the [search for flaky tests](../flaky-tests.md). No failure is recorded beyond [T1](t1-fault-scenarios-need-cores.md),
[T3](t3-separate-machines-test.md) and [T11](t11-parallel-tests-share-descriptor-budget.md).

Tests of real processes need real time, and a round that gets no processor is rightly void. CI therefore compiles first, and gives each package four cores. The packages `e2e`, `audit`,
`unit` and `fedledger-bench` passed together on eleven cores of a busy machine, in one run. That does not exclude a rare failure.
