# V7: the daily check of two sites failed for an intact copy

**Found** by a model tester of audits and archives. With the one `--state` of the manual, the copy with the older head exited with 3 ("stale head") forever.

**Cause.** Progress was kept per location, but the checkpoint was shared, and the head of a finished archive never advances.

**Fix.** Each location has a subdirectory with its checkpoint and progress. Its log is still compared with the other checkpoints of the directory. A proof is required, and the depots supply it if the archive cannot. A first version required none between two copies, so two exports of conflicting ledgers both passed (`TestLongerExportThatCannotBeComparedDoesNotPass`).

**Test.** `TestCopiesWithDifferentHeadsShareAStateDirectory`, `TestArchiveIsComparedWithTheCheckpointOfTheNetwork` and `TestDepotsProveThatAnOlderArchiveBelongsToTheCheckpoint`.

**Shorter copies.** A shorter copy lacks the hashes of its proof against a longer one, and a second version passed it if no depot answered. The subdirectory now records its location, and the longer copy supplies the proof. Without any proof, a new head exits with 3. A head that is already stored needs none. See `TestLongerCopyProvesTheHeadOfAShorterOne` and `TestShorterExportOfAConflictingLedgerFailsWithoutDepots`.

**Cost.** The first audit of a location after the upgrade repeats its rounds. The checkpoint that 0.3.0 stored counts as one of the network, so an older copy needs the depots or a new directory.
