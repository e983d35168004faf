# K421: a snapshot from during a handover was trusted, and an intact store was not

**Found by** a model developer, while following a model tester's lead on [K260](bug-k260-ready-without-blobs-of-a-sibling.md). Both parts were shown in virtual time.

1. A store was restored from a snapshot taken after a sibling's removal, but before the end of the handover. It was ready without the old blobs of its full sibling that the handover had brought. A rolling restore could lose updates.
2. An intact store stayed unready beside a stopped sibling, if another store had been added while it was down. `/readyz` did not name the sibling.

**Cause.** The rule asked whether the stores of the depot had changed since the last save. What matters is whether a handover can have brought old blobs since then.

**Fix.** The store saves one hash per store, and a flag from each removal until it has confirmed all rounds again. It is treated as rebuilt only if it restarts with that flag, or first sees a removal after a restart.
`/readyz` and `status` name a sibling that it awaits and cannot reach.

**Tests.** `TestStoreThatIsRestoredFromBeforeTheEndOfAHandoverAwaitsAllRounds` and `TestIntactStoreIsReadyIfAStoreWasAddedWhileItAndItsSiblingWereDown` fail without the fix.

**Cost.** After a restart during a handover, readiness awaits all retained rounds and needs the other stores of the depot. Such a restart cannot be told from a restored snapshot.
