# K425: a store deleted a blob whose other copy was not durable

**Found by** a model tester of the core, by reading. A test in virtual time reproduced it.

**Cause.** A store that is killed between a write and its fsync finds the record in the page cache after its restart. It confirmed a handover with that, and its sibling deleted the durable copy. A power loss then cost the depot its replica until the next repair.

**Fix.** A store syncs such a pack before it confirms a handover. If that fsync fails, it writes the blob again.

Inventories still list such records, so a removed store can be released for them until the kernel writes them back, within about 30 s. That takes a kill and a power loss in that time, and the four other holders keep the blob. No fix was tried (`TestListedBlobOfAKilledProcessIsDurable`, expected to fail).

**Tests.** `TestStoreSyncsTheRecordOfAKilledProcessBeforeItsSiblingDeletesTheBlob` fails without the fix. `TestSyncBlobMakesBlobOfKilledProcessDurable` covers the failed fsync.

**Cost.** One fsync per pack that no index file describes.
