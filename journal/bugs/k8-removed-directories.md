# K8: a running unit never recreated a removed directory

**Found by** a model tester of clients.

**Symptom.** Without the directory of `model_file` the stop had no model, and without `receipts/` every saved update was logged as failed, until a restart.

**Cause.** Both were created only at the start.

**Fix.** Each write creates its directory, as those of the forecast, the copies and the trainer already did.

**Test.** `TestRemovedDirectoriesAreCreatedAgain`.

**Cost.** None.
