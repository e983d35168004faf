# K41: a full store completed a handover that it had not checked

**Found by** a model tester of [the fix for an added store](h9-added-store-frees-space.md), which caused it. `status` released a disk beside 27 missing blobs.

**Cause.** The verdict named the latest roster, but covered the rounds up to the last removal in the stored blocks.

**Fix.** No handover is complete while the roster is not stored.

**Test.** `TestStoreWithoutSpaceForTheLedgerCompletesNoLaterHandover`. No cost.
