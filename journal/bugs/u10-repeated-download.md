# U10: with a full card, a unit downloaded the model in every round

**Found by** a model tester of the unit.

**Symptom.** 8.5 MB of traffic in the 20 rounds after one release of 400 KB.

**Cause.** A download that could not be written was discarded, and nothing delayed the next attempt.

**Fix.** Verified downloads that are not on the disk stay in memory for as long as the ledger names their model. That covers exact models, released copies and candidates. In protocol version 1, where every round has another model, a failed write starts the retry backoff instead.

**Test.** `TestFailedInstallationKeepsTheRecordAndTheDownload`.

**Cost.** Up to one model and two copies in memory meanwhile.
