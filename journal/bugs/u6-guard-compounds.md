# U6: the guard's factor compounded over a forecast

**Found by** a model tester of the connectors.

**Symptom.** With up to six readings and a shared model that predicts too much, later hours of the forecast were up to 28 times those of the local model.

**Cause.** Each guarded hour was an input of the next, so the limit applied per step.

**Fix.** A second forecast uses the local model alone, and each hour is clamped to the limit around it.

**Test.** `TestSharedModelMovesNoHourOfAForecastBeyondTheGuardsFactor`.

**Cost.** The inputs of a forecast are built twice. A good shared model has less influence on its later hours.
