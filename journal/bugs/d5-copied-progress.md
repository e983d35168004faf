# D5: a copied progress file made a handover complete

**Found by** model testers of storage and of the operator's tools. A store that started from a copy of a running one lacked 40 of 70 replicas when its handover was reported complete.

**Cause.** `blobs/repair-progress` recorded which rounds were complete, and the copy had read it after the round directories.

**Fix.** Every start compares all retained rounds with the disk, newest first, and no handover is complete before that. Tying the file to an address or an inode was rejected, because a restore in place keeps both.

**Test.** `TestSavedProgressDoesNotProveRoundsComplete`.

**Cost.** One manifest and one index file are read per retained round. One run with 8 rounds of 2,000 updates, in memory on a busy machine, took 11 ms a round, which would be 23 s for a week and 20 minutes for a year.
Readiness [waits for that only in a copy](k121-readiness-awaits-all-rounds.md).
