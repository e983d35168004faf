# H9: adding a store freed no space at a full one

**Found by** a model tester of storage. After handing over 11.5 MiB, the store's packs had shrunk by 0.3 MiB.

**Cause.** A compaction needed half of the reserve plus its copies, and model files take a full disk down to exactly half. Below the ledger's floor, the store did not even see the new roster.

**Fix.** A compaction may use the reserve down to an eighth. Without that space, it punches holes over the unused records, which needs none; an index file that could not be replaced is deleted first. Placement and the peer pool follow the latest verified roster, stored or not.

**Tests.** `TestCompactionFreesAFullDisk`, `TestStoreWithoutSpaceForTheLedgerHandsBlobsToAnAddedStore`.

**Cost.** Holes need Linux and a filesystem that supports them, such as ext4, XFS, Btrfs or tmpfs. Elsewhere a compaction still needs space for its copies.

**What stays.** A hole frees only whole filesystem blocks, usually of 4 KiB. Deleted blobs under that size free nothing in place if every block still holds part of a used record.
`TestCompactionFreesAFullDiskOfSmallBlobs` is expected to fail for that reason; with space for the copies, the same pack shrinks.
