# K131: three faults after a skip to later blocks or a long lag

**Found by** a model tester of the core, by reading. Each was reproduced in one process, by a test that fails without its fix. None has a cost.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After blocks from a store, a validator ignored repetitions of its pending updates until the next round | The new engine had an empty pool, but the verifier still took them for pending | The verifier's caches are cleared too | `TestUpdateIsAcceptedAgainAfterBlocksFromAStoreHaveEmptiedThePool` |
| A database that had lost an object of its snapshot failed every start | With a gap, any missing object counted as not fetched yet | What a start needs is never in the gap, so its absence starts a rebuild | `TestLostObjectOfASnapshotStartsARebuild` |
| `status` called a handover complete on the word of a store that was far behind | Adding and then removing a store restores an earlier roster hash | A store that is behind completes none | `TestStoreThatIsBehindCompletesNoHandover` |
