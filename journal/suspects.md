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

The first guess, -0.2, missed 81% of a 10% attack. The first default was -0.1.

**What failed.** Near convergence, honest updates are almost orthogonal (median agreement 0.004), so a negated honest update looks honest. A fixed random direction is orthogonal to everything and is not found either, although it raises the loss.

## Similarity and dominance

The most harmful attack, the implant of [learning-studies.md](learning-studies.md), has an agreement of 0.00. On 675 honest real stops, the limit of -0.1 also named 46 of them; -0.2 named none at convergence but 46 in the first 100 rounds, and -0.3 named 2 there. The limit is now -0.25, and two more scores do most of the work.

Seed 101, 2,000 synthetic stops, rounds 201 to 300. Each cell is attackers found of 400 / honest units named; 390 attackers had the five updates that a finding needs.

| Attack | Agreement, -0.1 | Similarity, 0.9 | Dominance, 0.4 |
| --- | --- | --- | --- |
| Opposition | 390 / 0 | 390 / 0 | 24 / 0 |
| Label flipping | 379 / 8 | 390 / 0 | 12 / 0 |
| ALIE | 3 / 4 | 390 / 0 | 323 / 0 |
| Drift | 0 / 0 | 390 / 0 | 390 / 0 |
| Implant | 0 / 2 | 390 / 0 | 390 / 0 |
| Disguised implant | 0 / 0 | 0 / 0 | 390 / 0 |
| Negation, or a learned backdoor | 0 / 0 | 0 / 0 | 0 / 0 |

- The cosine with the sum, rejected above, works with the opposite sign: the units that dominate the sum are the suspects. The sketches are already in memory, so it needs no second pass.
- Plain similarity named 19 real stops under a tight bound, because nearly empty stops have nearly equal updates. Scaling by the norm relative to the bound fixed that, but found only 45 ALIE attackers. Scaling relative to the round's upper quartile does both.
- Dividing each element by its median magnitude before the cosine exposed the disguised implant, but honest units then reached 0.97. Rejected.

**What still fails.** No score separated negated updates from honest ones; they raise the loss by 1% to 4%. The thresholds were chosen on rounds 201 to 300, and the evaluation then showed that the report loses the disguised implant by round 900. [learning.md](../docs/learning.md#finding-attackers) has the results on other seeds.

## Recall with the final defenses

Cells are synthetic / Montevideo. The `attacks` study also scores the [suspect report](../docs/auditing.md#finding-suspects) of the first and the last 100
rounds. Under attack by 20%, it named this share of the attackers:

| Attack | First 100 rounds | Last 100 rounds |
| --- | --- | --- |
| scaling, opposition, drift, shrink, implant, future | 98% or more | 98% or more |
| ascent | 98% / 100% | 79% / 100% |
| busiest | 1% / 100% | 40% / 100% |
| alie, disguised-implant | 4-8% / 4-38% | 98% / 28-100% |
| The backdoors and equality | 24-55% / 94-100% | 58-98% / 100% |
| label-flipping | 98% / 0% | 97% / 19% |
| negation, false-scores | At most 38% | At most 1% |
