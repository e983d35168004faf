# S6: a daemon panics on a failed write of its ledger database

**Found by** a model reviewer. Pebble 2.1.7 panics, often on its own goroutines, if a write of the `MANIFEST` or of the log fails, or the fsync of the directory.
On a full disk, the daemon ended with a stack trace instead of the error. Corruption has its own listener and starts a rebuild; a failed write is no damage and must not.

**First fix.** During the start, the goroutine that called `Fatalf` was blocked for good. That kept the directory locked, and did not reach the plain panics.

**Fix.** Pebble sees no such failure. Its filesystem records the first, and from then on changes nothing on the disk, which is thus as after a crash of the process.
New files exist only in memory, so Pebble can finish and close. Every commit checks the record after its write and returns the error, which stops the daemon.
A failed write of a table is still repeated in the background, so a full store keeps serving.

**Tests.** `TestFailedWriteOfAnOpenDatabaseReturnsAnError` fails each write in turn and reopens the disk; it panics without the fix.
`TestOpeningOnAFullDiskFailsAndLosesNothing` now includes the fsync of the directory.

**Cost.** None.
