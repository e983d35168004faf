# V7: the daily check of two sites failed for an intact copy

**Found** by a model tester of audits and archives. With the one `--state` of the manual, the copy with the older head exited with 3 ("stale head") forever.

**Cause.** Progress was kept per location, but the checkpoint was shared, and the head of a finished archive never advances.

**Fix.** Each location has a subdirectory with its checkpoint and progress. Its log is still compared with the other checkpoints of the directory. Against another copy, only a conflict or an invalid proof fails, because neither need have the hashes of a proof. Against a checkpoint of the network a proof is required, and the depots supply it if the archive cannot.

**Test.** `TestCopiesWithDifferentHeadsShareAStateDirectory`, `TestArchiveIsComparedWithTheCheckpointOfTheNetwork` and `TestDepotsProveThatAnOlderArchiveBelongsToTheCheckpoint`.

**Limit.** Two copies are not compared if neither has the hashes of the proof, so two exports of conflicting ledgers both pass. `sync` with the same `--state` compares the network with each copy and then fails. The expected failure `TestExportsOfConflictingLedgersFailWithOneStateDirectory` shows both.

**Cost.** The first audit of a location after the upgrade repeats its rounds. The checkpoint that 0.3.0 stored counts as one of the network, so an older copy needs the depots or a new directory.
