# KL1: a sent vote can be forgotten without detection

**Found by** reasoning, in the design of the [vote log](../vote-log.md). After a power loss, damage to the last append looked like an interrupted write.

**Cause.** The synced size, which tells the two apart, was written without an fsync.

**Fix.** It is fsynced before any vote is sent. Writing it in the same fsync would turn every interrupted append into a recovery, and a power loss at three
depots into a stall. A second copy of each append would miss damage that covers both.

**Test.** `TestDamageToTheLastAppendIsDetectedAfterAPowerLoss`, which fails on 0.3.0. `TestVoteLogForgetsNoSentVoteAndSurvivesPowerLosses` visits every order of
appends, kills, power losses, write-backs and damage. It finds the forgotten vote without the second fsync, and the false recovery with a single one.

**Cost.** A second fsync per write of the vote log, three on the path of a block. On a virtual disk with ext4, the median of 200 was 0.18 ms, after 0.28 ms for the append.
