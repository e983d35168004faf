# KL2: a daemon lost its last blocks and reported no damage

**Found by** a model developer, in the design of the [rebuild](../ledger-rebuild.md), which recorded it as a limit.

**Symptom.** After a truncation of Pebble's write-ahead log, or damage to its last record, a daemon started with fewer blocks than it had committed. Peers resupplied them, but no alert
told the operator about the disk.

**Cause.** To Pebble, such damage looks like an interrupted write.

**Fix.** `ledger/durable-size` records how many blocks were durable, and a start with fewer raises the alert. [R2](r2-damaged-log-drops-blocks.md), a flipped bit inside the log, has the same fix.
Damage to the last record of `MANIFEST` could still hide one block, until [K123](k123-lost-table-of-one-block.md).

**Test.** The truncations of `TestDamagedLogNeverDropsBlocksSilently`, which fails on 0.3.0.

**Cost.** That of R2.
