# R17: a checkpoint that ends in a snapshot's gap keeps a daemon from starting

**Found by** a model reviewer, and shown on real stores by a model tester. After a snapshot at height H, a mirror served the valid head of size H.
Every later start failed with "still fetching its older ledger data".

**Cause.** The root of that size follows from the snapshot, so the checkpoint was stored, but its last header is in the gap. The start builds a head from the stored checkpoint.

**Fix.** Such a checkpoint is not stored, and one that 0.3.0 has stored is ignored.

**Test.** `TestCheckpointThatEndsInTheGapDoesNotPreventARestart`, which fails on 0.3.0.

**Cost.** None.
