# R2 and KL2: damage to Pebble's log silently drops committed blocks

**Found by** a model reviewer; the truncated log was already recorded. One flipped bit turned 11 fsynced blocks into 2, with no alert and no
`ledger.damaged-N`.

**Cause.** Pebble 2.1.7 takes an invalid record for an interrupted write unless a later 32 KiB block of the log proves that it was synced. A first log has
no such proof, and a truncated one never has.

**Fix.** After each fsync, the number of blocks goes to `ledger/durable-size`. A database with fewer blocks than that logs an error and
copies its logs to `ledger.damaged-N`, which raises the alert. It keeps its intact blocks, and fetches the rest. The check runs before Pebble writes anything. The file is synced only at shutdown, so it can be too low, never too high.

**Test.** `TestDamagedLogNeverDropsBlocksSilently`, which fails on 0.3.0.

**Cost.** One write of 12 bytes per commit. A copy of a running daemon's directory can be reported as damaged. Damage that coincides with a
power loss can still hide the loss of the blocks of the last seconds; peers resupply them, and the vote log keeps the validator from voting there again.
