# K121: after a restart, a store was unready for a time that grew with the ledger

**Found by** the model developer of the fix of [D5](d5-copied-progress.md), which caused it. `/readyz` waited for a check of every retained round: by extrapolation
20 minutes per year of rounds, at each step of a rolling upgrade, and the default retention is forever.

**Cause.** The saved results were discarded at every start, because a copied `repair-progress` can be newer than the files beside it.

**Fix.** After each save, `repair-progress-id` receives the inode number and status change time of that file. No copy or restore can keep the latter, and a snapshot of the
filesystem that does is as consistent as a crash. With a matching ID, readiness waits only for the newest 256 rounds and those that were incomplete. The others are still checked,
in the background. If any check contradicts a saved result, or the ledger is behind them, all are discarded. The verdict on a handover still waits for the whole check.

A fingerprint of every round's directory was rejected: it is cheaper than the check, but also grows with the ledger.

**Tests.** `TestRestartAwaitsTheCheckOfOldRoundsOnlyIfTheDirectoryHasChanged` fails without the fix. `TestRestoreInPlaceChangesTheFileID`.

**Cost.** One more small file per save, at most every 5 s. If another program deletes only old rounds of a stopped store, the store is ready until the background check reaches them,
as a running store is until scrubbing does. The first start after 0.3.0, after a `chown`, or outside Linux waits for the whole check.
