# W2: compromised units can have a worse model released

**Found by** model developers of the tuned attacks. **Open.**

**Trigger.** A tenth to a fifth of the units send updates within the bounds and false scores. The released loss rose to 3.3 times its earlier value. Stops decline such a release or guard it, so their forecasts lost at most 11%.

**Cause.** `no_worse` bounds the geometric mean over the sampled stops, and `clearly_better` needs only a majority. Both admit great harm to a few.

**What was tried.** [The release rule](release-rule.md#a-stricter-override-does-not-exist) lists four stricter rules, judged on recorded tallies, and [the second search](adaptive-attacks.md#after-convergence) a convex penalty. No new attempt was made.

**Why a rule on scores cannot fix it.** A candidate that harms a fifth of the stops, with false gains, gives the same tally as a good candidate with false losses. A rule that refuses it lets a fifth of the units [block every release](bug-s10-blocked-releases.md). Telling them apart needs data that validators trust, and all data stays on the units. Any other verdict also needs a new protocol version.

**Test.** `TestNoHarmfulCandidateIsReleased` is expected to fail: 60 stops release a candidate with 1.10 times the loss.
