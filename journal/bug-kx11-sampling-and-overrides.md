# KX11: biased sampling, public samples, plain check-ins and missed overrides

**Found by** the developers of each mechanism. One part is **open**, one is fixed, and two break no promise.

**Two depots lower a chosen unit's sampling rate** (152 of 175 expected samples in the test). In the two rounds of seven in which a hostile depot supplies the seed, it can withhold it. [seed.md](seed.md) records the designs that were tried. Every one in which a single party reveals the seed leaves it that choice; only a threshold signature removes it, which needs distributed key generation at each depot change. A rule that mixes all revealed seeds gives the same choice to the last depot that reveals, and one that waits for a withheld seed lets that depot stall the rounds. [Version 4](version-4-rules.md) therefore has no rule for it. `TestUnitTargetedByTwoDepotsKeepsHalfItsSamplingRate` checks the bound of one half, and is expected to fail on the bias.

**A unit that missed a hold or rollback installed the next release without its comparison.** That needed no rule, and is [fixed](bug-k150-missed-override.md).

**Samples are public two rounds ahead.** That is what lets unsampled units stay offline ([advance-notice.md](advance-notice.md)), and anyone must be able to verify a sample. No promise hides it.

**An on-path party can answer a plain check-in.** The head is verified like any other and counts in no comparison, so that party can only delay a unit, as it can by dropping packets ([check-ins.md](check-ins.md)).
