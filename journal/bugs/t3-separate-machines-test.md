# T3: a test of separate machines had a void round on a starved machine (no separate bug)

**Found by** a model, in the [results of the restored tests](../restored-tests.md#results).

`TestSeparateMachinesShareOnlyScenarioAndAddresses` runs 21 daemons with rounds of 2.5 s. It failed once, on two cores that it shared at a load average of 100. That is the
lack of processors of [T1](t1-fault-scenarios-need-cores.md), and a round without updates is rightly void. The test is unchanged. It passed beside three other packages on eleven cores; the
starved run was not repeated.
