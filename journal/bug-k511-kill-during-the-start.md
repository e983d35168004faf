# K511: a kill during a start made a daemon rebuild its intact ledger

**Found by** a model tester of the history, after a plain SIGKILL. The next start moved the database to `ledger.damaged-1`, reported damage, and fetched the ledger again. No block was lost.

**Cause.** Pebble's opening flushes and deletes the previous write-ahead log before it creates the next. `checkFiles` took tables without a log for damage.

**Fix.** A missing log is no damage if the tables hold as many blocks as `durable-size` records. Without that file, it still is.

**Tests.** `TestKillDuringTheOpeningIsNoDamage`, and `TestMissingLogWithBlocksIsDamage` for what must not change.

**Cost.** `durable-size` can be too low after a power loss. A log that also vanishes then can go unreported, as a truncated one can. The daemon fetches those blocks again.
