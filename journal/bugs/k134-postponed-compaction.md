# K134: an overload postponed the space of a handover until the next scrubbing pass

**Found by** a model tester of the operator's tools, by reading.

**Cause.** No compaction ran for a minute after an upload had waited a second for the disk. A round whose blobs were handed over counted as complete anyway, so only scrubbing came back to it, days later on a large store.

**Fix.** The compaction after a handover does not pause. Each copy still yields to uploads for up to a second.

**Test.** `TestCompactionAfterAHandoverIsNotPostponed`. It was not shown on real daemons.

**Cost.** A handover can add writes to an overloaded disk.
