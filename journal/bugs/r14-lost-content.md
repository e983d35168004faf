# R14: the holders of a lost blob stayed unready for good

**Found by** a model tester of the operator's tools, after abandoning a round whose blobs were lost.

**Cause.** A store knew only "missing", and waited for a repair that could not come.

**Fix.** After a failed repair, the store asks every store of the roster. If each answers that it lacks the file, the file is lost: it is counted separately, logged, alerted as `ContentLost`, shown as `content_lost`, and requested again every minute, but the store is ready. One silent store keeps it merely missing, so no outage is reported as a loss. A handover excuses a lost file only if the removed stores deny it too.

**Tests.** `TestAbandoningARoundWithLostBlobsResumesTraining`, which is also the documented recovery from a loss beyond the fault model, and `TestMissingBlobsOfTheOpenRoundAreCounted` for the silent stores.

**Cost.** One `HEAD` request per store after a failed repair.
