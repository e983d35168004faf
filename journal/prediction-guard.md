# The prediction guard

**Problem.** With a fifth of the units, gradient ascent left the shared model twice as bad as without
attack on real stops under every [aggregation rule](aggregation-rules.md) that we tried. The busiest
tenth of those stops has most of the passengers, so attackers outnumber the only units whose updates
and scores could defend it. A stop therefore has to defend itself, and its loss under the worst attack
is that of its own model.

## The local model

Loss on the final week after two or three weeks of history, seed 101, 500 synthetic stops and Montevideo.
A centrally trained shared model has 0.1450 and 0.0835.

| Local model | Synthetic | Montevideo |
| --- | --- | --- |
| The built-in network, 16 passes with falling learning rates | 0.1652 | 0.0877 |
| Ridge regression on the same features, penalty 1 / 5 / 40 | 0.1759 / 0.1726 / 0.1691 | 0.0877 / 0.0874 / 0.0875 |
| Penalty 15, with products of the features and the level or the weekend | 0.1695 to 0.1705 | 0.0867 to 0.0872 |
| Penalty 15, with the previous hour as a substitute for a missing usual reading | 0.1618 | 0.0867 |
| The same and one product, penalty 40, toward weights fitted on all stops | 0.1578 | 0.0860 |

We first blamed linearity for the gap to the network. The cause was the three days of a history that
have no usual reading yet, which need other weights than all later days. The guard has the substitute
input and penalty 40, and its five prior weights are rounded from those that both data sets gave, so
they were chosen on the data of the studies. The regression has no learning rate and no randomness, and
gives leave-one-out predictions in closed form. Those make the comparison with the shared model fair;
a network's error on its own training data would favor it.

## Other models

The guard needs only the shared model's prediction for each hour, which a trainer command already returns. Ascent by 20% from round 1 left the released PyTorch example (43,000 parameters, synthetic stops, seed 1) at 3.96 times its reference loss. Behind the guard, stops have 0.725 with that attack and 0.726 without: the example sees only 48 hours, so the local model is better than it anyway.

## Combining the two

A switch at a threshold, such as "the shared model's loss is 1.2 times the local one's", lets an attacker
stay just below it, so we did not build it. The least-squares weight has no threshold: on the history,
the blend is about as good as the better model. An untrained shared model gave 0.1709 where the local
one gave 0.1710.

The difference is clamped, for inputs that the history lacks. With penalty 10 and a good shared model:

| Clamp, at most 0.5 | Synthetic | Montevideo |
| --- | --- | --- |
| 3 times the local root mean squared error | 0.1447 to 0.1448 (penalty 5, 15) | 0.0835 |
| 1 times, the first choice | 0.1448 | 0.0835 |
| 0.5 times | 0.1465 | 0.0837 |
| 0.33 times | 0.1497 | 0.0839 |

The clamp is now [three standard errors](adaptive-attacks.md#a-backdoor-with-an-ordinary-trigger). An attacker who is right on a stop's history and wrong on new kinds of hours could still shift those hours by the clamp, so the guard also [weighs their leverage](adaptive-attacks.md#backdoors-through-the-guards-clamp).
