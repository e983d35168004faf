# K403: a generated scenario required aggregated rounds beside three faulty depots

**Found by** a model tester of the commands, as a lead. `generate 9103 --protocol-version 3` had one or two void rounds among its last three, in four runs of four.

**Cause.** The generator was wrong, not the network. A Byzantine fault lasts four periods, so the last one ran to the end. Changes of keys wait for each other, and each stops a depot for some seconds. In a traced run, the two void rounds coincided with the restarts of depots 4 and 5 beside the two hostile ones, which leaves four to attest. With the Byzantine fault alone, all rounds aggregated.

**Fix.** If one of the last two faults is Byzantine, the scenario has two or four more rounds before the three that must aggregate. Those may be void only while more than two depots are faulty. The faults are unchanged, and so are all other scenarios, including those that CI runs and `generate 960024`.

**Test.** `TestGeneratedByzantineFaultEndsBeforeTheRoundsThatMustAggregate` fails without the fix. The longer scenario passed its one run.

**Cost.** Up to 12 s for such a seed.
