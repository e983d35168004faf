# K421: a snapshot from during a handover was trusted, and an intact store was not

**Found by** a model developer, while following a model tester's lead on [K260](bug-k260-ready-without-blobs-of-a-sibling.md). A model tester of recent changes found both parts at the same time, and lost 4 of 96 saved updates on real daemons.

1. A store was restored from a snapshot taken after a sibling's removal, but before the end of the handover. It was ready without the old blobs of its full sibling that the handover had brought. A rolling restore could lose updates.
2. An intact store stayed unready beside a stopped sibling, if another store had been added while it was down. `/readyz` did not name the sibling.

**Cause.** The rule asked whether the stores of the depot had changed since the last save. What matters is whether a handover can have brought old blobs since then.

**Fix.** The store saves the height of the last removal at its depot, and a flag from each removal until it has confirmed all rounds again and no former store may have a lost blob. The first version lacked the last condition, and still lost an update in the tester's script. It is treated as rebuilt only if it restarts with that flag, or first sees a removal after a restart.
`/readyz` and `status` name a sibling that it awaits and cannot reach.

The first version also derived removals from the list of stores, and its model tester showed that this missed a store that was added and removed since the snapshot
(`TestSnapshotFromBeforeAStoreWasRemovedAndListedAgainAwaitsAllRounds`).

**Invariant.** A store takes a blob of a sibling in three ways, and a restarted store must assume that it is a snapshot from before each.

| Way | Rounds | After a restart |
| --- | --- | --- |
| An upload | The open one | It awaits the rounds since its last save. |
| A handover | Any | It awaits all rounds, if a handover can have been unfinished at that save. |
| A full sibling loses a blob, must make a substitute copy, or had another name at its address for a while | Any | The confirmation that every start repeats fetches it. Readiness does not await that, since neither the snapshot nor the index of former stores shows the event. |

Awaiting all rounds at every start needs no saved state, but makes each restart depend on all siblings, which testers reported as a bug. An operator who restores a snapshot gets that rule by deleting `repair-progress`, as the manual says.

**Open.** Without that step, the third way can leave a depot without those blobs while its full sibling is stopped (`TestUnmarkedSnapshotAwaitsTheBlobsOfAStoppedFullSibling`). An update is lost only if that happens at all its holders.
A model tester showed the case of the name on real daemons. Indexing old names would cover that one, and was not built. Of the others, no running process has any record, so only awaiting or copying a stopped sibling at every restart would cover it.

**Tests.** `TestHandoverAwaitsABlobOfAFullStoreThatIsOnlyOnTheFormerStore`, `TestStoreThatIsRestoredFromBeforeTheEndOfAHandoverAwaitsAllRounds` and `TestIntactStoreIsReadyIfAStoreWasAddedWhileItAndItsSiblingWereDown` fail without the fix.

**Cost.** After a restart during a handover, readiness awaits all retained rounds and needs the other stores of the depot. The same holds if a sibling was removed or moved while the store was down. Neither can be told from a restored snapshot. The flag also stays while content is lost and a former store does not answer for it.
