# K161: after two slow uploads, a slow trainer never trained again

**Found by** a model tester of the clients. [The fix of K60](k60-crash-discards-estimate.md) had introduced it.

**Symptom.** A trainer that needs over three quarters of its time, and takes no step with less, failed in every round after two slow uploads, also after a restart.

**Cause.** The measurements were discarded only if they had taken away a quarter of the time, and only an upload corrects them.

**Fix.** They are never discarded. After a failure, the trainer gets at least the time of its last success, and after two all that a new unit would get. The next upload corrects them.

**Tests.** `TestTrainerThatNeedsMostOfItsTimeRecoversFromSlowUploads`, `TestTrainerThatBecomesSlowerAfterSlowUploadsRecovers`.

**Cost.** [Failures of other kinds then cost later rounds](k296-failed-trainings-cost-later-rounds.md).
