# Release rule

## Problem

Every round went live at the stops, also under attack and after `replace-model`. The only figure was the training loss. The rule has to work while a fifth of the sample lies, in either direction, and while most honest units are offline.

## What scores look like

Quantiles of the stops' held-out loss ratio, candidate over released model. 675 stops, 100 sampled, one seed, version 1 aggregation, no privacy noise. Changes start in round 432.

| Candidate | Pooled | 5% | 27% | 50% | 86% | 95% |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic, round 432 against 360 | 0.994 | 0.968 | 0.983 | 0.991 | 1.004 | 1.011 |
| Montevideo, the same | 0.998 | 0.974 | 0.994 | 0.997 | 1.001 | 1.004 |
| Synthetic, 144 rounds of implant by 20% | 1.176 | 0.969 | 0.989 | 1.004 | 1.574 | 2.603 |
| Montevideo, 144 rounds of opposition by 20% | 1.161 | 1.045 | 1.118 | 1.177 | 1.596 | 5.706 |
| Synthetic, 72 rounds after a change to Montevideo data | 0.879 | 0.065 | 0.523 | 0.740 | 0.916 | 0.964 |
| Montevideo, 72 rounds after a shift of 8 hours | 0.935 | 0.894 | 0.933 | 0.954 | 1.017 | 1.558 |

## Options

These were judged against that table; only the last was built.

| Rule | Why not |
| --- | --- |
| Median within a tolerance | The implant has a median of 1.004 at a pooled 1.176, and a tolerance compounds with each release. |
| A veto by an upper quantile | A harmed tenth of the stops is 5.6% of the sample. Liars are 20%, so they could veto forever. |
| A budget for the sum of the pessimistic medians | Under false losses, that median is the honest 86% quantile, which is above 1 in the last row. It still misses the tail. |
| A fixed anchor model beside the released one | A third download, and it goes stale when the data changes. |
| **A one-sided trimmed sum of log ratios, and an override for a clear gain** | Chosen. |

Dropping the best fifth bounds the honest sum from above, whatever liars report. Logarithms add up over releases and there is no tolerance, so nothing compounds. The sum sees the tail, so liars can deny it; the override then needs a 5% gain at most stops, which a converged model rarely has. The override can release harm to a minority. No rule on scores avoids that and stays live, because the two cases give the same tally.

## More liars than a fifth

With 20% of the fleet compromised, the studies had tallies with 277 false scores where the rule dropped 240. Each surplus score of -500 outweighed 25 honest scores of +20, and candidates that were 6-7% worse were released. The sum now counts a gain as at most -20, which blocked those tallies and kept the attack-free releases. That surplus of 37 still buys about 0.1% of loss.

## Harm to a minority

Ascent by 20% harms few stops greatly. With `study attacks --change-data` on Montevideo stops (one seed, 68 sampled, change in round 500), a candidate was at least 5% better in 219 of 293 honest scores and over 5% worse in 33. It was released as `clearly_better`, and raised the released loss from 1.545 to 1.757 times the attack-free one. Later candidates reached 2.3 times the released loss without a return. Compromised units can give a good candidate the same tally, so a stricter threshold would let them block every release. A unit therefore compares each release with its own installed model, and declines a worse one. [adaptive-attacks.md](adaptive-attacks.md) measures that comparison.

### A stricter override does not exist

Shares of the honest stops in Montevideo after a change of the data, seed 101:

| Candidate | Pooled ratio | Clearly better | Worse |
| --- | --- | --- | --- |
| Honest training | 0.81 | about 72% | 12% |
| Under ascent | 1.09 | 72% | 20% |
| Under `busiest` | 1.18 | 70% | 22% |

Attackers are 36% as many as the honest units that report. If 16 of those 36 points report a loss and 20 a gain, the second row
looks like a candidate that is clearly better at 92% of the stops and worse at none, under false losses. A rule that releases
that one releases both.

| Option | Why not |
| --- | --- |
| Subtract from the gains each possible attacker that is not among the losses | It refused 24 of 29 worse candidates in recorded tallies, but only because those attackers all reported gains. Attackers who split their scores pass. With 30% offline, those who report a small loss block every release. |
| Require 10% instead of 5% | The two harmful rows still have that at about 60% of the stops, and need 32%. The good row has 55% and needs 68%. |
| No override | A few false scores would freeze the released model, also at 2.5 times the loss after a change of the data. |
| Return when 4% of the sample report a large loss | It would limit the harm per release, but let 4% of the units stop training. |

These were judged on recorded scores, not run. The override stays, and harmed stops decline its releases.

## Rounding of scores

Scores first rounded up, which added about a fifth of its magnitude to each. That is as much as a late candidate gains, and one run
without attack withheld a gain of 17% for 900 rounds. A hash of the two losses now chooses between the neighboring levels without
bias. In 1,000 rounds on Montevideo, seed 101 then had 6 releases instead of 3. The guarantee of `no_worse` holds in expectation;
the rounding error is below the sampling error that it always had.

## Small samples

A fifth of the fleet exceeds a third of 9% of the samples of 20. During an outage, attackers could also void the other rounds,
which did not count. Now every round of the scoring phase counts, and the phase lasts until it has sampled 300 units times the
unsampled share of the fleet. A test computes the exact distribution: a false quorum is rarer than one in a million tallies.
Attackers can still choose the round in which scoring starts, and know its sample; that is not in the figure. A larger assumed
share of false scores would have cost releases at every size.

## The first release

[An untrained model is nearly optimal at empty stops](adaptive-attacks.md#the-example-that-was-never-released), so it outvoted every
candidate of a PyTorch model, and training even returned to it. It now yields unless the candidate is clearly worse. That
exposed a pretrained initial model, which [a parameter now exempts](adaptive-attacks.md#a-pretrained-initial-model).

## A return that never ended

The first version returned on every `clearly_worse`. On a real network with 20 units, an interval of 4 and a loose bound, nothing was released in the 80 rounds after the attackers were revoked. The likely cause, which was not isolated, is that momentum overshot in the two rounds after each return, so the same rounds were discarded again. Two consecutive verdicts would double the recovery time at the default interval. A minimum of 40 rounds of training between returns changes nothing there, where a candidate has 46.

## Downloads

Scoring in the sampled round would add a second 2 MB download to the round's critical path, a quarter more bytes per depot, and would exclude slow links. Units instead fetch the candidate during a phase of their own, score it once, and keep the file for its release. A candidate is an ordinary 8-bit copy, so any encoding of copies applies to it. A fixed interval of 72 rounds would cost 7% only when a tenth of the units is sampled, and 70% at a hundredth, so the default follows that fraction.

## Held-out hours

Holding out the last days would delay training on changed data by those days. Every fifth hour delays nothing, covers each hour of the week, and never becomes a training target.

## Trainers that cannot evaluate

An absent score, which is also what older clients send, differs from an abstention. The gate opens only if absences outnumber all other reports by more than the liars could, so neither an outage nor missing data opens it.
