# D2: a rebuilt store was ready without the blobs of the open round

**Found by** model testers of storage and of the operator's tools. Rebuilding one store at a time, each after `/readyz` and `status` had passed, lost 21 of 21 saved updates.

**Cause.** Checks, repair and the status covered only rounds with a summary. The status also read whatever the checker had last queued, and tolerated four unchecked rounds. A store counted as current with a last block of up to 15 s ago, also while it was still replaying.

**Fix.** `repair/plan.go` is the one comparison of the disk with the ledger, for finished rounds and the open one. `GetStatus` makes it for the latest block instead of reading an earlier result, and checks a round that has just ended itself, so no unchecked round needs to be tolerated. A task of its own repairs the open round every second. After a start, the mirror is current only with a block from after that start, or once its three feeds are idle and it has applied what they sent.

**Tests.** `TestRollingRebuildKeepsTheBlobsOfTheOpenRound`, `TestMissingBlobsOfTheOpenRoundAreCounted`, `TestStalledLedgerDoesNotExcuseMissingContent`, `TestLocalLedgerIsCatchingUpWhileReceivedBlocksWaitForTheDisk`.

**Cost.** One listing of the open round per second, and at most one per block while the status is read. A restarted store is ready up to one block later.
