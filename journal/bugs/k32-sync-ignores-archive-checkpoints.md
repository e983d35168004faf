# K32: `sync` and `audit` ignored the checkpoints of archives

**Found** by a model tester of the fix of the state directory for several archives. After `audit --archive --state S`, both accepted a forked network with `S`. 0.3.0 saved evidence.

**Cause.** Only the audit of an archive read the new subdirectories.

**Fix.** Every reader with a state directory makes the network prove that it continues each archive there, before it stores a checkpoint.

**Test.** `TestNetworkIsComparedWithTheCheckpointOfAnArchive`.

**Cost.** One consistency proof per archive and command.
