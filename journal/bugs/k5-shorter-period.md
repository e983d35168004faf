# K5: a shorter round period made an old network new

**Found by** a model tester of the clients.

**Symptom.** After the period was halved at 40 days, a unit of the genesis that had lost its records drew 600 hours again.

**Cause.** The age of the network was the round number times the current period.

**Fix.** The rounds must also fit into four weeks at the period of the genesis, and a unit that has trained before [never qualifies](kx2-lost-records.md).

**Test.** `TestOnlyAFirstUnitUsesEarlierHours`.

**Cost.** None.
