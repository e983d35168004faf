# K193: units resumed late after an overload

**Found by** a model tester of the [fix for returning units](bug-o7-returning-units-fail.md), which had caused it, and in the overload scenarios.

**Symptom.** With two depots down, 3 of 16 units needed 80 s after the end of an overload. In `overload/memory.toml`, the next normal round saved 211 of 300
updates instead of all.

**Cause.** A unit also paused after a store that was down, and kept its long pause after it had got a head. A minute is several short rounds.

**Fix.** A unit pauses only after an overloaded store, starts with a short pause again after each head, and never pauses for over half a period.

**Test.** `TestStoppedDepotsDoNotProlongThePausesOfAReturningUnit`.

**Cost.** More refused connections with periods below two minutes.
