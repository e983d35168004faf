# K511: a kill during a start made a daemon rebuild its intact ledger

**Found by** a model tester of the history, after a plain SIGKILL. The next start moved the database to `ledger.damaged-1`, reported damage, and fetched the ledger again. No block was lost.

**Cause.** Pebble's opening flushes and deletes the previous write-ahead log before it creates the next. `checkFiles` took tables without a log for damage. A lack of space for the next log had the same effect.

**First attempt.** Commit f0faa2c1 took a missing log for no damage if the tables held as many blocks as `durable-size` records. But a deleted log of an idle database then went unreported, and `TestAllDatabasesAreSetAsideAtOnce` requires that report, so it was undone.

**Fix.** The previous log is deleted only once the next one is durable, so an intact database always has a log. A marker file during the opening would also work, but needs exceptions in `checkFiles`.

**Tests.** `TestKillDuringTheOpeningIsNoDamage` and `TestLackOfSpaceForTheNextLogIsNoDamage` fail without the fix. The first had deleted the log itself in place of Pebble, and now waits for Pebble to do so.

**Cost.** None in the format. The previous log keeps its space until an empty file has been created.
