# V19: a committed replacement could not be submitted again

**Found by** a model tester of the operator's tools.

**Symptom.** In protocol version 1, a `replace-model` proposal committed without its file. The documented remedy,
`proposal submit --model`, failed with `sequence number 1 is already used`, and all rounds stayed void.

**Cause.** The command checked the sequence number before it staged the model.

**Fix.** If the verified list of proposals holds this one, the command stages the model and prints the height of the commit.

**Test.** `TestCommittedReplacementIsStagedAgain`. **Cost.** None.
