# R21: one slow depot blocked `replace-model`

**Found by** a model tester of the operator's tools.

**Symptom.** With one depot at 400 kbit/s, `proposal submit --model` of 8 MB timed out after two minutes, although six depots held the model.

**Cause.** Each of the three broadcasts of a submission waited for all stores, the first for up to 242 s.

**Fix.** Once five depots have accepted, the others get half of the remaining `--timeout`. Stopping at five would let two
lying depots cut off two honest ones. A first version gave them 30 s whatever the timeout, and a model tester of the fix showed just that with a model of 32 MB.

**Test.** `TestSlowDepotsDoNotDelayTheStagingOfAModel`. **Cost.** A slow depot fetches the model from its peers after the commit.
