# K108: the check before `upgrade 4` missed outdated units

**Found by** its author and, independently, a model tester. `submit` passed beside a swapped unit that was still waiting, and if a ready unit was revoked in the same round.

**Cause.** It subtracted the ready units of the current round from the active units of the next.

**Fix.** It counts the current units, the enrolled ones that are not active yet, and the waiting ones.

**Tests.** `TestUpgradeCountsAUnitThatReplacesAReadyOne`, `TestUpgradeCountsASwappedUnitThatIsStillWaiting`. **Cost.** A revoked unit counts until its round ends.
