# H12: a removed model directory was never recreated

**Found by** a model tester of storage. Each write failed until a restart.

**Cause.** Only `Open` created the directory.

**Fix.** A write of a model file or of the pins that finds no directory creates it. The check of the open round also wakes the syncer, which did not notice files that another program had deleted.

**Test.** `TestRemovedModelDirectoryIsRestored`. No cost.
