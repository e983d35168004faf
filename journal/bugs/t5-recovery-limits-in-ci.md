# T5: CI did not check the stated recovery limits

**Found by** a model, by reading `faults_test.go`.

**Cause.** CI runs eleven networks at once, and replaces each recovery limit by 120 s. Those networks [saturate the cores](t1-fault-scenarios-need-cores.md), where a limit of 5 s
would measure the machine: with 1.4 cores per network, a recovery from full disks took 4.3 s.

**Fix.** A further step of CI runs the five scenarios that state such limits from their unchanged files, with six cores each (`TestScenariosAtTheirStatedLimits`). In two runs with 2.2 and 2.5 cores
each, no recovery took half of its limit. `make slow` runs all fault scenarios that way, and each Byzantine behavior alone (`TestEachBehaviorAlone`).

**Cost.** CI took a minute longer. The unchanged files now also run [in virtual time](../whole-system-simulation.md), where computation and fsync take no time. The step therefore stays for
`clock-steps.toml`, `lost-disks.toml` and `partition.toml`. `TestExternalOutagesAndPowerLossInTheLatestVersion` runs the other two with real processes.
