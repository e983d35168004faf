# Learning while a fifth of the units attack

**Problem.** 300 rounds after a change of the data, under ascent and false scores by 20%, the released model had 1.44 / 3.93
times the reference loss (synthetic / Montevideo). The target is 1.15. **It is still missed**; [learning.md](../docs/learning.md#attacks) has the figures.

## Why it is hard

Of 100 sampled units, 56 honest ones report and 20 attackers push at the bound. Learning stops where the honest mean falls to
20/56 of the bound, so whatever adds variance to honest updates helps the attackers. In Montevideo, a tenth of the stops have
70% of the passengers. On inputs that only they produce, 6 honest units face 20. Attackers can pose as busy stops with other
data, and then no rule on updates, scores or their history can tell which of the two groups is honest.

## Options

Losses over 0.146 / 0.083, where the reference has 1.02. Seed 101, 600 synthetic stops with 60 sampled, Montevideo with 68, one run per cell.
*Best* is the training model's lowest loss in the 300 rounds, which bounds what a release rule can select.
Rows after the fourth each change that row.

| Variant | No attack | Ascent, last | Ascent, best |
| --- | --- | --- | --- |
| No defenses | 1.05 / 1.02 | 1.55 / 26.7 | 1.31 / 1.72 |
| The earlier defaults, with [rounded counts](adaptive-attacks.md#rounding-the-noisy-counts) | 1.07 / 1.05 | 1.56 / 2.38 | 1.34 / 1.58 |
| One pass over the examples, in place of 192 draws (not rounded) | 1.07 / - | 1.54 / - | 1.32 / - |
| One pass, rounded counts, **no augmentation** | 1.07 / 1.04 | 1.32 / 2.39 | 1.22 / 1.50 |
| **Weight decay in proportion to the update's norm**, 0.01 | 1.06 / 1.03 | 1.27 / 2.68 | 1.20 / 1.49 |
| The same, 0.03 | 1.08 / 1.03 | 1.21 / 2.87 | 1.17 / 1.48 |
| Constant weight decay, 0.001 per round | 1.09 / 1.10 | 1.20 / 2.26 | 1.16 / 1.49 |
| Group lasso on neurons | 1.08 / 1.03 | 1.24 / 2.78 | 1.18 / 1.49 |
| Half the learning rate | 1.09 / 1.04 | 1.20 / 2.91 | 1.16 / 1.54 |
| Four times the learning rate | 1.07 / 1.04 | 1.95 / 2.77 | 1.33 / 1.47 |
| Momentum 0.5 | 1.10 / 1.10 | 1.22 / 1.82 | 1.18 / 1.53 |
| Coordinate limit 0.1 | 1.11 / 1.13 | 1.20 / 1.76 | 1.18 / 1.58 |
| Every honest update scaled to a bound of 0.02 | 1.07 / 1.03 | 1.33 / 5.12 | 1.23 / 1.48 |
| Quiet stops also train on amplified copies of their examples | 1.07 / 1.06 | 1.56 / 1.54 | 1.25 / 1.45 |
| Lower weights beyond 2 median deviations on 8 principal components of the round | 1.09 / 1.16 | 1.24 / 4.18 | 1.24 / 1.55 |
| The same beyond 1 | 1.16 / 1.28 | 1.36 / 1.91 | 1.36 / 1.53 |

- Augmentation was the largest obstacle on synthetic stops. It had stopped no backdoor by 20%, so it is deleted.
- The last two rows see every single update, which running sums do not allow. They were meant as an upper bound for such rules, and gained nothing, probably because busy stops are the outliers. The aggregation rules are therefore unchanged.
- Amplified examples end the divergence in Montevideo, which supports the explanation above. They cost 2.4% without attack and harm synthetic stops.
- 192 steps without replacement released models as good as a whole pass did, so `step_count` keeps its default.
- We expected that many local steps would equalize the curvature and help. They raised the adaptive bound instead, and were also worse under a fixed one.

## The trade with the cost without attack

Released model over the reference, 2,000 synthetic stops, seeds 101 and 102:

| Trainer | No attack, round 1,000 | Data change under ascent |
| --- | --- | --- |
| **Weight decay 0.008** | 1.024, 1.018 | 1.19, 1.34 |
| 0.015 | 1.028, 1.027 | 1.17, 1.32 |
| 0.015, residuals clipped at 0.5, 384 steps of 0.00065 | 1.024, 1.021 | 1.15, 1.16 |
| The same with 0.025 | 1.037, 1.035 | 1.13, 1.14 |

We first chose 0.015. On seeds 1 to 3 it cost 2.9% to 3.4%, over the target of 3%, and gave 1.18 to 1.21, so the final value
was chosen after seeing those seeds. The clipped residuals come closest to both targets on synthetic stops. They cost 1% on real
stops, left those at 1.5 under attack, and slowed the first 25 rounds beyond the limit of a convergence test.
Results near 1.3 are runs in which false scores withheld the second release.

## Not built

- **Weights from a unit's history of scores or directions** would remove the study's attackers, who all send one vector and always report false scores. Attackers who vary both would pass. The suspect report offers that gain, with an operator's check.
- **Distilling the guard's local model into the network** would probably meet the target, but only by copying prior weights that were fitted on these two data sets. Stops already have that model.
