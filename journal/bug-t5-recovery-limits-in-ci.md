# T5: CI does not check the stated recovery limits

**Found by** a model, by reading `faults_test.go`.

**Cause.** CI runs eleven networks at once, and replaces each recovery limit by 120 s. Those networks [saturate a smaller machine](bug-t1-fault-scenarios-need-cores.md), where a limit of 5 s
would measure the machine. One after another, they do not fit into CI's time.

**Fix.** `make slow` runs every fault scenario from its unchanged file (`TestScenariosAtTheirStatedLimits`), and each Byzantine behavior alone (`TestEachBehaviorAlone`). CI is unchanged.
`soak.toml`, which had not run that way, passed on three cores: 500 rounds, 99.4% saved, all audited.
