# K193: units resumed late after an overload

**Found by** a model tester of the [fix for returning units](o7-returning-units-fail.md), which had caused it, and in the overload scenarios.

**Symptom.** With two depots down, 3 of 16 units needed 80 s after the end of an overload. In `overload/memory.toml`, the next normal round saved 211 of 300
updates instead of all.

**Cause.** A unit also paused after a store that was down, and kept its long pause after it had got a head. A minute is several short rounds.

**Fix.** A unit pauses only after an overloaded store, and starts with a short pause again after each head. Its pauses grow only after four failover timeouts.
A limit of half a period had no effect, because a unit that was away may not know the period.

**Tests.** `TestStoppedDepotsDoNotProlongThePausesOfAReturningUnit`, `TestUnitResumesSoonAfterAShortOverload`.

**Cost.** More refused connections in the first 20 s of a storm.
