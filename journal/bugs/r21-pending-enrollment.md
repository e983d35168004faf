# R21: `revoke` refused a unit that was enrolled in the same round

**Found by** a model tester of the core.

**Symptom.** After an enrollment had committed, `proposal create revoke` said that the unit is not enrolled, until the next round opened.

**Cause.** The proposal commands took the units and depots in force for those of the next round.

**Fix.** They start from the state that opened the round, and apply its verified proposals. That also covers swaps, replaced depots and the limits per round.

**Test.** `TestProposalIsCheckedAgainstThePendingChangesOfUnits`. **Cost.** A few more requests per command.
