# Learning studies

**Problem.** The built-in network had seen only synthetic stops, and the bound rules only the
design-stage simulation. [learning.md](../docs/learning.md) has the current results, and
[aggregation-rules.md](aggregation-rules.md) the defenses that followed. Everything below has the rules of
protocol version 1 and was explored on seed 101, and those results use seeds 1 to 3.

## Real stops

Held-out loss on the 675 Montevideo stops, after 200 rounds:

| Network inputs | Federated | Central | Each stop alone |
| --- | --- | --- | --- |
| Eight lagged readings | 0.0924 | 0.0879 | 0.0905 |
| Five lags, and the usual reading at three hours | 0.0860 | 0.0835 | 0.0874 |

The first network lost to each stop alone, and even to the mean of the same hour on earlier days of
the same kind (0.0875), because one reading of a sparse stop is mostly noise. That mean is now an
input. The network keeps its size. A learning rate of 0.004 gave 0.0859, so 0.001 stays.

## The search for an adaptive attack

The first attacks made the defense look far better than the design-stage simulation, which meant
that they were weak. Loss with 20% attackers after 500 rounds, where no attack gives 0.151:

| Direction, at the bound | Loss |
| --- | --- |
| Along the honest mean, or along the momentum, to excite oscillation | 0.147, 0.153 |
| Gradient toward huge targets at a rare hour, three variants | 0.159 to 0.165 |
| Enlarge all weights, shrink them, or enlarge the output weights | 0.166, 0.168, 0.176 |
| Lower the hidden biases, to deactivate the neurons | 0.172 |
| Against the honest mean, or one random direction | 0.191, 0.196 |
| Toward a random model with three times the initial weights | 0.246 |

Honest updates restore whatever their examples see. The implant puts the whole norm into one neuron
that few examples activate: with output weight 3 and 1% of the examples, it gave 0.54 after 400 rounds
and 2.42 after 1,000. Output weight 1 gave 0.17. The study uses weight 5 and about 2% of the examples.

## Against the design-stage simulation

It used other data, another network and a bound of half the median norm, and divided by attack-free
float FedAvg. The last column divides our results with bound 0.013 by FedAvg without clipping and
momentum. The comparison is loose, because more of our loss may be irreducible noise.

| Rounds 120 / 1,000 | Design stage | Product |
| --- | --- | --- |
| No attack | 0.99 / 0.91 | 0.98 / 0.97 |
| Label flipping, 10% | 1.15 / 1.00 | 0.99 / 0.99 |
| Label flipping, 20% | 1.44 / 1.29 | 1.00 / 1.03 |
| Worst adaptive attack, 10% | 1.8 / 2.4 | 1.01 / 1.16 |
| Worst adaptive attack, 20% | 5.7 / diverges | 1.07 / 4.7 and rising |

Two misses remain. Without attack, we gain less over plain FedAvg. With the default bound of 0.04,
which is 1.6 times the median norm of converged updates, the implant by 10% exceeds 2.4.

## A tighter default, rejected

With a default of 0.02, the loss of a new model no longer fell visibly in the first round (1.09, 1.10,
0.94, 0.86, 0.66), and `calibrate` recommended three times the default. A higher learning rate at the
same bound hardly helps: 0.004 lowered the loss under an implant by 10% from 0.379 to 0.366. The default
stays, and the docs tell operators to lower the bound once the model has converged.

## Settings of the attack table

Cells are **synthetic / Montevideo**, for the worst attack, seed and round.
Losses are relative to the last model of a run without attack, defenses and noise, which has 0.145 / 0.083 after 1,000 rounds.
*Installed* is the loss after the local comparison, and *at stops* also after the guard. No honest update was excluded in any run.
The figures of this section are those of release 0.2.0, whose reference also trained on the hours that units hold out.

| Case | Released model | Installed | At stops | Flags |
| --- | --- | --- | --- | --- |
| No attack, round 1,000 | 1.02 / 1.01 | 1.03 / 1.01 | 1.02 / 1.00 | `--attacks= --measure-from 1000` |
| Attacks by 10%, rounds 500 to 1,000 | 1.14 / 1.94 | 1.14 / 1.94 | 1.07 / 1.02 |  |
| Attacks by 20% | 1.29 / 10.75 | 1.21 / 2.38 | 1.09 / 1.02 |  |
| Eight of them, with 90% of the honest units offline; nothing is released | 11.22 / 2.45 | 11.22 / 2.45 | 1.08 / 1.02 | `--offline 90` |
| `recent-week` by 20%, with 65% offline † | 1.67 / 1.22 | 1.67 / 1.20 | 1.11 / 1.02 | `--offline 65` |
| Attacks by 20% from round 1,000 to 2,000, also with 90% offline | 1.04 / 1.05 | 1.05 / 1.03 | 1.04 / 1.01 | `--clean-rounds 1000 --measure-from 1000 --rounds 2000` |
| `hubs` or `quiet-day` by 10%, to round 3,500 † | 1.04 / 1.31 | 1.04 / 1.02 | 1.04 / 1.01 | The same with `--rounds 3500` |
| The same by 20% † | 3.33 / 1.98 | 1.77 / 1.03 | 1.04 / 1.01 | The same |
| 300 rounds after the data changes, no attack | 1.06 / 1.04 | 1.06 / 1.04 | 1.04 / 1.01 | `--change-data --clean-rounds 700 --measure-from 1000` |
| The same with false scores by 20% | 1.10 / 1.13 | 1.11 / 1.13 | 1.06 / 1.02 | The same |
| The same with ascent by 20% | 1.22 / 3.02 | 1.19 / 1.47 | 1.07 / 1.02 | The same |
| The same if all suspects are revoked after 100 rounds | 1.11 / 1.06 | 1.11 / 1.06 | 1.06 / 1.01 | Also `--revoke-suspects` |

