# K6: the noise of `predict --trainer` was reversible

**Found by** a model tester of the clients.

**Symptom.** All 500 exact counts followed from the input of the trainer.

**Cause.** The noise key was all zeros.

**Fix.** The key is the hash of the exact series, so results still repeat. `simulate` and `calibrate` keep keys that follow from `--seed`: they are experiments on files that the user holds, and `simulate` also runs the trainer on exact counts.

**Test.** `TestTrainerCommandGetsTheSameNoisyCountsFromEachCommand`.

**Cost.** A file with one more row gets other noise in these commands.
