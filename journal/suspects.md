# Finding suspects

**Problem.** No bound rule stops a sustained in-bound attack by 20% of units, so operators must revoke them. The auditor has the public blobs, but a round is 2.8 GB and is streamed once.

**Options.**

- Cosine with the sum of the round. It needs a second pass, and an attack that dominates the sum makes the honest units look opposed. Rejected without a measurement.
- Median cosine with the other updates, on sketches. Each update is projected to 2,048 values (8 KiB) with a projection seeded by the manifest hash, which no unit knows when it submits. It is compared with up to 128 others. One pass, and 16 MB for 2,000 updates. Chosen.

**Thresholds.** One seed, the built-in trainer and aggregation code, 1,000 synthetic stops, 200 sampled, 30% dropout of honest units, 60 clean rounds and then 100 attacked and observed rounds. Each cell is attackers found / honest units named, for a limit on the mean agreement.

| Attack | Attackers | -0.05 | -0.1 | -0.2 | Honest training loss |
| --- | --- | --- | --- | --- | --- |
| None | 0 | 0 / 6 | 0 / 0 | 0 / 0 | 0.178 |
| Against the mean honest update | 100 | 100 / 9 | 100 / 1 | 19 / 0 | 0.188 |
| Against the mean honest update | 200 | 200 / 4 | 200 / 2 | 198 / 0 | 0.202 |
| Own update negated | 100 | 0 / 3 | 0 / 0 | 0 / 0 | 0.178 |
| Own update negated | 200 | 0 / 1 | 0 / 0 | 0 / 0 | 0.184 |
| One fixed random direction | 100 | 0 / 1 | 0 / 0 | 0 / 0 | 0.180 |
| One fixed random direction | 200 | 0 / 109 | 0 / 0 | 0 / 0 | 0.194 |

The first guess, -0.2, missed 81% of a 10% attack. The default is -0.1. It was chosen on these runs, so they overstate its accuracy.

**What fails.** Near convergence, honest updates are almost orthogonal (median agreement 0.004), so a negated honest update looks honest. A fixed random direction is orthogonal to everything and is not found either, although it raises the loss. A statistic for units that agree too much with each other would be needed for it.
