# W4: the suspect report names honest units and misses attackers

**Found** by the `attacks` study. It named 29 honest stops in the first 100 rounds without an attack, and up to 368 of 1,600 under attack. It named at most 1% of the units that negate their updates late in training.

**Cause.** The report has only public updates. An honest stop with unusual data and an attacker who trains on a copy of that data submit the same bytes, so any rule names both or neither. Near convergence, honest updates are almost orthogonal, and a negated one is distributed like an honest one. False scores leave the updates unchanged.

**What was tried.** [The design of the report](../suspects.md) measures three limits on the agreement, the cosine with the sum, three scalings of the similarity, and normalization by the median magnitude. No score separated negated updates.

Six further rules were then applied to the scores of the `attacks` study: seed 101, default sizes, no attack and five attacks by 20% (`ascent`, `future`, `opposition`, `label-flipping`, `disguised-implant`), rounds 1 to 100 and 301 to 400. Each cell is the attackers found / honest units named, summed over those twelve reports.

| Rule | Montevideo, of 1,350 attackers | Synthetic, of 4,000 |
| --- | --- | --- |
| The present one | 787 / 533 | 3,516 / 11 |
| Only updates that are as large as the round's upper quartile | 787 / 533 | 3,516 / 7 |
| No rule on the agreement | 787 / 494 | 3,516 / 3 |
| Similarity from 0.93 | 578 / 282 | 3,420 / 11 |
| Similarity from 0.97 | 483 / 127 | 3,094 / 11 |
| Similarity 0.3 above the round's median | 383 / 192 | 2,958 / 11 |
| Two of the three rules | 101 / 81 | 1,886 / 0 |

Most honest real stops are named for their similarity, which they share with the attackers of `ascent` and `future`: from 0.97, none of those is found either. Every rule still names honest stops, and each that halves them loses at least a third of the attackers. Dropping the agreement would lose the only rule that finds a single attacker. The rules stay.

**Test.** `TestHonestUnitsWithUnusualDataAreNotNamed` and `TestUnitsThatNegateTheirUpdatesAreNamed` are expected to fail.
