# Default and recommended bounds

## Problem

Server momentum of 0.8 multiplies a steady update by five and overshoots. With a bound near the
median norm the loss of the built-in network oscillated, and the oscillation itself raised the norms.

## Measurements

Built-in network, 200 new synthetic stops in each round, mean loss of the first seven rounds:

| Learning rate | Bound | Losses |
| --- | --- | --- |
| 0.005 | 0.1 | 1.06, 0.88, 0.51, 0.32, 0.35, 0.44, 0.37 |
| 0.001 | 0.05 | 1.06, 0.99, 0.74, 0.55, 0.38, 0.34, 0.37 |
| 0.002 | 0.04 | 1.06, 1.02, 0.80, 0.64, 0.44, 0.34, 0.33 |
| 0.0005 | 0.04 | 1.06, 1.02, 0.80, 0.65, 0.45, 0.37, 0.35 |

While updates are clipped, the bound sets the speed and the learning rate hardly matters. The defaults
are 0.001 and 0.04: with that rate, mean norms after round 4 were 0.03 to 0.08, which is near the bound.

`calibrate` first recommended the median norm. On one stop its simulation then gave the losses 1.39,
0.72, 0.33, 0.63, 0.35, 0.25 and a bound of 0.13. It now recommends half the median: 0.053 on six stops.

The first default for other models was 0.002 times the square root of the parameter count, or 2.8 for
the PyTorch example. Its measured norms are 0.01 to 0.06, like those of a network 2,000 times smaller,
so the default is now a constant 0.05. An optimizer that normalizes its steps, such as Adam, will need
a larger bound from `calibrate`.

## Skewed stops

`simulate` showed that half the median is far too tight on real stops, where the median stop is nearly
empty. Loss of the training model after 300 rounds:

| Rule | Montevideo: bound | Loss | Three synthetic stops: bound | Loss |
| --- | --- | --- | --- | --- |
| Half the median | 0.0066 | 0.0913 | 0.057 | 0.153 |
| Half the 90th percentile | 0.025 | 0.0889 | 0.069 | |
| Half the 95th percentile | 0.041 | 0.0874 | 0.072 | 0.152 |
| Fixed | 0.16 | 0.0860 | 0.12 | 0.150 |

The rule is now half the 95th percentile. It barely moves the bound of similar stops, and reproduces
the default on Montevideo, against which the attacks were measured. A larger bound learns faster but
gives attackers more, and the maximum would follow one faulty sensor.
