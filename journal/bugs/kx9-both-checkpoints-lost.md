# KX9: a unit that lost both checkpoints cannot detect every rewrite

**Found by** the developers of [the unit's file repair](../unit-file-repair.md). **Partly fixed.**

**Trigger.** Both checkpoint files are damaged, and five validators have signed another history.

**Fix.** Each receipt holds a signed checkpoint. After the loss, the first head must extend that of the newest intact receipt, so the unit detects a rewrite of everything up to its last saved update, and its height cannot fall below that.

**What remains.** The heads that it verified after that receipt, on average ten rounds at full size, existed only in the two files. No fix is possible once every copy is lost; a third copy on the same card would only move the condition. Refusing to start would need a visit to the stop.

**Tests.** `TestLastReceiptRevealsARewriteAfterBothCheckpointsAreLost` passes. `TestRewriteAfterTheLastReceiptIsDetectedWithoutCheckpoints` is expected to fail.

**Cost.** One consistency proof after such a loss.
