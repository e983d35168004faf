# K502: a restart forgot that the trainer command can predict

**Found by** a model tester of the clients. After a sensor fault and a restart without a link, the forecast used the local model alone until the unit trained again.

**Cause.** A trainer command declares its tasks only in a result. The unit inferred `predict` from the previous forecast file, which shows nothing after `no_data` or on a tmpfs.

**Fix.** `unit.json` keeps the declaration, beside that of `evaluate`. The forecast file still serves for a state of 0.3.0. The next result of the command replaces either.

**Test.** `TestTaskPredictIsKnownAfterARestartWithoutAForecast`

**Cost.** None.
