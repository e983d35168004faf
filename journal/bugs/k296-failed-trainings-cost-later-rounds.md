# K296: two failed trainings also cost the next three sampled rounds

**Found by** a model tester of the clients. [The fix of K161](k161-stale-upload-estimate.md) had introduced it.

**Symptom.** On a slow uplink, a trainer that uses all its time missed three deadlines after two rounds without data.

**Cause.** After two failures of any kind, the trainer got the time that the upload needs. The late upload then recorded twice the little time that it had had, which replaced the good estimate.

**Fix.** A trainer that used over three quarters of its time in its last success gets more only after every eighth failure. A late upload never lowers the estimate, and the training time before it no longer counts as sufficient.

**Tests.** `TestFailedTrainingsCostNoLaterRoundOnASlowUplink`, `TestLateUploadLowersNoEstimate`.

**Cost.** A unit cannot tell whether a trainer failed for lack of time. If such a trainer recovers just after an eighth failure, that round can be late. If it needs more time, it waits eight sampled rounds.
