# S6: a daemon panics on a failure that Pebble reports through `Fatalf`

**Found by** a model reviewer, who could not tell which cases remained.

**Cases**, from the source of Pebble 2.1.7. Apart from violated invariants, `Fatalf` follows a failed write of `MANIFEST` or a failed commit. Corruption has
its own listener and starts a rebuild. Neither failed write is damage, so a rebuild would be wrong: the daemon must stop, and the next start checks the files.

**Fix.** During the start, both now end the daemon with an ordinary error. `rewriteLastHeader` used a call that panicked, and now commits as blocks do.

**What stays.** A failed write of `MANIFEST` or of the log in a running daemon, or a failed fsync of the directory, can still end it with a panic instead of an error
message. Pebble raises those on its own goroutines and cannot continue. The effect is the documented one: a failed write stops the daemon, and nothing is lost.
`TestFailedWriteOfAnOpenDatabaseReturnsAnError` is expected to fail for each of the three writes.

**Test.** `TestOpeningOnAFullDiskFailsAndLosesNothing`.

**Cost.** None.
