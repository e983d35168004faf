# K50: a lost log tail at every daemon resets the network to height 0

**Found by** the model tester of the fix of [R2](r2-damaged-log-drops-blocks.md), which caused it. With the last 900 bytes of every daemon's log
cut off, all started at height 0 and stalled. Release 0.3.0 recovered.

**Cause.** The first fix set the whole database aside, although its blocks were a valid prefix. A damaged copy is read only below a head that some store serves, and none was left.

**Fix.** The database stays in use, and only its logs are set aside.

**Test.** `TestDamagedLogNeverDropsBlocksSilently` now also requires that a truncation keeps the earlier blocks.

**Cost.** None.

The case in which every daemon does set its whole database aside is [K120](k120-all-databases-set-aside.md).
