# Weighting by example count

**Problem.** FedAvg weights each update by its number of examples, and Flower clients return that number. A sum here is
int32, and 32,767 updates at the bound already fill it. Counts are claims that nobody can check.

## Where the weight applies

These were compared by counting. Only the last was built.

| Option | Verdict |
| --- | --- |
| int64 sums | Doubles the memory of each running sum and widens each exchanged one, also without weights, or needs a second set of kernels |
| The unit scales its update, and the ledger checks a smaller bound | Stores stay unchanged. But at 47.7 million weights a `1bit` multiplier is about 9, so a weight of a tenth leaves less than one step, and rounding up breaks the smaller bound. Every client would have to know the rule. |
| The store scales each multiplier and rounds it | The same loss of precision |
| **Integer weights up to 32,767 / `sample_size`, rounded without bias** | One multiplication per chunk. A sample of 2,000 has 16 levels, and one of 30,000 has the weights 0 and 1, which is importance sampling. Large samples average the rounding out, and small ones have exact weights. |

The rounding uses the hash that selects the slice, which a unit cannot choose. A missing count has the full weight: with zero,
a fleet whose trainer reports none would stop learning without a message, and any unit can claim the cap anyway.

The divisor is at least `min_updates` full weights. With the plain sum of the weights, one unit at the cap beside 499 with
one example each would have most of the round. The price is a smaller step when the cap is far above the usual count.

## Gain and cost

The study harness ran the built-in network with sgd for 300 rounds: 675 stops, 68 sampled, 30% of the honest ones absent,
no release rule. Each stop kept a log-uniform 48 to 576 hours of its history. For that, a scratch copy lowered the unit's
minimum of a week of readings; with the minimum, half of the stops did not train and the counts of the rest differed little.
Counts were 38 to 460 on Montevideo and 29 to 268 on synthetic stops, with medians near 130. Attackers send `ascent` with the full weight.
A loss is the mean of the training model in rounds 260 to 300. [The manual](../docs/optimizers.md#weighting-by-example-count) has the means of seeds 1 to 3, and these are the ranges:

| Stops, cap | No attack | 10% | 20% |
| --- | --- | --- | --- |
| Montevideo, none | 0.0942-0.0946 | 0.113-0.118 | 0.221-0.267 |
| 128 | 0.0928-0.0938 | 0.119-0.126 | 0.290-0.354 |
| 480 | 0.0920-0.0932 | 0.261-0.301 | 3.5-10.7 |
| 480, masked | 0.0936-0.0947 | 0.211-0.225 | 1.07-1.23 |
| Synthetic, none | 0.1705-0.1729 | 0.177-0.184 | 0.187-0.200 |
| 128 | 0.1678-0.1704 | 0.172-0.178 | 0.176-0.182 |
| 480 | 0.1666-0.1698 | 0.169-0.175 | 18-70 |
| 480, masked | 0.1693-0.1721 | 0.177-0.187 | 0.222-0.417 |

Weights gain 1 to 2%. With the cap of 480, an honest update has about a third of the full weight, so a fifth of the units
hold half of a round's weight, and training diverges. That is why weighting is off by default. Masked counts keep under a third of the gain, and much of the harm.

**Wrong guess.** We expected every cap to help attackers. On synthetic stops, the cap of 128 lowered the loss under attack in all
six runs, by more than it did without one. The cause was not isolated.
