# K600: a handover was complete without the last replicas of a store that was removed earlier

**Found by** a model tester of the core. A depot removed two stores in turn while the first, which had the last replicas, was down. `status` reported a complete handover, and 13 of 36 saved updates were unreadable once both were stopped.

A second trigger lost 52 of 70 updates without any lost disk: all servers were replaced, and the successors changed their addresses while the old stores were unreachable. Release 0.3.0 passes the first trigger.

**Cause.** Lost content keeps a handover incomplete until the former stores have denied having it. Only those of the last removal were asked.

**Fix.** All stores that the depot removed in the 30 days before its last removal must deny it. That is the time for which a handover is reported. [K604](k604-denial-from-before-a-move.md) refines that.

**Test.** `TestHandoverAwaitsABlobThatIsOnlyOnTheStoreOfAnEarlierRemoval` fails without the fix. The tester's script then loses no update.

**Cost.** While a model file or a blob of its rounds is lost at all stores, a discarded store or retired key of an earlier removal keeps the next handover incomplete, as one of the last removal already did.
