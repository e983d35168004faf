# R21: one slow depot blocked `replace-model`

**Found by** a model tester of the operator's tools.

**Symptom.** With one depot at 400 kbit/s, `proposal submit --model` of 8 MB timed out after two minutes, although six depots held the model.

**Cause.** Each of the three broadcasts of a submission waited for all stores, the first for up to 242 s.

**Fix.** Once five depots have accepted, the others get as long again, and at least the stall timeout. Stopping at five would let two
lying depots cut off two honest ones.

**Test.** `TestSlowDepotsDoNotDelayTheStagingOfAModel`. **Cost.** A slow depot fetches the model from its peers after the commit.
