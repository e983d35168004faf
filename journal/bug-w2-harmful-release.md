# W2: compromised units can have a worse model released

**Found by** model developers of the tuned attacks. **Open.**

**Trigger.** A tenth to a fifth of the units send updates within the bounds and false scores. The released loss rose to 3.3 times its earlier value. Stops decline such a release or guard it, so their forecasts lost at most 11%.

**Cause.** `no_worse` bounds the geometric mean over the sampled stops, and `clearly_better` needs only a majority. Both admit great harm to a few.

**What was tried.** [The release rule](release-rule.md#a-stricter-override-does-not-exist) judges four stricter rules on recorded tallies; none was run in a network.

| Rule | Result |
| --- | --- |
| Discount each possible attacker among the gains | Refused 24 of 29 worse candidates, but attackers who split their scores pass, and with 30% offline they block every release |
| Require a gain of 10% | Both harmful candidates pass, and the good one does not |
| No `clearly_better` | A few false scores freeze the released model, also at 2.5 times the loss |
| Return when 4% report a large loss | 4% of the units can stop training |

The protection therefore moved to the stops. [Six local comparisons](adaptive-attacks.md#the-absence-of-noise-is-a-trigger) were run; the chosen one lets harmed stops decline, but does not change what is released.

**Why a rule on scores cannot fix it.** A candidate that harms a fifth of the stops, with false gains, gives the same tally as a good candidate with false losses. A rule that refuses it lets a fifth of the units [block every release](bug-s10-blocked-releases.md). Telling them apart needs data that validators trust, and all data stays on the units. Any other verdict also needs a new protocol version.

**Test.** `TestNoHarmfulCandidateIsReleased` is expected to fail: 60 stops release a candidate with 1.10 times the loss.
