# K226: a recorded comparison hid a later fork of the network's checkpoint

**Found** by a model tester of [the fix that caused it](k221-network-checkpoint-blocks-offline-copy.md). A `sync` of 0.3.0 advanced the checkpoint on another log, and the copy kept passing.

**Cause.** The comparison was recorded although the checkpoint was shorter than the copy, which proves only a common prefix.

**Fix.** It is recorded only for a checkpoint that covers the copy.

**Test.** `TestCopyIsComparedAgainAfterAShorterCheckpointOfTheNetworkAdvances`.

**Cost.** None.
