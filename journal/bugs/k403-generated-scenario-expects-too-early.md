# K403: a generated scenario required aggregated rounds beside three faulty depots

**Found by** a model tester of the commands, as a lead. `generate 9103 --protocol-version 3` had one or two void rounds among its last three, in four runs of four.

**Cause.** The generator required more than is promised. A Byzantine fault lasts four periods, so the last one ran to the end. Changes of keys wait for each other, and each stops a depot for some seconds. In a traced run, the two void rounds coincided with the restarts of depots 4 and 5 beside the two hostile ones, which leaves four to attest. With the Byzantine fault alone, all rounds aggregated. That run had five cores. With fewer, [the lack of processors](t1-fault-scenarios-need-cores.md) probably adds to it, by delaying those changes into the last rounds; the original file passed once on eight.

**Fix.** If one of the last two faults is Byzantine, the scenario has two or four more rounds before the three that must aggregate. Those may be void only after an abandonment or time offset, or while faults affect more than two depots. A change of keys counts as such a fault from its submission, also while it only waits. The rounds are added whether or not one is queued. The faults are unchanged, and so are all other scenarios, including those that CI runs and `generate 960024`.

**Test.** `TestGeneratedByzantineFaultEndsBeforeTheRoundsThatMustAggregate` fails without the fix. The longer scenario passed its one run. A model tester compared 400 seeds: 53 got more rounds, and none had other faults or limits.

**Cost.** Up to 12 s for such a seed.
