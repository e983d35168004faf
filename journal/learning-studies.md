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
