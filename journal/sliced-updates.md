# Sliced updates

## Problem

Five depots hold every update, so only smaller updates lower the link roofline and the disk use. With `1bit/k`,
a unit sends one of k slices of every rotated chunk: 42 KB instead of 263 KB at k = 8. The target is a held-out loss
within 1% of `1bit`, and within 2.5% at `min_updates`.

**The target is not verified for the 2M model with a full cohort.** No results of the study behind the default were
kept, and two later attempts got no GPU. A smaller model meets it on the mean of three seeds, without margin.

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
whole chunks cost 6%, because their energy is uneven. The default is the largest k up to 8 with 250 sampled units and
62 of `min_updates` per slice. Those are the second and third rows at k = 8; for k = 2 and 4 they are extrapolated.

## With dithered copies

The same port: text, 25K parameters, k = 8 with the fixed divisor and two dithered 5-bit training copies, against
`1bit` with the 6-bit copy. It rounds small tensors to the nearest bfloat16. Losses are means over rounds 85 to 100.

| Updates | Loss with `1bit`, seeds 1 to 3 | Sliced and dithered | Change | Mean |
| --- | --- | --- | --- | --- |
| 1,400 | 2.6774, 2.6944, 2.6871 | 2.7076, 2.7185, 2.7110 | **1.13**, 0.90, 0.89% | 0.97% |
| 500 | 2.6838, 2.6995, 2.6937 | 2.7496, 2.7563, 2.7550 | 2.45, 2.10, 2.28% | 2.28% |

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
stops. A run with three seeds and 500 updates reached its timeout without a result.
