# KX11: biased sampling, public samples, plain check-ins and missed overrides

**Found by** the developers of each mechanism. Two parts are **open**, and two break no promise.

**Two depots lower a chosen unit's sampling rate** (152 of 175 expected samples in the test). In the two rounds of seven in which a hostile depot supplies the seed, it can withhold it. [seed.md](seed.md) records the designs that were tried. Every one in which a single party reveals the seed leaves it that choice; only a threshold signature removes it, which needs distributed key generation at each depot change, and a new protocol version. `TestUnitTargetedByTwoDepotsKeepsHalfItsSamplingRate` checks the bound of one half, and is expected to fail on the bias.

**A unit that missed a hold or rollback installs the next release without its comparison.** Its model may be the one that operators withdrew, and comparing with a backdoored model could make it decline every later release. The state does not say which model was in force at the override. [operator-overrides.md](operator-overrides.md) records why the summaries and the proposals were rejected as sources. `TestUnitThatMissedAHoldComparesTheNextRelease` is expected to fail.

**Samples are public two rounds ahead.** That is what lets unsampled units stay offline ([advance-notice.md](advance-notice.md)), and anyone must be able to verify a sample. No promise hides it.

**An on-path party can answer a plain check-in.** The head is verified like any other and counts in no comparison, so that party can only delay a unit, as it can by dropping packets ([check-ins.md](check-ins.md)).
