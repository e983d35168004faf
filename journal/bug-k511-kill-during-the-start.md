# K511: a kill during a start makes a daemon rebuild its intact ledger (open)

**Found by** a model tester of the history, after a plain SIGKILL. The next start moved the database to `ledger.damaged-1`, reported damage, and fetched the ledger again. No block was lost.

**Cause.** Pebble's opening flushes and deletes the previous write-ahead log before it creates the next. `checkFiles` took tables without a log for damage.

**Attempt.** Commit f0faa2c1 took a missing log for no damage if the tables held as many blocks as `durable-size` records. The tester's script passed. But a deleted log of an idle database then went unreported, and `TestAllDatabasesAreSetAsideAtOnce` requires that report, so it was undone.

**Not tried.** A marker file that exists only during the opening would tell the two cases apart.

**Tests.** `TestKillDuringTheOpeningIsNoDamage` is expected to fail. `TestMissingLogWithBlocksIsDamage` covers what a fix must keep.
