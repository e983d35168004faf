# The coordinate limit of a lookup table

**Problem.** The [coordinate limit](aggregation-rules.md) spreads the bound over a whole tensor. Training uses a few rows of a large embedding, so
each moved at a small fraction of its speed. A PyTorch model with 250,000 rows, of which 168 are in use, had the loss 1.589 after 60 simulated
rounds on the three example stops, against 0.239 for central training. With the rule below it has 0.242.

**Constraints.** Stores see only sums, and compute the model tile by tile. A rule must be bit-identical in three implementations.

## Options

The other studies cannot compare rules, because no tensor of the built-in network exceeds the floor of 1,024 elements. `fedledger-bench study tables`
is new: 32,768 rows of 8, `1bit`, 300 rounds, 20% attackers, means of seeds 1 to 3. The seeds differ by at most 9% from the mean, except with one row and no limit (13%).
The rejected rules are in [lookup-limits.patch](alternatives/lookup-limits.patch), for the commit that added the study.

| The bound is spread over | No attack | Opposition | One row | 64 rows | Unused row: loss | Its sum |
| --- | --- | --- | --- | --- | --- | --- |
| A table of only 169 rows, for reference | 0.358 | 0.761 | 0.513 | 0.966 | 0.359 | 4.42 |
| The whole tensor, as before | 0.808 | 1.084 | 0.817 | 0.940 | 0.802 | 0.44 |
| Nothing: no limit | 0.358 | 0.761 | 1.161 | 0.973 | 0.359 | 29.67 |
| The nonzero elements of the sum | 0.723 | 1.035 | 0.732 | 0.872 | 0.716 | 0.53 |
| The sum's effective size, (Σ\|s\|)² / Σs² | 0.439 | 0.883 | 0.448 | 0.696 | 0.391 | 1.40 |
| The whole tensor, but the clamp removes at most a third of the bound | 0.540 | 1.084 | 0.542 | 0.810 | 0.401 | 1.77 |
| One row, and at least 1,024 elements | 0.358 | 0.761 | 0.537 | 0.970 | 0.359 | 5.00 |
| **At most 256 rows** | 0.358 | 0.762 | 0.485 | 0.947 | 0.360 | 3.63 |
| At most 4,096 rows | 0.444 | 0.861 | 0.476 | 0.692 | 0.440 | 1.06 |

The last three attacks aim at the chosen rule: they put the whole budget where the looser limit admits it, and 64 rows is about what they can hold at that limit.

With `--rows 250000 --stops 200 --sample-size 20 --rounds 200`:

| Table | No attack | Opposition | One row | 64 rows | Unused row: loss | Its sum |
| --- | --- | --- | --- | --- | --- | --- |
| 169 rows | 0.363 | 0.744 | 0.466 | 0.907 | 0.373 | 3.10 |
| Large, as before | 1.214 | 1.307 | 1.225 | 1.258 | 1.221 | 0.11 |
| **Large, at most 256 rows** | 0.366 | 0.755 | 0.456 | 0.862 | 0.378 | 2.54 |

- **Nonzero elements** fail because a rotation spreads a row's rounding error over its whole chunk.
- **Attackers move the two other rules that read the sum.** Writing an unused row *lowered* the loss, from 0.540 to 0.401 and from 0.439 to 0.391: the attack
  itself had raised the limit. We had expected the rule with a third of the bound to be safe, since a fifth of the units cannot exceed that alone. They add to the
  honest excess instead. Such a rule would also apply to dense tensors, and needs a pass over a tensor's sum before its first tile.
- **4,096 rows** do better than 256 under the attack on 64 rows, only because everything is slower. They are 24% worse without attack.
- **Counting the units that touch a row** could tell attackers from honest units, and was not built. A rotated update shows that only per chunk of 1,024 elements, so an
  attacker would pick an unused row in a used chunk. It would also stall the rows that belong to one stop.

A constant per tensor gives attackers nothing to steer, leaves every other tensor's arithmetic unchanged, and costs a tile nothing.

## What attackers gain

Against the old rule, the loss under attack is lower or, with 64 rows of the smaller table, equal within the spread of the seeds. Against a small table, the worst difference is +1.5%.

One aim is missed: an unused row grows 8 and 23 times as fast as before, though more slowly than in a small table. In the sum, that row looks like one that honest units
train, and a fifth of the units can give it more than the honest ones give any of 168 rows. Every rule above that sped up the one also sped up the other.
`--lookup-table ''` keeps the old limit. Weight decay on all rows should oppose the attack, as in the built-in trainer; we did not measure that.

## Which tensors

A safetensors file does not say which matrix is an embedding. Names alone miss `self.stop = nn.Embedding(...)`. Shapes alone take in LoRA factors and wide first
layers, where the limit is what stops an implanted neuron. The default therefore needs a telling name or a very tall shape, and no bias beside the matrix. The result is a mark in the
schema, which operators see before they sign, so no guess is part of the protocol. The upgrade marks nothing, because it should not loosen a defense unseen.
A one-hot `Linear` layer of PyTorch has its inputs in columns, so the mark does not help it.

That default marked a tall `lm_head`, and missed `embeddings.stop.weight` in a `ModuleDict`. The module knows its layers, so `run_trainer` now writes
the names of its embeddings into the file's metadata, and no guess applies to such a file. For other files, the name of a container counts too, and the name of a
dense layer excludes a matrix. A tall dense layer without a bias and with an unusual name is still marked there.
