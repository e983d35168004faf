# Server optimizers

**Problem.** The only optimizer was SGD with momentum. FedAdam and FedYogi need a second value per weight, a square root and a
division, all bit-identical on every platform, and a rate that suits models from a thousand to a hundred million weights.

## State

| Option | Verdict |
| --- | --- |
| The kind of state follows the config | A rollback, a return or `--from-task` pairs a version with another config, so a store could not know the size of the file that it fetches |
| Always two values per weight | Costs sgd 4 bytes per weight in each version, and changes released hashes |
| A fourth file | Every list of a version's files changes: retention, repair, archives, pins |
| Both moments in 16 bits each | A decay of 0.99 is near the precision of bfloat16 |
| **One flag in `ModelHashes`, and both moments interleaved in the same file** | Tiles stay one ascending range. A round that finds the other kind starts anew, so every pair of version and config has a result. The file limits adam to 2^27 weights. |

Name, rate and epsilon are one parameter. As three, two proposals that were prepared together, "adam" and "rate 2", would merge
into adam with a rate 400 times its default.

Moments below 2^-100 are stored as zero, because the second moment of an unused row would reach the subnormal range after some
thousand rounds and stay there. The slowdown that this prevents was not measured. Over 60 rounds, the relative error against the
paper's algorithm in float64 is below 10^-4.

## Default rates

A fixed default cannot work: with a bound of 0.05, an element of an update is about 10^-3 in the built-in network and 10^-5 at
25 million weights. So η = *ratio* × bound / √weights, and τ = η / *gain*. An explicit rate is the paper's η. Tying τ to η keeps
the amplification of one unit the same at every rate; the paper's τ of 0.001 with η from 0.01 to 0.1 is a gain of 10 to 100.

These are training losses in the study harness with seed 101, which the manual's figures do not use. The built-in network has 675
Montevideo or 600 synthetic stops, a tenth sampled. The PyTorch example has `--width 128`, 97 stops and 14 sampled. Attackers are a fifth, with `ascent`.

| Optimizer, ratio, gain | Montevideo, round 30 | 300 | Attacked | Synthetic, 30 | 300 | Attacked | PyTorch, 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sgd | 0.1125 | 0.0872 | 0.188 | 0.1707 | 0.1580 | 0.174 | 0.1460 |
| sgd, rate 2 | 0.0966 | 0.0859 | 0.234 | 0.1675 | 0.1548 | 0.186 | |
| sgd, rate 4 | 0.0891 | 0.0849 | | 0.1670 | 0.1527 | | |
| adam, 0.25, 16 | 0.1526 | 0.1045 | | 0.3882 | 0.1655 | | |
| adam, 1, 16 | 0.1273 | 0.0888 | | 0.1765 | 0.1601 | | 0.1621 |
| adam, 2, 16 | 0.1202 | 0.0876 | 0.185 | 0.1695 | 0.1580 | 0.174 | 0.1591 |
| adam, 4, 4 | 0.1563 | 0.0953 | | 0.2361 | 0.1620 | | |
| adam, 4, 16 | 0.1173 | 0.0872 | 0.190 | 0.1691 | 0.1566 | 0.178 | 0.1539 |
| adam, 2, 32 | 0.1053 | 0.0865 | 0.204 | 0.1679 | 0.1563 | 0.179 | |
| **adam, 4, 32** | 0.1012 | 0.0860 | 0.223 | 0.1671 | 0.1543 | 0.188 | 0.1435 |
| adam, 8, 32 | 0.0998 | 0.0859 | | 0.1660 | 0.1537 | | 0.1384 |
| adam, 4, 64 | 0.0924 | 0.0853 | 0.318 | 0.1657 | 0.1527 | 0.199 | 0.1368 |
| adam, 16, 256 | 0.0862 | 0.0844 | | 0.1604 | 0.1527 | | |

**Wrong guess.** The first defaults, 1 and 16, lost to sgd everywhere. Faster settings kept gaining, but speed and harm under attack
rise together, for sgd as for adam. 4 and 32 is the smallest pair that was shown to beat sgd on all three. Yogi was within 0.0015 of
adam at round 300 wherever both ran, so they share the defaults. The attack `implant` changed no loss at round 300 by more than 1%.

**A miss.** With the example's 2 million weights, `1bit`, 34 stops and 8 sampled, the loss at round 60 was 0.1769 with sgd, 0.1816
with adam and 0.1822 with yogi. The ratio and gain 2 and 32 gave 0.1832, 16 and 32 gave 0.1771, and 8 and 64 gave 0.1770.
Six updates per round are far from a full cohort. `tools/cohort_study` has both optimizers for that
case, but no GPU was available, so that code has not run.

## Cost

`go test ./internal/learning/aggregate -run - -bench 'Publication|Sum'` at 2 million weights, three runs on one core of a machine with a
load average of 60 to 130, so these are rough. The next model took 35 to 40 ms with sgd, 47 to 50 with adam and 54 with yogi. With
weights of 16, a blob took 0.50 to 0.64 ms instead of 0.31 with `int8`, whose lanes fill sooner; with `1bit` and `1bit/8` the
difference was within the noise. A network with sgd and no weights has the same bytes as before, and one more multiplication per weight and per chunk. Its time was not compared on a quiet machine.

## Influence

Let d be the mean update, β₁ = 0.8, and q the second moment. Adam has q' = 0.99 q + 0.01 d², and yogi q' ≥ 0.98 q + 0.01 d². By
Cauchy-Schwarz, |m| / √q ≤ 0.2 / √(0.01 (1 − 0.64 / 0.98)) < 3.4. With s = √q, the derivative of a step by d is at most
η (0.2 / (s + τ) + 0.34 s / (s + τ)²), whose maximum is below 0.22 η / τ. Yogi's q' jumps by 2% where q = d², which changes a step by 1%.
A test searches for the worst histories, and reaches a step of 3.36 η.
