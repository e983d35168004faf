# W4: the suspect report names honest units and misses attackers

**Found** by the `attacks` study. It named 29 honest stops in the first 100 rounds without an attack, and up to 368 of 1,600 under attack. It named at most 1% of the units that negate their updates late in training.

**Cause.** The report has only public updates. An honest stop with unusual data and an attacker who trains on a copy of that data submit the same bytes, so any rule names both or neither. Near convergence, honest updates are almost orthogonal, and a negated one is distributed like an honest one. False scores leave the updates unchanged.

**What was tried.** [The design of the report](suspects.md) has the measurements: three limits on the agreement, the cosine with the sum, three scalings of the similarity, and normalization by the median magnitude. Each stricter limit that found more attackers named more honest stops, and no score separated negated updates. No new rule was tried, because of the argument above.

**Test.** `TestHonestUnitsWithUnusualDataAreNotNamed` and `TestUnitsThatNegateTheirUpdatesAreNamed` are expected to fail.
