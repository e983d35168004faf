# U8: training delayed the forecast, and a forecast made seconds_left wrong

**Found by** model testers of the unit and of its connectors, independently.

**Symptom.** During a long training, a new reading reached `forecast.json` after two minutes, without the shared model. A training that had waited for a forecast was killed before its `seconds_left` ended.

**Cause.** A trainer command runs one task at a time, and each task's timeout included its wait for the previous one.

**Fix.** Timeouts and `seconds_left` count from the start of the program, within the round's deadline. The forecast waits for the command in the background. After 20 s the unit publishes the command's last predictions behind the guard, with the new readings, and replaces them when the command is free. It looks for new readings every 30 s, so both fit in a minute. Running a second program at once was rejected, because it doubles the trainer's memory on a small board.

**Tests.** `TestTrainingNeitherDelaysNorDegradesTheForecast`, `TestSecondsLeftExcludesTheWaitForAnotherRun`.

**Cost.** Twice as many looks at the sensor file. If an hour begins during a training, the forecast's last hour comes from the local model until it ends.
