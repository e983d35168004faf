# K12: `predict` and `evaluate` did not run the released model as a stop does

**Found by** a model tester of the clients.

**Symptom.** They ran the exact weights, 4.5% from those of the stops, and the `trainer_config` from before a proposal.

**Cause.** They shared the download of `model get`.

**Fix.** Without `--round` or `--training` they decode the released copy, and select the configuration as a unit does. Sources named by `--store` that lack the copy give the exact model with a warning.

**Test.** `TestPredictRunsTheReleasedModelAsAStopDoes`.

**Cost.** One more download, of the copy.
