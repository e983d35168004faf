# K62: a unit whose checkpoints were missing followed a rewritten history

**Found by** the model tester of the unit's fixes, before their release.

**Symptom.** With both files deleted, the unit ignored its receipts, and trained on another history.

**Cause.** The fix of KX9 applied only to damaged files.

**Fix.** It applies whenever a unit has a receipt and no checkpoint.

**Test.** `TestLastReceiptRevealsARewriteAfterBothCheckpointsAreLost/missing`.

**Cost.** To move a unit to another history of the same genesis on purpose, delete `receipts/` too.
