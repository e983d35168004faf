# KX11: biased sampling, public samples, plain check-ins and missed overrides

**Found by** the developers of each mechanism. One part is fixed from protocol version 4, one in every version, and two break no promise.

**Two depots lowered a chosen unit's sampling rate.** In the two rounds of seven in which a hostile depot was first in the seed order, it could withhold a seed that samples the unit. Every [design](../seed.md) in which one party reveals the seed leaves it that choice, and a threshold signature needs distributed key generation at each depot change. But the choice need not be free.

From version 4, a first depot that reveals nothing goes to the end of the order. At most two are there; a third replaces both, so at least three of the five to seven rotating depots are honest. Hostile depots thereby withhold at most three seeds, and three more for each turn that an honest depot misses. A depot that stays down misses another only after the set is emptied. Beside two hostile depots that repeats without end, but three faulty depots exceed the fault model.

| Option | Verdict |
| --- | --- |
| Mix all revealed seeds | The last depot that reveals has the same choice |
| Wait for a withheld seed | That depot can stall the rounds |
| One depot supplies all seeds until it fails | A hostile one knows every future sample, so a delegate could choose keys again |
| Skip a demoted depot in the old order | Its successor is first in up to three rounds in a row, which exceeds the wait of a swapped key |
| **Rotate among the other depots** | Chosen. A search of all hostile pairs, demoted sets and round numbers gave at most two hostile seeds in a row, as before. |

The target's share of its fair rate, in a model of 400,000 rounds with a tenth of the units sampled:

| Turns that honest depots miss at random | Version 3 | Version 4 |
| --- | --- | --- |
| None | 0.73 | 1.00 |
| 0.1% | 0.73 | 0.98 |
| 1% | 0.72 | 0.87 |
| 10% | 0.71 | 0.71 |
| 50% | 0.60 | 0.54 |

**Cost.** Two bytes of state. The rule gains nothing where rounds often have fewer than seven blocks, and the last row is worse. **Tests.** `TestUnitTargetedByTwoDepotsKeepsHalfItsSamplingRate`, which is expected to fail in version 3, whose blocks cannot change, and `TestEachMissedTurnOfAnHonestDepotPermitsAtMostThreeWithheldSeeds`. The first now counts the redrawn seeds: 50 in version 3 and 2 in version 4. It used to require 164 of 175 samples, which an unbiased run misses one time in six, and this one does with 161. A model tester checked the replacement with each of the eight units as the target, and got 161 to 186 samples, 173 on average.

**A unit that missed a hold or rollback installed the next release without its comparison.** That needed no rule, and is [fixed](k150-missed-override.md).

**Samples are public two rounds ahead.** That is what lets unsampled units stay offline ([advance-notice.md](../advance-notice.md)), and anyone must be able to verify a sample. No promise hides it.

**An on-path party can answer a plain check-in.** The head is verified like any other and counts in no comparison, so that party can only delay a unit, as it can by dropping packets ([check-ins.md](../check-ins.md)).
