# K425: a store deleted a blob whose other copy was not durable

**Found by** a model tester of the core, by reading. A test in virtual time reproduced it.

**Cause.** A store that is killed between a write and its fsync finds the record in the page cache after its restart. It confirmed a handover with that, and its sibling deleted the durable copy. A power loss then cost the depot its replica until the next repair.

**Fix.** A store syncs such a pack before it confirms a handover. If that fsync fails, it writes the blob again.

Inventories and checks also counted such records, so a removed store could be released for them. Listing a round now syncs them first, with their directories. A record whose fsync fails counts as missing, and the repair writes it again. A model file that a killed process had renamed had the same flaw, so a start syncs `models/`.

**Tests.** These fail without the fix: `TestStoreSyncsTheRecordOfAKilledProcessBeforeItsSiblingDeletesTheBlob`, `TestListedBlobOfAKilledProcessIsDurable`, `TestBlobWhoseFsyncFailedKeepsItsClaimButIsNotListed`, `TestStoreRewritesTheRecordOfAKilledProcessIfItsFsyncFails` and `TestFileThatAKilledProcessRenamedSurvivesPowerLoss`. `TestSyncBlobMakesBlobOfKilledProcessDurable` covers a failed fsync in a handover.

**Cost.** Three fsyncs per pack that no index file describes, and one per start.
