# K130: a stale store whose clock was behind was ready

**Found by** a model tester of the core. A store started from a backup, with its clock an hour behind and no connection. `/readyz` passed at height 10 of 105. Release 0.3.0 does the same.

**Cause.** A last block that was ahead of the clock counted as new.

**Fix.** If the block is more than 15 s ahead, the clock says nothing about its age. The store is then current only if two of its three feeds have recently had nothing more to send.

**Test.** `TestBlockAheadOfTheClockIsCurrentOnlyIfFeedsConfirmIt` fails without the fix.

**Cost.** While block times are ahead of a store's clock, it needs two validators to be ready.
