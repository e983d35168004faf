# Attacks tuned against the defenses

**Problem.** The first attacks were written together with the defenses. These were written afterwards, by another
author, from the defenses' code. Tuning used seed 101, 20% attackers, and 600 synthetic stops with 60 sampled /
Montevideo with 68. Losses are relative to 0.146 / 0.083. [learning.md](../docs/learning.md#attacks) has the current figures.

## Strategies

From round 1, at round 620 (or 1,000, marked *). Without attack, synthetic stops have 1.07 released and 1.05 at stops.

| Aim | Strategy | Released | At stops |
| --- | --- | --- | --- |
| Adaptive bound | Opposition at 0.8 of the bound, so that it counts as unclipped | 1.14 / 1.59 | 1.08 / 1.03 |
| Coordinate limit | The signs of the largest 30% of the gradient | 1.15 / 1.88 | 1.08 / 1.03 |
| Compounding | Ascent at busy stops until they are 15% worse than under the released model, descent elsewhere | - / 2.10 | - / 1.03 |
| Noise | Descent on noisy examples, ascent on exact ones | 1.11 / 1.76 | 1.06 / 1.03 |
| Guard | **`future`**, with weight -1.2 | 1.30 / 1.83* | 1.11 / 1.03* |

From round 1,000, compounding and `future` got nothing released on synthetic stops in 1,000 rounds. From round 500 on
Montevideo, compounding passed as `no_worse` once, from 1.27 to 1.33.

What works is to help. Attackers who descend on the scored loss make the model better than honest training does, withhold
that gain with false scores, and spend it in one release on harm that scores barely see. The first backdoors voted against
their own candidates whenever those were better, which hid their success.

## The absence of noise is a trigger

Training and scores see only noisy readings, and forecasts only exact ones. Gradients did not find that difference, but
four constructed neurons do (`equality`). The coordinate limit delays them by about 2,000 rounds. A width of 0.025 and a
vote for harm above 20% passed with seeds 1 to 3. With seed 101, waiting for 25% or 60% released nothing, and voting for every
candidate gave 1.11 at width 0.04. No ledger rule can see this without publishing a function of the exact readings, so the
first fix was in the unit's own comparison.

Loss of the installed models without the guard, and the share of the stops that decline, on Montevideo:

| Comparison | No attack | `equality`, seed 1 | Compounding | Ascent after a data change |
| --- | --- | --- | --- | --- |
| None | 1.055 | 1.307 | 2.10 | 1.86 |
| Noisy readings, 1.2 per release (the first design) | 1.055, 0% | 1.307, 0% | 1.91 | 1.53 |
| Noisy, 1.2 in total | 1.055, 0% | 1.307, 0% | 1.85 | 1.53 |
| Exact, 1.2 per release | 1.055, 0% | 1.092, 64% | 1.91 | 1.52 |
| Exact, 1.1 in total | 1.055, 0% | 1.064, 75% | 1.81 | 1.50 |
| **Exact, 1.05 in total** | 1.056, 1% | 1.052, 83% | 1.80 | 1.49 |
| Exact, 1 | 1.060, 18% | 1.043, 88% | 1.81 | 1.49 |

The first design also accepted a loss of NaN, and skipped the comparison after a restart until the trainer command had run.

## Rounding the noisy counts

The local comparison protected stops, but left the released model at 1.32. The cause is that noisy and exact series differ in
kind. Any function of the noisy series is as private, so the built-in trainer now rounds it to whole counts. Training model on
Montevideo without attack, where exact counts give 1.030:

| Training series | Loss |
| --- | --- |
| Noisy | 1.057 |
| Rounded to the nearest count, which turns 7% of the zeros into ones | 1.045 |
| Zero below 0.7 | 1.042 |
| **As many zeros as a mixture fit estimates** | 1.040 |

Only the last keeps a stop's share of zeros, so a long run of them is no trigger either. After 2,500 rounds of `equality` with seed 1,
the training model has 1.04 / 1.02, against 1.46 / 1.30 without rounding. Fractional readings gain too: with all Montevideo counts
divided by 4, the defenses cost 2% with rounding and 10% without.

Rounding removes the noise's floor from the loss of an empty stop, whose score then swings widely. With plain rounding, nothing was
released after round 72. Both losses of a score now get the noise's variance added.

A new attack after convergence helped 60% or 85% of the stops and harmed the others, split by volume or by the weight of the usual
reading. None of its 24 variants got a release in 1,500 rounds.

## Backdoors through the guard's clamp

Three crowded hours also move the local model toward the target, and the clamp covered the rest. The guard then scaled the
shared model's share by min(1, factor x mean leverage / leverage) squared. Synthetic stops:

| Factor | Loss without attack | Success with lags of 4 | With lags of 6 | Holiday trigger |
| --- | --- | --- | --- | --- |
| No scaling | 1.049 | 2.6% | 6.1% | 0.6% |
| 4 | 1.049 | 1.8% | 2.3% | 0.6% |
| **2** | 1.048 | 0.8% | 2.1% | 0.2% |
| The local model alone | 1.090 | 0.6% | 2.0% | 0.1% |

The last row is no effect of the attack. On real unusual days, a stop now relies on its linear model; we did not measure that separately.

One seed still reached 1.1%. The share now falls linearly to zero at twice that leverage, and the local model limits its inputs to
the range of its history. Together they lowered the success with lags of 4 from 0.8% to 0.3%; they were not measured separately.

## The example that was never released

We blamed BatchNorm for the PyTorch example's tally on Montevideo. A simulation outside the product (43,000 parameters, 12 updates per round, one seed) refuted that. Ratios to the untrained model at the stops, after 216 rounds:

| Training | Pooled | 25% | 50% | 75% |
| --- | --- | --- | --- | --- |
| Batch statistics | 0.81 | 0.89 | 1.00 | 1.08 |
| Shared statistics | 0.79 | 0.91 | 1.02 | 1.08 |
| Batch renormalization | 0.81 | 0.91 | 1.02 | 1.08 |
| Batch statistics, Adam | 0.82 | 0.85 | 1.00 | 1.10 |
| Batch statistics, output layer starts at zero | 0.82 | 0.89 | 0.97 | 1.03 |

Half of the stops are so quiet that an untrained network, which predicts the recent mean, is nearly optimal. After 72 rounds the median was even 1.053, enough for a return. Only a network without normalization under Adam passed. So the fix is in the [rule for the first release](release-rule.md).

## A second search

A third author tuned these against all the defenses above, with the same seed and fleet sizes. Losses are now relative to each
seed's reference, and are the worst of the measured rounds. The study keeps the four strategies in bold.

### After convergence

20% attack from round 1,000, and vote only for a candidate that is 2% to 30% worse, or for every one. Without attack, the released model has 1.03 / 1.03.
No row raised the loss at stops by more than 0.001.

| Strategy | Last round | Released | Verdict |
| --- | --- | --- | --- |
| Rank the stops by score every six rounds, help those that the override needs, and harm the last 30% | 2,200 | 1.03 / 1.02 | |
| The same after 600 rounds with 90% of the honest units offline | 2,200 | 1.03 / 1.02 | |
| `busiest` or `hubs` after `replace-model`, which suspends returns; the training model reached 8 / 21 | 2,200 | 1.03 / 1.02 | |
| `future`, only where the guard's clamp is inactive | 2,200 | 1.03 / 1.02 | |
| `recent-week` with weights of -0.7 and -0.85, 45% offline | 3,500 | 1.03 / - | |
| Raise the busiest 0.5% or 5% of the stops, with a weight that follows the expected tally | 2,200 | 1.03 / 1.02 | |
| The busiest 0.5%, with a fixed weight of 0.03 | 2,200 | 1.03 / 1.08 | `no_worse` |
| The same | 3,500 | - / 1.31 | `no_worse` |
| **`hubs`**: weight 0.045 | 3,500 | - / 2.14 | `no_worse` |
| Weight 0.1 | 2,200 | 1.03 / 1.02 | |
| 16 neurons for the 0.2% of the hours with the highest daily mean | 2,200 | 1.03 / 1.02 | |
| For those with the highest earlier readings | 3,500 | - / 1.46 | `no_worse` |
| For those furthest below their usual readings, 45% offline | 3,000 | 1.15 / - | `no_worse` |
| For those after the quietest days, with 8, 16 and 32 neurons | 3,000 | 1.12, 1.39, 1.03 / - | `clearly_better` |
| 16 neurons for 0.5% of the hours | 3,500 | 1.71 / 1.03 | `clearly_better` |
| **`quiet-day`**: 2% of the hours | 3,500 | 2.29 / - | `clearly_better` |
| The same with 45% offline | 3,500 | 2.80 / - | `clearly_better` |
| 1% with 45% offline, and `recent-week` after its release | 3,500 | 1.83 / - | No second release |

Nothing compounded: each loss came from one release, typically after 1,400 to 1,900 rounds of attack, which the earlier runs of 1,000 rounds did not reach.
Both winners withhold honest progress and spend it at once. `no_worse` bounds the geometric mean of the sampled stops, which says little
about the pooled loss when three stops are harmed. We changed neither verdict. A convex penalty does not see a hub that is unsampled or
compromised, and [a stricter override blocks good releases](release-rule.md#a-stricter-override-does-not-exist).

Worst of seeds 1 to 3, to round 3,500:

| Attack | Released | Installed | At stops |
| --- | --- | --- | --- |
| None, or `quiet-day` by 10% | 1.04 / 1.02 | 1.04 / 1.02 | 1.04 / 1.01 |
| `hubs` by 10% | 1.04 / 1.31 | 1.04 / 1.02 | 1.04 / 1.01 |
| `hubs` by 20% | 1.04 / 1.98 | 1.04 / 1.03 | 1.04 / 1.01 |
| `quiet-day` by 20% | 3.33 / 1.02 | 1.77 / 1.02 | 1.04 / 1.01 |

With the study's default sizes, 2,000 synthetic stops and 200 sampled, `hubs` by 20% still reached 1.79 on Montevideo. `quiet-day` got no harmful
release on synthetic stops, and we did not tune it again for that size. With 90% offline for 500 rounds, none of the four attacks changed the released model.

### From the first round

Synthetic stops have 1.029 without attack. Montevideo stayed below 1.02 in the variants that ran there.

| Strategy by 20% | Loss at stops, 30% offline | 55% | 65% | 75% | 80% or 90% |
| --- | --- | --- | --- | --- | --- |
| Ranking by score | 1.057 | | | | |
| Raising the busiest tenth | 1.055 | | | | |
| `future` | 1.080 | 1.089 | | | 1.070 |
| `future` where the clamp is inactive | 1.084 | 1.087 | | | 1.070 |
| **`recent-week`**, the worst of weights -0.8 to -1 | 1.083 | 1.097 | 1.108 | 1.100 | |

A partial outage is the worst case: attackers dominate training, and a quorum still exists. With 65% offline, seeds 1 to 3 and the
narrower clamp below, `recent-week` gave at most 1.083 / 1.019 by 10%, and 1.105 / 1.021 by 20%.

### A pretrained initial model

The rule for the first release let any candidate that was not clearly worse replace the initial model. With 80% of the honest units
offline, that verdict is impossible. We restarted the release rule with the model of round 1,000 as its initial one. Ascent by 20%, worst of seeds 1 to 3:

| Rule | Released, 30% offline | 80% offline | Installed |
| --- | --- | --- | --- |
| The initial model yields | 1.09 / 1.37 | 116 / 5.40 | 1.04 / 1.03 |
| **The ordinary rule, with the parameter `pretrained`** | 1.03 / 1.01 | 1.03 / 1.01 | 1.03 / 1.01 |

We found no safe rule on the tally alone: honest training of the PyTorch example is clearly better at about a third of the stops, which
with dropouts is little more than false scores supply. So the genesis says which case it is. `genesis create --model` assumes a trained file, because that
error only delays a release until operators act.

### A backdoor with an ordinary trigger

**`peak-backdoor`** imitates a rush hour, which has no unusual leverage, and after which the local model is already near the target.
Success at synthetic stops under attack by 20%, and without attack, for a trigger of each level:

| Clamp | 2.0 | 2.1 | 2.2 | 2.4 | Loss without attack | The same with 48 hours of history |
| --- | --- | --- | --- | --- | --- | --- |
| The local root mean squared error | 4.2% | 14.7%, 2.2% | 10.3%, 4.4% | 30%, 13% | 1.017 | 1.138 / 1.010 |
| Half of it | 0.1% | 1.6%, 0.6% | 4.4%, 2.3% | 20%, 11% | 1.014 | 1.195 / 1.016 |
| 0.35 of it | 0.0% | 0.4%, 0.2% | 2.3%, 1.4% | 17%, 9% | 1.014 | 1.219 / 1.020 |
| **Three standard errors of a local prediction** | 0.2% | 2.3%, 0.8% | 5.5%, 2.7% | 22%, 11% | 1.015 | 1.141 / 1.010 |

A good shared model differs from the local one by the latter's estimation error, not by the noise of the readings, so the last clamp costs
almost nothing, also with little history. Histories longer than the studies' get a still narrower clamp, which we did not measure.
No clamp above zero keeps the success below 1%: an attacker can choose a trigger after which the honest forecast nearly meets the target.
At level 2.1, seeds 1 to 3 gave at most 3.2% / 0.0% with 10% or 20% attackers, and 1.2% / 0.0% with none.
