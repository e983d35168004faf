# H9: adding a store freed no space at a full one

**Found by** a model tester of storage. After handing over 11.5 MiB, the store's packs had shrunk by 0.3 MiB.

**Cause.** A compaction needed half of the reserve plus its copies, and model files take a full disk down to exactly half. Below the ledger's floor, the store did not even see the new roster.

**Fix.** A compaction may use the reserve down to an eighth. Without that space, it punches holes over the unused records, which needs none; an index file that could not be replaced is deleted first. Placement and the peer pool follow the latest verified roster, stored or not.

**Tests.** `TestCompactionFreesAFullDisk`, `TestStoreWithoutSpaceForTheLedgerHandsBlobsToAnAddedStore`.

**Cost.** Holes need Linux and a filesystem that supports them, such as ext4, XFS, Btrfs or tmpfs. Elsewhere a compaction still needs space for its copies.

**Small blobs.** A hole frees only whole filesystem blocks, so deleted blobs under 4 KiB at first freed nothing. For blobs of up to 16 KiB, the last records in use are now copied over the
unused ones at the front, which allocates nothing, and synced before the rest becomes one hole. The index file is deleted first, so a crash leaves a scan that finds every blob once or twice.
A reader copies such a blob into memory and then checks that it has not moved. `TestCompactionFreesAFullDiskOfSmallBlobs` fails without this; `TestInterruptedMoveOfSmallBlobsLosesNone` stops at each write.
