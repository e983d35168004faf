# K263: silent stores of one depot stopped the repair of a rebuilt store

**Found by** a model tester of the core. One depot listed 15 stores that dropped packets, and a rebuilt store checked no round for 150 s.

**Cause.** A blob expired during its download. The honest stores no longer had it, and a download fails only after every store has failed. Each silent one took 10 s.

**Fix.** A download for a repair or a probe ends when its blob or model file expires. Until then the honest holders have it, and are asked again while a silent store is awaited.

**Test.** `TestSilentStoresOfOneDepotDoNotHoldARepairBeyondItsExpiry` fails without the fix. No cost.
