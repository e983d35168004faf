# M13: the baselines of `simulate` trained frozen tensors

**Found by** a model tester of the connectors.

**Symptom.** 34 of 143 requests had a changed frozen tensor.

**Cause.** A baseline continued from the whole result of the trainer, without the encoding that drops frozen tensors.

**Fix.** It restores them after each pass.

**Test.** `TestBaselineKeepsFrozenTensors`.

**Cost.** None.
