# R21: `submit` cut off slow honest depots, whatever its timeout

**Found by** a model tester of [the fix for one slow depot](r21-slow-depot-blocks-replacement.md), which caused it.

**Symptom.** With two lying depots and a model of 32 MB, `proposal submit --model` failed, although its `--timeout` left the slow honest depots enough time.

**Cause.** Once five depots had accepted, the others had only as long again, and at least 30 s. Two of the five had lied, so fewer than five could attest the model.

**Fix.** The others get half of the time that remains until the deadline, and at least the former time.

**Test.** `TestSlowDepotsDoNotDelayTheStagingOfAModel`. **Cost.** Beside a slow depot, a submission can take half of its timeout.
