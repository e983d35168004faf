# K260: a rebuilt store was ready without the blobs that it had taken for a sibling

**Found by** a model that reviewed the fix of [K133](k133-sibling-blobs-never-repaired.md), as five leads. Four were reproduced in virtual time. A model tester of late changes lost 3 of 64 saved updates on real daemons through the second.

| Lead | Result |
| --- | --- |
| The rebuilt store is itself full at first | Ready, with 25 of 25 such blobs on no disk of the depot |
| The sibling has space while the store checks, and is full again later | The same |
| The sibling is down | The same |
| A substitute copy belongs to a full store | No store of its depot made it |
| `HEAD` counts a corrupt copy as present | No bug. A store denies a copy once a read or its scrubbing has found it corrupt, and before that it counts for its own readiness too. |

A rolling rebuild loses an update if this happens at each of its holders.

**Cause.** The store asked its sibling only if that was full at the moment of the check, and otherwise recorded the round as complete. Which blobs it had taken depends on the past.

**Fix.** The question no longer depends on anyone's space. One cursor passes each round, and moves on only if every blob that the depot attested is at this store, in the inventory of a sibling, or lost everywhere.
The store fetches what a full sibling lacks, and reports the gap to any other, which then repairs it without its retry delay. After a new or copied disk, it is not ready until the cursor has passed the open round.
A plain restart may be from a snapshot, so it awaits the rounds since the store last ran, and copies those of a sibling that is down. Later, the cursor counts only for handovers, so the outage or rebuild of one store leaves its siblings ready. This replaced the requeueing, the cache of confirmed sets and the `HEAD` per blob.

Copying everything that a sibling lacks would need no waiting, but two stores that are rebuilt together would each download the whole depot.

**Tests.** `TestRebuiltStoreIsReadyOnlyOnceItsDepotHasTheBlobsOfASibling`, `TestStoreTakesTheSubstituteCopiesOfItsFullSibling` and the seeded `TestRollingRebuildsBesideFullAndStoppedSiblingsLoseNoBlob` fail without the fix.

**Cost.** In a depot with several stores, one request per round and sibling, with 32 bytes per blob. A rebuilt store is not ready while a sibling is down or still lacks its own blobs. That includes the first start after 0.3.0, whose directory cannot be told from a copy.

**Its model tester** lost updates beside a full sibling of 0.3.0, which has no inventory and was trusted. Such a sibling now gets a `HEAD` per blob, unless the round is old and its status says that it is complete and has space
(`TestRebuiltStoreFetchesTheBlobsThatAFullSiblingWithoutInventoriesLacks`). It also found that an intact store became unready if a store was added while its sibling was down (`TestIntactStoreStaysReadyIfAStoreIsAddedWhileItsSiblingIsDown`).

It lost another update when two siblings moved under their names: each successor had confirmed its rounds with the other's predecessor. The cursor now starts again at any change of the depot's key, names or addresses
(`TestSuccessorsThatKeepTheirNamesDoNotRelyOnEachOthersPredecessors`).

**A second model tester** read the result and gave six leads, the last two on the fixes of the others. Each test below was seen failing under a mutation that undoes its fix:

| Lead | Fix | Test |
| --- | --- | --- |
| A restart waived its wait if a sibling missed one probe | It copies that sibling's blobs of the rounds since it last ran, and hands them back later | `TestRestartedStoreAwaitsTheLaterBlobsOfItsSibling` |
| A round that had never been checked made a restarted store distrust its disk | Such a round contradicts nothing | `TestRoundThatWasNeverCheckedContradictsNoSavedResult`, `TestRestartDuringTheCheckOfMissedRoundsDoesNotAwaitAStoppedSibling` |
| A full store never found its own blob lost, and so completed no handover | The cursor searches for it. The search also makes a sibling fetch what the full store has lost. | `TestFullStoreReportsItsLostBlobAndCompletesAHandover`, `TestStoreFetchesTheBlobsOfASiblingThatIsRebuiltOnAFullDisk` |
| With over 4,096 incomplete rounds, a full store completed no handover | That limit does not apply beside a sibling with space | `TestOnlyAFullStoreBesideASiblingIgnoresTheOverflowOfIncompleteRounds`, `TestHandoverBesideAFullStoreIsCompleteWithThousandsOfIncompleteRounds` |
| A snapshot from before a removal lacked what the handover had brought | A store that first sees a removal after a restart is treated as rebuilt. See also [K421](k421-snapshot-during-a-handover.md). | `TestRestartTrustsNoConfirmationAndNoSnapshotFromBeforeAChangeOfStores`, `TestStoreThatIsRestoredFromBeforeTheEndOfAHandoverAwaitsAllRounds` |
| A restart forgot a loss that a former store could still cure, and completed the handover | Each start confirms all rounds again in the background, and a handover awaits that | The first of those, and `TestHandoverAwaitsABlobOfAFullStoreThatIsOnlyOnTheFormerStore` |
