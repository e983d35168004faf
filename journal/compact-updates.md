# Compact updates

## Problem

Rounds ran near the link roofline with 2 MB per update, so only fewer bytes could lower the cellular
cost, the depot links and the disks. An earlier simulation had compared stochastic rounding, entropy
coding and subsampling with a randomized Hadamard rotation (DRIVE, EDEN). At 1 bit, the rotation
inflated the norm least, by 1.25, and only it was built.

## Format

| Question | Chosen | Rejected, by reasoning only |
| --- | --- | --- |
| Inflation of the norm | The encoder keeps each chunk's norm, and the decoder multiplies by 5/4 or 17/16. The attested norm is that of the delta, so exclusion, the adaptive bound and calibration are unchanged. | A larger bound per encoding: every reader of a norm would need the schema. |
| Step | 1/65,536 of the bound, as for int8. A full-size multiplier is about 46, and rounding it at random adds under 0.02% to the squared norm. | 1/2^21 adds 5 bits to each element of every exchanged sum, and fills a 16-bit lane after 44 blobs instead of 1,400. |
| Levels for 2 bits | ±1 and ±3, which are linear in the code. The squared error is 0.1188. | The optimal levels have 0.1175. |
| Seed of the signs | Round number and chunk | The base model's hash repeats after a void round, so an honest blob could be excluded as a replay. Equal signs for all chunks give the rows of a low-rank update one error. |
| Location | `GroupSpec`, with its own action. The schema still fixes the blob size. | A list in `Parameters` would change every caller that sizes a blob. |

The best crafted chunk moves the model in a chosen direction by 0.99 to 1 bound on average, and by
under 1.04 in each of 200 rounds (`TestCraftedUpdateGainsNoInfluence`). The rest of its 1.25 bounds
has a new random direction in every round.

## Sparse updates

The replay rule excludes a blob that an earlier round committed. An int8 update of a few weights has only a few roundings, so an honest one could repeat. A nonce field would change the blob's format for every version. The encoder instead bounds the entropy of its rounding, and below 64 bits writes a nonce into a zero chunk under the multiplier 0, which changes no element. Without such a chunk it adds ±1 level to the last 64 elements of the finest one, which are padding in a small model. The seed is public, so someone who predicts a unit's exact update can still commit it a round earlier.

## Quality

docs/learning.md has the tables. All units share a rotation, so alike updates have alike errors, which do not cancel.
That is the likely reason why 1 bit learns more slowly at first: after 10 Adam rounds of 10 updates, the loss was 4.0%
(38,097 weights) and 4.9% (2.0 million) above int8's. The small model's gap was 0.08% in rounds 100 to 150 of
another run. These had one seed and the 8-bit copy.

1 bit is the default because every mean is within 1%. Three of 14 full-size runs were not, at 1.01% to 1.24%.
They had 14 updates per round and 100 rounds; 1,400 updates were not simulated.

To tell that from seed noise, we ran new seeds on the model copy, in the three cases with the worst runs: +0.17% and +0.33%
(SGD, Montevideo), -0.31% and -0.05% (Adam, Montevideo), and -0.12% and +0.05% (Adam, synthetic). With 17 of all 20 runs below 1%, a sign test
rejects a median of 1% with p = 0.001. No single case has enough seeds for an interval of its own.

## Suspect report

Signs shrink a cosine of 0.9 to 0.71. The table has the recall of a disguised implant by 10% of the
Montevideo stops in rounds 200 to 300, with one seed.

| Variant | Recall | Honest stops reported in rounds 1 to 100 without attack |
| --- | --- | --- |
| int8 | 90% | 39 |
| 1 bit, uncorrected | 0% | 0 |
| Arcsine law for pairs, factor 1.25 for the cosine with the sum | 51% | 40 |
| **Arcsine law for both** | 100% | 40 |

The weaker correction for 2 bits is too weak for borderline cases: at 20%, it reported none of 135
label flippers, of whom int8 reported 15 and 26, and also far fewer honest stops.

## Kernels

Milliseconds per update of 2,000,000 parameters on one core. The first table is one run on an
oversubscribed AMD EPYC: `go test -run '^$' -bench FullSize -cpu 1 ./internal/learning/update ./internal/learning/aggregate`.

| Step | int8 | 2 bits | 1 bit |
| --- | --- | --- | --- |
| Encode, on a unit | 8 | 26 | 21 |
| Squared norms | 1.01 | 0.056 | 0.013 |
| Add to one of 21 sums | 0.51 | 0.44 | 0.56 |
| Inverse rotation, once per round | | 29 | 22 |

A 1-bit norm reads only the multipliers. A sum does not shrink with the blob: it still updates 4 MB of
16-bit lanes, with about 2.5 million instructions. Three runs on each of four virtual machines:

| 1-bit sum | Median | Range |
| --- | --- | --- |
| Memory roofline: one write per cache line | 0.23 | 0.18 to 0.42 |
| Instruction roofline: the kernel with its lanes in the L1 cache | 0.37 | 0.27 to 0.43 |
| **One blob at a time** | 0.52 | 0.36 to 0.66 |
| Batches of 8, transposed to one table lookup per element | 0.37 | 0.25 to 0.55 |

Batches would save 0.15 core-seconds per store and round, for 30 MB more memory, and were slower on
one machine. Their prototype was only timed; it is in the commit "Time a batched sum of 1-bit updates".

zstd at level 19 shrinks the example's real 1-bit blobs by 0.1%, so wire compression cannot pay.

## Quality with the final defaults

`fedledger-bench study encodings` compares the held-out loss of the model copy in the last third of the rounds
with that under int8. Each [encoding](../docs/training.md#update-encodings) uses its own model copy. Cells are the mean of four seeds, and the worst, measured on the float32 model.

| Model, optimizer | `1bit`, Montevideo | `1bit`, synthetic | `2bit`, worst of both |
| --- | --- | --- | --- |
| Built-in, SGD | +0.06%, +0.13% | +0.01%, +0.14% | +0.05% |
| 38,097 weights, SGD | +0.61%, +0.72% | +0.12%, +0.36% | +0.09% |
| 38,097 weights, Adam | +0.09%, +0.51% | +0.25%, +0.42% | +0.04% |
| 2.0 million weights, SGD | +0.66%, +1.07% | +0.45%, +0.63% | +0.20% |
| 2.0 million weights, Adam | +0.21%, +0.82% (two seeds) | +0.51%, +1.24% | +0.16% |

The PyTorch example has bounds from `calibrate`. With `--width 128` it ran 300 rounds of 50 sampled stops, and at
full size 100 rounds of 20, with 500 and 300 synthetic stops. `1bit` trails by about 5% in the first ten rounds.
Six further full-size runs of `1bit`, measured on the copy that stops serve, had +0.01%, with a 95% interval of ±0.24%.

`study attacks --encoding 1bit` ran every attack by 20% on the built-in model, with both data sets and two seeds.
Against int8, the loss changed as follows, and no honest update was excluded.

| Loss of | Mean | Range |
| --- | --- | --- |
| Training model | -0.7% | -10.1% to +2.5% |
| Released model | +0.3% | -7.8% to +4.9% |
| Predictions at stops | 0.0% | -2.5% to +0.5% |

On the two PyTorch models, four attacks changed the training model's loss by -11% to +2.3%, with one seed.
