# Sliced updates

## Problem

Five depots hold every update, so only smaller updates lower the link roofline and the disk use. With `1bit/k`,
a unit sends one of k slices of every rotated chunk: 42 KB instead of 263 KB at k = 8. The target is a held-out loss
within 1% of `1bit`, and within 2.5% at `min_updates`.

**With 2M parameters and a full cohort, three seeds of both tasks meet the target, in runs of 30 to 100 rounds.**
Longer runs need a GPU, and none would start. Smaller models miss it at k = 8.

## Options

A PyTorch port of the pipeline gave these changes in held-out loss against `1bit`, at round 200 and mostly with one
seed. *Bus* is the Montevideo data. *Text* is next-character prediction, where capacity matters.

| Task, parameters, updates | k = 4 | k = 8 | k = 32 | 8 times fewer units |
| --- | --- | --- | --- | --- |
| Bus, 38K, 512, SGD / Adam | | 0.2 / 0.0% | 0.3 / 0.3% | -0.8 / -0.8% |
| Text, 25K, 1,408 | 0.4% | 0.5% | 3.3% | 0.9% |
| Text, 25K, 512 | 0.7% | 1.9% | 7.6% | 1.8% |
| Text, 2M, 64, round 60 | 1.5% | | | 5.1% with 4 times fewer |

Slicing is barely better than a smaller sample on small models, and clearly better in the one large run. Slices of
whole chunks cost 6%, because their energy is uneven.
The first default was the largest k up to 8 with 250 sampled units and 62 of `min_updates` per slice, for any model.

## With dithered copies

The same port: text, 25K parameters, k = 8 with the fixed divisor and two dithered 5-bit training copies, against
`1bit` with the 6-bit copy. It rounds small tensors to the nearest bfloat16. Losses are means over rounds 85 to 100.

| Updates | Loss with `1bit`, seeds 1 to 3 | Sliced and dithered | Change | Mean |
| --- | --- | --- | --- | --- |
| 1,400 | 2.6774, 2.6944, 2.6871 | 2.7076, 2.7185, 2.7110 | **1.13**, 0.90, 0.89% | 0.97% |
| 500 | 2.6838, 2.6995, 2.6937 | 2.7496, 2.7563, 2.7550 | 2.45, 2.10, 2.28% | 2.28% |

## Full cohorts

```sh
python tools/cohort_study/simulate.py data "task=text update_count=1400,500,224" "task=text update_count=1400,500 slice_count=8 variant_count=2"
```

That command is for a GPU, and has never run on one. The figures come from its round loop, quantizer and tasks on six CPU
cores, with two replacements that are not in the repository: an AVX-512 trainer with bfloat16 products (31 ms per unit
at 2M) and an integer sum of the signs. The smaller models have a width of 256. The corpus is Perl, C, Python and Go source.
Losses are means of the last four measurements, five rounds apart, on a fifth of the held-out examples. Sliced runs have dithered copies.

| Task, parameters | Updates | Last round | Loss with `1bit`, by seed | k = 4 | k = 8 | `1bit` with 224 updates |
| --- | --- | --- | --- | --- | --- | --- |
| Text, 2.07M | 1,400 | 75 | 2.2724, seed 1 | | 0.42% | 0.67% |
| Text, 2.07M | 1,400 | 55 to 65 | Not kept | 0.18, 0.19%, two seeds | 0.33, 0.27, 0.34% | 0.63, 0.33, 0.55% |
| Text, 2.07M | 500 | 100 | 2.1707, 2.1714, 2.1568 | | 0.83, 0.87, 0.91% | |
| Bus with Adam, 2M | 1,400 | 30 to 35 | 0.1280, 0.1339, 0.1412 | | -0.33, -0.17, -0.18% | 0.00, -0.88, -0.21% |
| Bus with Adam, 2M | 500 | 85 to 90 | Not kept | | -0.80, -0.08, -0.03% | |
| Text, 174K | 1,400 | 100 | 2.2884, 2.2835, 2.2843 | 0.60, 0.68, 0.53% | **1.24%**, seed 1 | 0.84%, seed 1 |
| Text, 174K | 500 | 100 | 2.2946, 2.2918, 2.2883 | 1.21, 1.34, 1.43% | 2.44%, seed 1 | |
| Bus with Adam, 146K | 1,400 | 40 | 0.1439, 0.1524, 0.1377 | | -0.10, 0.11, -0.16% | 0.86, -0.09, -0.01% |
| Bus with Adam, 146K | 500 | 40 | 0.1424, 0.1531, 0.1381 | | -0.17, -0.47, -0.41% | |

- The same noise costs the 174K model three times as much as the 2M model. So a model below 2,000,000 weights now
  gets half as many slices. Nothing between the two sizes was measured, which is why the threshold is the upper one.
  Other sample sizes are extrapolated: the variance that the encoding adds to the mean is (πk/2 - 1) / updates.
- Slices cause the loss, not the copies: at 174K, k = 8 alone cost 1.17%.
- We expected slices to beat a smaller sample of equal bytes clearly. At 2M they win by about 0.2 points on text, and at 174K they lose.
  They still keep 1,400 updates in the divisor, so one attacker moves a fixed direction a sixth as far.
- The difference grows with training. At 2M and 500 updates it was 0.34% in round 30, 0.62% in round 60 and 0.87% in round 100.
  A network runs 288 rounds a day, and no run shows where the growth ends.
- One unit's bfloat16 delta on text has a cosine of only 0.9 with that of `torch.optim`. That is no defect of the
  trainers: rounding just the start of a float32 run to bfloat16 gives the same, and the norms agree within 1.4%.

## Influence

`TestInfluenceOfOneSlicedUpdate` builds the update at the bound that moves a fixed direction most. For each k it moves
the model by 1.25 √k bounds, and by 1 ± 0.02 bounds in that direction.

## Attacks

```sh
fedledger-bench study attacks --stops 2000 --sample-size 2000 --rounds 40 --measure-from 20 --seeds 1 --attackers 10 --encoding 1bit/8
```

This is every attack against the built-in model, with synthetic stops and one seed. The sliced run had dithered
copies, which for this model only round to bfloat16.

| Measure | `1bit` | `1bit/8` |
| --- | --- | --- |
| Worst relative loss of the released model, no attack | 1.392 | 1.394 |
| The same under `negation` and `opposition`, which differ most | 1.432, 1.424 | 1.442, 1.434 |
| Loss at stops, all attacks | 0.962 to 0.963 | The same |
| Success of `peak-backdoor` in the released model; at stops | 32.9%; 0% | 33.2%; 0% |
| Recall of the suspect report for `negation` and `label-flipping` | 94.5, 100% | 97.0, 98.5% |
| False positives | 0 | 0 |

All other recalls were equal. The released model is up to 0.7% worse under attack, so "no worse" holds only at the
stops.

With `--attacks negation,opposition` and seeds 1 to 3, `1bit/4`, the default of a small rotated model, gave these means:

| Measure | `1bit` | `1bit/4` |
| --- | --- | --- |
| Released model without attack, under `negation` and under `opposition` | 1.858, 1.927, 1.915 | 1.857, 1.930, 1.922 |
| Loss at stops | 0.957 | 0.957 |
| Recall for the two attacks; false positives | 97.3, 100%; 0 | 98.0, 100%; 0 |

So the released model is still up to 0.4% worse. No attack has run against a sliced model with 2M parameters.
