# KL3: a blob that all its honest holders lose

**Found by** design review. It takes more faults than the promise covers: five holders with at most two faulty leave three, and all three must lose their disks before one repair, or ignore fsync.

**No fix is possible** within any fixed number of replicas. [Repair of the open round](d2-open-round-repair.md) shortens the window to seconds, and [the loss is reported](r14-lost-content.md).

**Test.** `TestAbandoningARoundWithLostBlobsResumesTraining` follows the documented recovery: after `abandon`, rounds aggregate, and the holders are ready, also after a restart.
