# W2: compromised units can have a worse model released

**Found by** model developers of the tuned attacks. **Open** for a task without [evaluators](../evaluators.md), which need validation data at the depots.

**Trigger.** A tenth to a fifth of the units send updates within the bounds and false scores. The released loss rose to 3.3 times its earlier value. Stops decline such a release or guard it, so their forecasts lost at most 11%.

**Cause.** `no_worse` bounds the geometric mean over the sampled stops, and `clearly_better` needs only a majority. Both admit great harm to a few.

**What was tried.** [The release rule](../release-rule.md#a-stricter-override-does-not-exist) judges four stricter rules on recorded tallies.

| Rule | Result |
| --- | --- |
| Discount each possible attacker among the gains | Refused 24 of 29 worse candidates, but attackers who split their scores pass, and with 30% offline they block every release |
| Require a gain of 10% | Both harmful candidates pass, and the good one does not |
| No `clearly_better` | A few false scores freeze the released model, also at 2.5 times the loss |
| Return when 4% report a large loss | 4% of the units can stop training |

Two stricter verdicts were then built and run in the `attacks` study: 60 stops, 30 sampled, 200 rounds, seeds 1 to 3, a fifth compromised. Each cell is the releases of 36 candidates / those over 5% worse / the mean released loss at the end, relative to training without attack.

| Verdict | No attack | `peak-backdoor` | `ascent` | `false-scores` |
| --- | --- | --- | --- | --- |
| The present one | 28 / 0 / 1.03 | 34 / 1 / 0.98 | 12 / 1 / 1.14 | 11 / 0 / 1.05 |
| No `clearly_better` | 28 / 0 / 1.03 | 34 / 1 / 0.98 | 3 / 0 / 2.44 | 3 / 0 / 1.77 |
| Also an arithmetic mean, and no exception for the first release | 28 / 0 / 1.03 | 34 / 1 / 0.98 | 0 / 0 / 8.17 | 0 / 0 / 8.17 |

Both still release the candidate with 1.10 times the loss, and leave the stops a far worse model under the other attacks. Neither was adopted.

The protection therefore moved to the stops. [Six local comparisons](../adaptive-attacks.md#the-absence-of-noise-is-a-trigger) were run; the chosen one lets harmed stops decline, but does not change what is released.

**Why a rule on scores cannot fix it.** A candidate that harms a fifth of the stops, with false gains, gives the same tally as a good candidate with false losses. A rule that refuses it lets a fifth of the units [block every release](s10-blocked-releases.md). Telling them apart needs data that validators trust, and all data stays on the units.

**Test.** `TestNoHarmfulCandidateIsReleased` is expected to fail: 60 stops release a candidate with 1.10 times the loss.
