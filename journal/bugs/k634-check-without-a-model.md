# K634: `unit check` passed a stop that could never install a model

**Found by** a model tester of the clients. Release 0.3.0 has it too.

**Symptom.** The check passed with a `pinned_round` whose model had expired, and with `model_file` on a read-only filesystem.

**Cause.** It tested only the models that the stop had or that were released.

**Fix.** The check `models` fails if the daemon's user cannot write to the directory of `model_file` or `forecast_file`, or if the model of a past `pinned_round` is neither installed nor available. It follows symbolic links as the daemon does, and fails for one into a missing directory, which a model tester found missing in its first version.

**Test.** `TestUnitCheckFailsIfTheStopCannotInstallAModel`.

**Cost.** The check downloads a pinned model that is not installed yet. It runs outside the systemd service, so it does not see which paths only the service's sandbox makes read-only.
