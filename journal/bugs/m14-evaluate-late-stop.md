# M14: `evaluate --trainer --to` failed if one stop started later

**Found by** a model tester of the connectors.

**Symptom.** The command ended with `no training data`, and named no file.

**Cause.** The trainer ran on an empty series, and its lack of data was fatal.

**Fix.** A stop without readings in the range is skipped. One for which the trainer has no data is skipped with a warning. Other errors name the stop.

**Test.** `TestEvaluateWithATrainerSkipsAStopThatStartsLater`.

**Cost.** None.
