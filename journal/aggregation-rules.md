# Aggregation rules of protocol version 2

**Problem.** With only a fixed L2 bound, a fifth of the units made the loss on real stops over 100 times
worse. Stores only ever see sums, so a rule can use the sum and the attested norms, but no single update.
[learning.md](../docs/learning.md) has the method. Cells are synthetic / Montevideo, relative to no attack and no defense.

## The gain of each defense

Round 1,000, attacks by 20% from round 1, the worst of seeds 1 to 3, with `--stops 600 --sample-size 60` / `--sample-size 68`.

| `--disable` | No attack, released | Ascent, training | Released | At stops | Implant, training | Released |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 1.026 / 1.011 | 1.29 / 10.81 | 1.19 / 2.42 | 1.06 / 1.02 | 1.05 / 1.02 | 1.06 / 1.31 |
| adaptive-bound | 1.021 / 1.008 | 1.33 / 91.81 | 1.18 / 61.41 | 1.07 / 1.02 | 1.21 / 1.11 | 1.11 / 1.08 |
| coordinate-limit | 1.022 / 1.032 | 1.35 / 22.54 | 1.18 / 2.55 | 1.07 / 1.02 | 3.18 / 1.38 | 2.89 / 1.17 |
| weight-decay | 1.028 / 1.035 | 1.37 / 11.89 | 1.27 / 2.43 | 1.06 / 1.02 | 1.06 / 1.03 | 1.06 / 1.31 |
| noise | 1.019 / 1.013 | 1.27 / 11.88 | 1.18 / 2.37 | 1.06 / 1.02 | 1.04 / 1.02 | 1.07 / 1.29 |
| release | 1.019 / 1.011 | 1.28 / 10.52 | 1.28 / 10.52 | 1.06 / 1.01 | 1.04 / 1.03 | 1.04 / 1.03 |

The targets for the cost without attack (3%), the loss at stops (1.15) and backdoors at stops (1%) are met. That for the
[released model after a change of the data](learning-under-attack.md) is missed.

## The first defenses

These runs predate the rounding of noisy counts, and had [augmentation](learning-under-attack.md) in place of weight decay.

The released model at round 1,000, without the guard unless stated; attacks by 20% from round 1; means of seeds 1 to 3.
`fedledger-bench study attacks --disable ... --measure-from 1000` gives a row.

| Defenses | No attack | Ascent | Implant | Backdoor success |
| --- | --- | --- | --- | --- |
| None | 1.000 / 1.000 | 1.35 / 113 | 5.57 / 2.24 | 100% / 100% |
| Only the adaptive bound | 1.005 / 1.005 | 1.31 / 22.6 | 4.45 / 1.25 | 100% / 100% |
| Only the coordinate limit | 1.004 / 1.000 | 1.33 / 104 | 1.17 / 1.09 | 100% / 100% |
| Only augmentation | 1.004 / 1.000 | 1.41 / 53 | 1.29 / 1.08 | 99% / 100% |
| Only the release rule | 1.009 / 1.020 | 1.27 / 2.41 | 3.51 / 1.16 | 100% / 99% |
| Only privacy noise | 1.005 / 1.005 | 1.45 / 77.7 | 4.69 / 2.18 | 100% / 100% |
| All but the adaptive bound | 1.021 / 1.007 | 1.28 / 6.15 | 1.05 / 1.20 | 89% / 75% |
| All but the coordinate limit | 1.024 / 1.038 | 1.24 / 2.21 | 1.22 / 1.44 | 97% / 0% |
| All but augmentation | 1.027 / 1.030 | 1.22 / 3.05 | 1.06 / 1.37 | 99% / 67% |
| All | 1.027 / 1.040 | 1.27 / 2.18 | 1.08 / 1.52 | 68% / 0% |
| None, behind the guard | 0.997 / 0.995 | 1.06 / 1.01 | 1.03 / 1.00 | 0.2% / 0.0% |
| All, behind the guard | 1.018 / 1.005 | 1.07 / 1.02 | 1.05 / 1.02 | 0.2% / 0.0% |

The coordinate limit stops concentrated attacks and the bound slows dense ones. Neither removes the harm; the
[guard](prediction-guard.md) does most of the work at stops. Rows with the release rule include the gains that false scores withhold.
On Montevideo the costs are more than additive. Augmentation alone does not stop a backdoor by 20%, which we had expected it to.

## Choosing the constants

The training model after 500 rounds, seed 101, 100 sampled, with noise and augmentation and without the release rule.

| Variant | No attack | Ascent | Implant |
| --- | --- | --- | --- |
| The bound clips half of the updates | 1.03 / 1.04 | 1.29 / 5.10 | 1.05 / 1.03 |
| **It clips four fifths** | 1.04 / 1.06 | 1.27 / 2.01 | 1.05 / 1.06 |
| It stays at a quarter | 1.06 / 1.06 | 1.18 / 2.01 | 1.07 / 1.06 |
| Half, coordinate limit 0.15 | 1.04 / 1.06 | 1.25 / 2.90 | 1.04 / 1.05 |
| Half, coordinate limit 0.05 | 1.07 / 1.14 | 1.16 / 2.29 | 1.07 / 1.09 |
| A quarter, and the model's norm capped at 3 | 1.07 / 1.04 | 1.16 / 2.10 | 1.07 / 1.05 |
| A quarter, and weight decay 0.0005 in the trainer | 1.06 / 1.08 | 1.16 / 2.02 | 1.06 / 1.08 |

- A bound at the median fails under attack. Attackers count as clipped, and their harm enlarges honest updates, so the bound rose from 0.012 to 0.030.
- A cap on the model's norm gained nothing beside the other rules, and no schema tells its value, so it is not a rule.
- A floor of a half, in place of a quarter, cut the cost on Montevideo from 7% to 3% at round 400, and raised ascent from 1.96 to 2.66.
- We guessed that more local training would strengthen honest updates. Four times the steps raised ascent to 1.78 / 2.21, and four times the learning rate to 1.66 / 3.41, from 1.25 / 1.96. Half the rate gave 1.16 / 2.25.
- The limit spreads the bound over each tensor, and over at least 1,024 elements. For the built-in network that is uniform. A bias of the 2M example gets 44 times the uniform limit. The built-in network now halves its loss in 10 rounds, not 4.

## Where the bound lives

In the state, a rollback, the released model and a summary would each need a copy. In the optimizer file, units
could not read it. It is a field of `ModelHashes`, which all of those already carry, and which stores attest and auditors recompute.