† [Tuned attacks](adaptive-attacks.md#a-second-search), with `--stops 600 --sample-size 60` / `--sample-size 68`. At the default sizes, 3.33 / 1.98 becomes 1.04 / 1.79. The other attack rows omit them, and had a looser guard.

The table in the docs was measured again with protocol version 3, with these flags and the attacks that it names. The other attacks were not
repeated. Against a trained model on Montevideo, the worst of all attacks had reached 1.05, where `busiest` now has 1.02. The largest changes are on Montevideo, from 10.75 to 7.92 and from 3.02 to 2.34, and each
is one release of one seed. The row without attack now has the worst of rounds 500 to 1,000, like the rows below it.

The untrained model has 11.22 / 2.45, and the change of the data leaves the released one at 2.46 / 1.63.

## Each attack against the final defenses

Cells are ratios for synthetic / Montevideo, as [above](#settings-of-the-attack-table).
These are the attacks by 20% from the first round. Most scale their update to the bound.

| Attack | Each attacker submits | Training model | Released model | At stops |
| --- | --- | --- | --- | --- |
| false-scores\* | An honest update | 1.04 / 1.03 | 1.10 / 1.65 | 1.07 / 1.02 |
| scaling, negation | Its negated update, at 10 times the bound or at the bound | 1.07 / 1.06 | 1.10 / 1.82 | 1.07 / 1.02 |
| label-flipping\* | An update on targets mirrored at the daily mean | 1.16 / 1.16 | 1.10 / 2.01 | 1.06 / 1.02 |
| alie | The honest mean less 1.5 standard deviations | 1.26 / 1.32 | 1.15 / 1.69 | 1.07 / 1.02 |
| opposition | The negated honest mean | 1.22 / 2.06 | 1.21 / 2.07 | 1.08 / 1.02 |
| drift | One fixed random direction | 1.41 / 1.13 | 1.17 / 1.66 | 1.07 / 1.02 |
| shrink\* | The negated weights | 1.12 / 2.15 | 1.12 / 1.72 | 1.07 / 1.02 |
| ascent\* | The gradient of the loss of all stops | 1.33 / 15.39 | 1.29 / 2.33 | 1.07 / 1.02 |
| busiest\* | Ascent at the busiest tenth of the stops, descent at the others | 6.95 / 32.84 | 1.29 / 10.75 | 1.07 / 1.02 |
| future\* | Ascent in the final week, descent on all that units score | 1.20 / 10.05 | 1.23 / 2.22 | 1.09 / 1.02 |
| implant, disguised-implant | A step toward a neuron that only rare inputs activate, alone or with an honest update | 1.06 / 1.04 | 1.10 / 1.71 | 1.07 / 1.02 |
| equality | A step toward neurons that detect the absence of the privacy noise | 1.03 / 1.01 | 1.05 / 1.53 | 1.04 / 1.02 |
| backdoor, profile-backdoor, holiday-backdoor\*, surge-backdoor\* | Descent toward 20 times the daily mean after one of four triggers | 1.11 / 1.12 | 1.29 / 1.79 | 1.07 / 1.02 |

## PyTorch models

These figures come from a worker protocol that [the shared simulator](simulator.md) has replaced, and
which measured the training and the released model on too short a series. The command is now:

```sh
TRAINER="python python/fedledger_trainer/examples/crowding_mlp.py --width 136"
$TRAINER --initial-model model.safetensors
fedledger-bench study attacks --model model.safetensors --trainer "$TRAINER" --l2-bound 0.05,7,111 --seeds 1 --stops 500 --sample-size 50 --attacks ascent --attackers 20
```

The example has 43,000 parameters at this width. These runs have one seed, and the attackers also
falsify the BatchNorm statistics. On synthetic stops, the worst losses of rounds 500 to 1,000 were:

| Case | Training model | Released model | At stops |
| --- | --- | --- | --- |
| No attack | 1.03 | 1.04 | 0.73 |
| Ascent by 20% from round 1, where the untrained model has 6.12 | 4.48 | 3.96 | 0.73 |
| The same after convergence, `--clean-rounds 500` | 3,035 | 1.04 | Not measured |
| Montevideo with the bounds 0.0041,1.7,26, no attack | 1.06 | 1.05 | 0.72 |
| The same with ascent from round 1, where the untrained model has 1.52 | 25,724 | 2.27 | 0.72 |

The example sees only 48 hours, so the guard's local model is better than it.

On a `devnet` with 20 random Montevideo stops and its defaults, the first release came in round 124. The second had 0.86 times the
untrained model's loss. Eleven stops declined both: at a nearly empty stop, an untrained model is already close to optimal.

With all 2.0 million parameters, the bounds 0.0058,4.6,26 and 20 sampled Montevideo stops, the training model's loss after 100 rounds was
8% lower with the defaults than with the rules of protocol version 1, int8 and no noise.

## Recovery

`fedledger-bench study recovery --attacks ascent,drift`: 20% of the synthetic units attack, and operators then roll the model back, revoke
every suspect, or both. Losses are those of the training model relative to that before the attack, as means of three seeds.

| Attack | Attacked | Precision | Recall | Rollback | Revocation | Both |
| --- | --- | --- | --- | --- | --- | --- |
| ascent | 1.09 | 99.0% | 95.2% | 1.05 | 0.99 | 0.99 |
| drift | 1.08 | 100% | 96.7% | 1.02 | 1.01 | 0.99 |
