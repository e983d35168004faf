# K421: a snapshot from during a handover was trusted, and an intact store was not

**Found by** a model developer, while following a model tester's lead on [K260](k260-ready-without-blobs-of-a-sibling.md). A model tester of recent changes found both parts at the same time, and lost 4 of 96 saved updates on real daemons.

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
| A full sibling loses a blob, or must make a substitute copy | Any | It awaits all rounds, if three depots remember a greater takeover count than it starts with ([K602](k602-takeover-count-after-the-start.md)). |

A rename moves blobs like a removal, and a model tester showed on real daemons that the index of former stores missed it. It now counts as one (`TestSnapshotFromBeforeASiblingWasRenamedAndRenamedBackAwaitsAllRounds`).

Neither the ledger nor the snapshot shows the third way, so a witness outside the disk is needed. The store counts such takeovers, and reports the count to all other stores at each change and every 5 s. They save the greatest in `blobs/takeovers-1`, and answer with it.
Two hostile depots can neither hide a count nor invent one. Awaiting all rounds at every start needs no state, but makes each restart depend on all siblings, which testers reported as a bug.
`TestUnmarkedSnapshotAwaitsTheBlobsOfAStoppedFullSibling` and `TestOnlyASnapshotFromBeforeATakeoverAwaitsTheStoppedSibling` fail without the count.

The count needs three answers, so it covers two hostile depots and one more that is down, restored or on 0.3.0. With fewer, the store is ready until they return. Deleting `repair-progress` after a restore needs no witness, so the manual keeps that step.

**Cost.** After a restart during a handover, readiness awaits all retained rounds and needs the other stores of the depot. The same holds if a sibling was removed or moved while the store was down. Neither can be told from a restored snapshot. The flag also stays while content is lost and a former store does not answer for it. So does a kill within 5 s of a takeover. A silent peer delays the readiness of a starting store with siblings by up to 6 s.

[The repair planner](../repair-planner.md#a-restart-or-a-snapshot) replaced the takeover count and its tests.
