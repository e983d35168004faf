# K22: a skip to later blocks applies a clock step that was being ignored

**Found by** a model tester of the core, by reading. It was reproduced in one process.

**Cause.** After a snapshot, or after blocks from the stores, the daemon creates a new engine, whose clock took the wall clock as it was. A validator
that should tolerate a step for an hour then used the wrong time at once.

**Fix.** The new engine continues the clock of the previous one.

**Test.** `TestIgnoredClockStepOutlastsASkipToLaterBlocks`, which fails without the fix.

**Cost.** None.
