# W9: three hostile depots can make a unit report a saved update as late

**Found by** the developers of [the closing rule](closing.md). **Open**, and outside the fault model of two depots.

**Trigger.** Three depots deny the update before an honest one serves its receipt. The update stays saved and counts; the unit logs `no update saved` and keeps no receipt. `fedledger unit explain` reads the manifest, and gives the right answer.

**What was tried.** The unit used to check the manifest, which took 37 s at 0.04 Mbit/s and over a minute in `compact/slow-units`, for every late unit. A proof of absence needs a new ledger format. A higher threshold does not work within the fault model: with two hostile depots silent, any further failure would leave a late unit without an outcome, and each threshold fails to one more hostile depot than it assumes.

**Why [version 4](version-4-rules.md) leaves it.** A short proof of absence needs a sorted tree of each round's units in the state, a new response of the stores, and its check in units and both auditors. That would change the closing of every round, to correct a log line under a fault that the model excludes. It was not built.

**Test.** `TestThreeHostileDepotsCannotDenyASavedUpdate` is expected to fail.
